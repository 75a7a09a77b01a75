package io.tidewater.server.postgres.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.server.postgres.types.RowEncoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyFormatTest {
    private static final List<Column> COLUMNS = List.of(
            new Column(3, "s", ColumnType.TEXT, true),
            new Column(4, "b", ColumnType.BLOB, true),
            new Column(5, "d", ColumnType.DOUBLE, true),
            new Column(6, "t", ColumnType.TIMESTAMPTZ, true));
    private static final Map<String, String> CSV = Map.of("format", "csv");
    private static final List<String> PIECES =
            List.of("\\", ".", "N", "\"", "'", ",", "-", "\t", "\r", "\n", "é", "🌊", " ", "x41");

    @Test
    void whatIsCopiedOutIsCopiedInUnchangedHoweverItIsCut() {
        List<Map<String, String>> options = List.of(
                Map.of(),
                CSV,
                Map.of("delimiter", "-"),
                Map.of("format", "csv", "quote", "'", "null", "N", "delimiter", " "));
        for (int seed = 0; seed < 400; seed++) {
            Random random = new Random(seed);
            ColumnBatch batch = randomRows(random);
            CopyFormat format = CopyFormat.of(options.get(seed % options.size()));
            RowEncoder texts = new RowEncoder(
                    COLUMNS.stream()
                            .map(column -> ResultColumn.of(column.name(), column.type()))
                            .toList(),
                    List.of(),
                    true);
            ByteBuf text = Unpooled.buffer();
            ColumnVector[] vectors =
                    IntStream.range(0, COLUMNS.size()).mapToObj(batch::column).toArray(ColumnVector[]::new);
            IntStream.range(0, batch.rowCount())
                    .forEach(row -> new CopyEncoder(format).write(texts, vectors, row, text));
            CopyDecoder decoder = new CopyDecoder(new Schema(1, COLUMNS, 6), List.of(), format, _ -> {});
            while (text.isReadable()) {
                decoder.add(text.readSlice(Math.min(text.readableBytes(), random.nextInt(9)))
                        .nioBuffer());
            }
            assertThat(decoder.finish().orElseThrow().bytes().mismatch(batch.bytes()))
                    .as("seed " + seed)
                    .isEqualTo(-1);
        }
    }

    @Test
    void otherSpellingsAreReadAsPostgresReadsThem() {
        assertThat(texts(Map.of(), "\\101\\x42\\q\\\nz\r\n\\N\r\n\r\n\\\\N\n\\.\n"))
                .containsExactly("ABq\nz", null, "", "\\N");
        assertThat(texts(CSV, "a\"b,\"c\n\n\"\"\n\"\\.\"\nlast")).containsExactly("ab,c", null, "", "\\.", "last");
    }

    @Test
    void nothingIsDroppedOrGuessedInSilence() {
        assertThatThrownBy(() -> texts(CSV, "a\n\"b")).hasMessageContaining("Row 2, a quote is never closed");
        assertThatThrownBy(() -> texts(CSV, "a,b\n")).hasMessageContaining("more fields");
        assertThatThrownBy(() -> texts(CSV, "a\n\\.\nb\n")).hasMessageContaining("more follows");
        assertThatThrownBy(() -> texts(Map.of(), "\\377\n")).hasMessageContaining("UTF-8");
        assertThatThrownBy(() -> texts(Map.of("header", "match"), "other\n")).hasMessageContaining("header");
        assertThatThrownBy(() -> texts(Map.of("on_error", "ignore"), "")).hasMessageContaining("on_error");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 11, 100_000})
    void binaryRowsAreReadHoweverTheyAreCutAndNeverInPart(int pieceBytes) {
        CopyFormat format = CopyFormat.of(Map.of("format", "binary"));
        ColumnBatch batch = randomRows(new Random(1));
        ColumnVector[] vectors =
                IntStream.range(0, COLUMNS.size()).mapToObj(batch::column).toArray(ColumnVector[]::new);
        RowEncoder encoder = new RowEncoder(
                COLUMNS.stream()
                        .map(column -> ResultColumn.of("", column.type()))
                        .toList(),
                List.of(true),
                true);
        ByteBuf data = CopyFormat.withBinaryHeader(Unpooled.buffer(), true);
        IntStream.range(0, batch.rowCount()).forEach(row -> encoder.write(vectors, row, data));
        int rowsEnd = data.writerIndex();
        data.writeShort(-1).writeByte(0);
        IntFunction<ColumnBatch> readUpTo = end -> {
            CopyRows decoder = CopyRows.of(new Schema(1, COLUMNS, 6), List.of(), format, _ -> {});
            for (int start = 0; start < end; start += pieceBytes) {
                decoder.add(data.nioBuffer(start, Math.min(pieceBytes, end - start)));
            }
            return decoder.finish().orElseThrow();
        };

        for (int end : List.of(rowsEnd, rowsEnd + 2)) {
            assertThat(readUpTo.apply(end).bytes().mismatch(batch.bytes())).isEqualTo(-1);
        }
        for (int end : List.of(0, rowsEnd - 12, rowsEnd - 8, rowsEnd - 1, rowsEnd + 1)) {
            assertThatThrownBy(() -> readUpTo.apply(end)).hasMessageContaining("cut short");
        }
        assertThatThrownBy(() -> readUpTo.apply(rowsEnd + 3)).hasMessageContaining("more follows");
        data.setInt(rowsEnd - 12, 4);
        assertThatThrownBy(() -> readUpTo.apply(rowsEnd)).hasMessageContaining("Row 50, column t");
        data.setByte(12, 1);
        assertThatThrownBy(() -> readUpTo.apply(rowsEnd)).hasMessageContaining("header");
    }

    private static List<Object> texts(Map<String, String> options, String data) {
        CopyDecoder decoder = new CopyDecoder(new Schema(1, COLUMNS, 6), List.of("s"), CopyFormat.of(options), _ -> {});
        decoder.add(ByteBuffer.wrap(data.getBytes(UTF_8)));
        ColumnVector column = decoder.finish().orElseThrow().column(0);
        return IntStream.range(0, column.rowCount()).mapToObj(column::valueAt).toList();
    }

    private static ColumnBatch randomRows(Random random) {
        BatchBuilder rows = new BatchBuilder(COLUMNS);
        for (int row = 0; row < 50; row++) {
            String text = random.ints(random.nextInt(4), 0, PIECES.size())
                    .mapToObj(PIECES::get)
                    .collect(Collectors.joining());
            rows.column(0).add(random.nextInt(5) == 0 ? null : text);
            rows.column(1).add(random.nextInt(5) == 0 ? null : text.getBytes(UTF_8));
            rows.column(2).addDouble(random.nextGaussian() * Math.pow(10, random.nextInt(-20, 20)));
            rows.column(3).addLong(random.nextLong(-60_000_000_000_000_000L, 250_000_000_000_000_000L));
        }
        return rows.build();
    }
}
