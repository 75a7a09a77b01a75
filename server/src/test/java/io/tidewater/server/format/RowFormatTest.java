package io.tidewater.server.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.flatbuffers.FlatBufferBuilder;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.IsoTime;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.server.http.Json;
import io.tidewater.spi.sql.SqlResult;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.lang.foreign.ValueLayout;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.dictionary.Dictionary;
import org.apache.arrow.vector.dictionary.DictionaryProvider;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.DictionaryEncoding;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class RowFormatTest {
    private static final Schema EVERY_TYPE = schema(
            ColumnType.BOOLEAN,
            ColumnType.INTEGER,
            ColumnType.BIGINT,
            ColumnType.REAL,
            ColumnType.DOUBLE,
            ColumnType.decimal(10, 2),
            ColumnType.decimal(38, 5),
            ColumnType.DATE,
            ColumnType.TIMESTAMP,
            ColumnType.TIMESTAMPTZ,
            ColumnType.TEXT,
            ColumnType.BLOB,
            ColumnType.UUID);
    private static final Schema NUMBER_AND_TEXT = schema(ColumnType.BIGINT, ColumnType.TEXT);

    @ParameterizedTest
    @EnumSource(names = {"CSV", "ARROW"})
    void aResultReadsBackAsTheSameRows(RowFormat format) throws IOException {
        ColumnBatch rows = new BatchBuilder(EVERY_TYPE.columns())
                .addRow(
                        true,
                        Integer.MIN_VALUE,
                        Long.MAX_VALUE,
                        0.1f,
                        -1e300,
                        new BigDecimal("-12.30"),
                        new BigDecimal("123456789012345678901234567890123.00001"),
                        LocalDate.of(1, 1, 1),
                        LocalDateTime.parse("1969-12-31T23:59:59.999999"),
                        Instant.parse("2027-01-05T10:00:00Z"),
                        "a \"quoted\", two-line\ntext; é🌊",
                        new byte[] {0, -1},
                        UUID.fromString("f0e1d2c3-b4a5-9687-7869-5a4b3c2d1e0f"))
                .addRow(new Object[13])
                .addRow(
                        false,
                        0,
                        0L,
                        Float.NaN,
                        Double.NEGATIVE_INFINITY,
                        BigDecimal.ZERO,
                        BigDecimal.ONE,
                        LocalDate.of(9999, 12, 31),
                        LocalDateTime.parse("2027-01-05T00:00"),
                        Instant.EPOCH,
                        "",
                        new byte[0],
                        new UUID(0, 0))
                .build();
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        format.write(result(EVERY_TYPE, rows, null), out);

        ColumnBatch read = format.read(new ByteArrayInputStream(out.toByteArray()), EVERY_TYPE, _ -> {});

        BatchCheck.verify(read, EVERY_TYPE);
        assertThat(bytesOf(read)).isEqualTo(bytesOf(rows));
    }

    @Test
    void theSameRowsGiveTheSameBytesHoweverTheyAreSpelled() throws IOException {
        byte[] expected = bytesOf(new BatchBuilder(NUMBER_AND_TEXT.columns())
                .addRow(1, "x")
                .addRow(null, "y")
                .addRow(30, null)
                .buildForWrite());

        assertThat(bytesOf(read(RowFormat.JSON, "{\"c0\":1,\"c1\":\"x\"}\r\n\n{\"C1\":\"y\"}\n{\"c0\":3e1}\n")))
                .isEqualTo(expected);
        assertThat(bytesOf(read(
                        RowFormat.JSON,
                        "\uFEFF[{\"c1\":\"x\",\"c0\":\"1\"},{\"c0\":null,\"c1\":\"y\"},{\"c0\":30.0}]")))
                .isEqualTo(expected);
        assertThat(bytesOf(read(RowFormat.CSV, "c0,c1\n1,x\n,y\n30,"))).isEqualTo(expected);
        assertThat(bytesOf(read(RowFormat.CSV, "\uFEFF\r\n\"C1\"; c0\r\nx;\"1\"\r\n\r\ny;\"\"\r\n; 30\r\n")))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            JSON | {"c0":1}{"c0":1.5}                 | Row 2, column c0: '1.5' is not a valid BIGINT
            JSON | {"c0":9223372036854775808}         | Row 1, column c0
            JSON | {"c0":1e999999999}                 | Row 1, column c0
            JSON | {"c0":true}                        | Row 1, column c0: true is not a BIGINT
            JSON | {"c1":7}                           | Row 1, column c1: 7 is not a TEXT
            JSON | {"c1":"\\ud800"}                   | Row 1, column c1
            JSON | {"c0":1,"C0":2}                    | Row 1, column c0: it is given twice
            JSON | {"c0":1}{"c9":1}                   | Row 2, column c9: the table has no such column
            JSON | [{"c0":1},{"c0":                   | Row 2, line 1: this is not valid JSON
            JSON | [1]                                | a row must be a JSON object
            CSV  | c0,c1\\n1,a\\n2                    | Row 2, line 3: it has fewer fields
            CSV  | c0,c1\\n1,a,b                      | Row 1, line 2: it has more fields
            CSV  | c0,c1\\n1,a\\nx,b                  | Row 2, column c0: 'x' is not a valid BIGINT
            CSV  | c0,c1\\n1,"a\\n2,b                 | quote
            CSV  | c0,c0\\n1,1                        | column c0: it is given twice
            """)
    void aBadRowIsNamed(RowFormat format, String body, String message) {
        assertThatThrownBy(() -> read(format, body.replace("\\n", "\n")))
                .isInstanceOfSatisfying(
                        TidewaterException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.INVALID_ROW))
                .hasMessageContaining(message);
    }

    @Test
    void aNullInTheOnlyColumnOfACsvIsARow() throws IOException {
        Schema schema = schema(ColumnType.TEXT);
        ColumnBatch rows = new BatchBuilder(schema.columns())
                .addRow("a")
                .addRow(new Object[1])
                .addRow("")
                .addRow(new Object[1])
                .build();
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        RowFormat.CSV.write(result(schema, rows, null), out);

        assertThat(bytesOf(RowFormat.CSV.read(new ByteArrayInputStream(out.toByteArray()), schema, _ -> {})))
                .isEqualTo(bytesOf(rows));
    }

    @Test
    void brokenJsonIsDescribedWithoutTheParsersOwnNotes() {
        assertThatThrownBy(() -> read(RowFormat.JSON, "[{}")).hasMessageEndingWith("expected close marker for Array");
    }

    @Test
    void timestampsAgreeWithTheJavaLibrary() {
        SplittableRandom random = new SplittableRandom(7);
        for (int round = 0; round < 10_000; round++) {
            Instant time = Instant.ofEpochSecond(
                    random.nextLong(-60_000_000_000L, 250_000_000_000L),
                    random.nextInt(3) * 1_000L * random.nextInt(500_000));
            char[] text = time.atOffset(ZoneOffset.ofTotalSeconds(900 * random.nextInt(-48, 49)))
                    .toString()
                    .toCharArray();
            assertThat(IsoTime.parseTimestamp(text, 0, text.length))
                    .isEqualTo(time.getEpochSecond() * 1_000_000 + time.getNano() / 1_000);
            LocalDateTime local = LocalDateTime.ofInstant(time, ZoneOffset.UTC);
            assertThat(IsoTime.format(local)).isEqualTo(DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(local));
        }
        for (String bad : List.of(
                "2027-02-29",
                "01/02/2007",
                "2027-01-05T24:01",
                "2027-01-05T24:00:00.000001",
                "2027-01-05T10:00:00.",
                "2027-01-05T10:00 UTC",
                "2027-00-01")) {
            assertThatThrownBy(() -> IsoTime.parseTimestamp(bad.toCharArray(), 0, bad.length()))
                    .isInstanceOf(IllegalArgumentException.class);
        }
    }

    @Test
    void theEndOfADayIsTheNextDaysMidnight() {
        for (String end : List.of("2026-12-31T24:00", "2026-12-31 24:00:00.000Z", "2026-12-31T24:00:00+00:00")) {
            assertThat(IsoTime.parseTimestamp(end.toCharArray(), 0, end.length()))
                    .isEqualTo(Instant.parse("2027-01-01T00:00:00Z").toEpochMilli() * 1_000);
        }
    }

    @Test
    void damagedArrowGetsAnErrorWithACode() throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        RowFormat.ARROW.write(
                result(
                        NUMBER_AND_TEXT,
                        new BatchBuilder(NUMBER_AND_TEXT.columns())
                                .addRow(1, "one")
                                .addRow(null, "two")
                                .build(),
                        null),
                out);
        SplittableRandom random = new SplittableRandom(11);
        int refused = 0;
        for (int round = 0; round < 3_000; round++) {
            byte[] bytes = out.toByteArray();
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            try {
                BatchCheck.verify(
                        RowFormat.ARROW.read(new ByteArrayInputStream(bytes), NUMBER_AND_TEXT, _ -> {}),
                        NUMBER_AND_TEXT);
            } catch (TidewaterException e) {
                assertThat(e.code()).isIn(ErrorCode.INVALID_REQUEST, ErrorCode.INVALID_ROW, ErrorCode.TOO_LARGE);
                assertThat(Stream.iterate((Throwable) e, Objects::nonNull, Throwable::getCause))
                        .as("the allocator's report of a leak")
                        .allMatch(cause -> cause.getSuppressed().length == 0
                                && !cause.toString().contains("leaked"));
                refused++;
            }
        }
        assertThat(refused).isPositive();
    }

    @Test
    void arrowStreamsMayFollowEachOtherAndNothingElseMay() throws IOException {
        Schema onlyNumber = schema(ColumnType.BIGINT);
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        body.write(arrow(onlyNumber, 1L));
        body.write(arrow(NUMBER_AND_TEXT, 2L, "two"));
        body.write(arrow(onlyNumber, 3L));

        assertThat(bytesOf(readArrow(body.toByteArray(), NUMBER_AND_TEXT)))
                .isEqualTo(bytesOf(read(RowFormat.CSV, "c0,c1\n1,\n2,two\n3,")));
        for (int extra : new int[] {1, 8, 20}) {
            ByteArrayOutputStream longer = new ByteArrayOutputStream();
            body.writeTo(longer);
            longer.write(arrow(onlyNumber, 4L), 0, extra);
            assertThatThrownBy(() -> readArrow(longer.toByteArray(), NUMBER_AND_TEXT))
                    .hasMessageContaining("not an uncompressed Arrow IPC stream");
        }
    }

    @Test
    void anArrowNumberIsStoredExactlyOrRefused() throws IOException {
        byte[] large = arrow(schema(ColumnType.DOUBLE), 1e18 + 256);
        assertThat(readArrow(large, schema(ColumnType.BIGINT)).column(0).longAt(0))
                .isEqualTo(1000000000000000256L);
        assertThat(readArrow(large, schema(ColumnType.decimal(38, 0))).column(0).decimalAt(0))
                .isEqualTo("1000000000000000256");
        byte[] tenth = arrow(schema(ColumnType.DOUBLE), 0.1);
        assertThat(readArrow(tenth, schema(ColumnType.REAL)).column(0).floatAt(0))
                .isEqualTo(0.1f);
        assertThat(readArrow(tenth, schema(ColumnType.decimal(4, 2))).column(0).decimalAt(0))
                .isEqualTo("0.10");

        assertThatThrownBy(() -> readArrow(arrow(schema(ColumnType.DOUBLE), 1e-60), schema(ColumnType.REAL)))
                .hasMessageContaining("does not fit in REAL");
        for (long inexact : new long[] {(1L << 53) + 1, Long.MAX_VALUE}) {
            assertThatThrownBy(() -> readArrow(arrow(schema(ColumnType.BIGINT), inexact), schema(ColumnType.DOUBLE)))
                    .hasMessageContaining("does not fit in DOUBLE");
        }
    }

    @Test
    void aHugeintOfThirtyNineDigitsReachesArrow() throws IOException {
        Schema schema = schema(ColumnType.decimal(38, 0));
        BatchBuilder rows = new BatchBuilder(schema.columns());
        rows.column(0).addInt128(Long.MAX_VALUE, -1);
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        RowFormat.ARROW.write(result(schema, rows.build(), null), out);

        try (RootAllocator allocator = new RootAllocator();
                ArrowStreamReader reader =
                        new ArrowStreamReader(new ByteArrayInputStream(out.toByteArray()), allocator)) {
            reader.loadNextBatch();
            assertThat(reader.getVectorSchemaRoot().getVector(0).getObject(0))
                    .isEqualTo(new BigDecimal(BigInteger.TWO.pow(127).subtract(BigInteger.ONE)));
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"JSON", "CSV", "ARROW"})
    void omittedColumnsDoNotCountTowardTheSizeOfAWrite(RowFormat format) throws IOException {
        List<Column> columns =
                new ArrayList<>(schema(Collections.nCopies(999, ColumnType.UUID).toArray(ColumnType[]::new))
                        .columns());
        Column flag = new Column(Column.FIRST_USER_FIELD_ID + 999, "f", ColumnType.BOOLEAN, true);
        columns.add(flag);
        // The first column's nulls alone would be too many.
        int count = 2_200_000;
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        if (format == RowFormat.JSON) {
            body.write("{\"f\":true}".repeat(count).getBytes(UTF_8));
        } else {
            BatchBuilder rows = new BatchBuilder(List.of(flag));
            IntStream.range(0, count).forEach(_ -> rows.column(0).addBoolean(true));
            format.write(result(new Schema(1, List.of(flag), flag.fieldId()), rows.build(), null), body);
        }
        Schema wide = new Schema(1, columns, flag.fieldId());

        ColumnBatch read = format.read(new ByteArrayInputStream(body.toByteArray()), wide, _ -> {});

        BatchCheck.verify(read, wide);
        assertThat(read.rowCount()).isEqualTo(count);
    }

    @Test
    void aSmallBodyIsRefusedBeforeItHasExpanded() throws IOException {
        Schema schema = schema(Collections.nCopies(8, ColumnType.TEXT).toArray(ColumnType[]::new));
        AtomicLong most = new AtomicLong();

        assertThat(readArrow(withDictionary(schema, 2), schema).column(7).textAt(1))
                .hasSize(100_000);
        assertThatThrownBy(() -> RowFormat.ARROW.read(
                        new ByteArrayInputStream(withDictionary(schema, 300)),
                        schema,
                        bytes -> most.accumulateAndGet(bytes, Math::max)))
                .isInstanceOfSatisfying(
                        TidewaterException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_LARGE));
        assertThat(most.get()).isBetween(32L << 20, 100L << 20);
    }

    /** Both children of each struct are the same bytes, so 3 KB stand for 260,000 fields. */
    @Test
    void anArrowSchemaThatSharesItsPartsIsRefusedBeforeItHasExpanded() throws IOException {
        FlatBufferBuilder parts = new FlatBufferBuilder();
        int[] fields = {};
        for (int depth = 0; depth < 17; depth++) {
            int children = parts.createVectorOfTables(fields);
            int name = parts.createString("c0");
            int type = new ArrowType.Struct().getType(parts);
            int field = org.apache.arrow.flatbuf.Field.createField(
                    parts, name, true, org.apache.arrow.flatbuf.Type.Struct_, type, 0, children, 0);
            fields = new int[] {field, field};
        }
        int schema = org.apache.arrow.flatbuf.Schema.createSchema(
                parts, (short) 0, parts.createVectorOfTables(fields), 0, 0);
        ByteBuffer header =
                MessageSerializer.serializeMessage(parts, MessageHeader.Schema, schema, 0, IpcOption.DEFAULT);
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        MessageSerializer.writeMessageBuffer(new WriteChannel(Channels.newChannel(body)), header.remaining(), header);

        assertThatThrownBy(() -> readArrow(body.toByteArray(), NUMBER_AND_TEXT))
                .hasMessageContaining("its schema is too large");
    }

    @Test
    void aCsvHeaderIsRefusedOnceItHasTooManyNames() {
        InputStream commas = new ByteArrayInputStream(",1".repeat(4_000_000).getBytes(UTF_8));

        assertThatThrownBy(() -> RowFormat.CSV.read(
                        new SequenceInputStream(new ByteArrayInputStream("c0".getBytes(UTF_8)), commas),
                        NUMBER_AND_TEXT,
                        _ -> {}))
                .hasMessageContaining("column 1: the table has no such column");
        assertThat(commas).isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            JSON | {"c1":"%s"}
            CSV  | c1\\n%s
            """)
    void aParsersOwnCopiesOfAValueAreCounted(RowFormat format, String body) throws IOException {
        AtomicLong most = new AtomicLong();
        String text = "é🌊".repeat(200_000);
        byte[] bytes = body.replace("\\n", "\n").formatted(text).getBytes(UTF_8);

        ColumnBatch batch = format.read(
                new ByteArrayInputStream(bytes), NUMBER_AND_TEXT, held -> most.accumulateAndGet(held, Math::max));

        assertThat(batch.column(0).textAt(0)).isEqualTo(text);
        assertThat(most.get()).isGreaterThan(6L * bytes.length);
    }

    @Test
    void aJsonResultThatFailsIsNeverValidJson() {
        BatchBuilder many = new BatchBuilder(NUMBER_AND_TEXT.columns());
        IntStream.range(0, 5_000).forEach(row -> many.addRow(row, "row"));
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        TidewaterException failure = new TidewaterException(ErrorCode.UNAVAILABLE, "The last fragment failed");

        assertThatThrownBy(() -> RowFormat.JSON.write(result(NUMBER_AND_TEXT, many.build(), failure), out))
                .isSameAs(failure);

        assertThat(out.size()).isPositive();
        assertThatThrownBy(() -> Json.MAPPER.readTree(out.toByteArray())).isInstanceOf(IOException.class);
    }

    private static ColumnBatch read(RowFormat format, String body) throws IOException {
        return format.read(new ByteArrayInputStream(body.getBytes(UTF_8)), NUMBER_AND_TEXT, _ -> {});
    }

    private static ColumnBatch readArrow(byte[] body, Schema schema) throws IOException {
        return RowFormat.ARROW.read(new ByteArrayInputStream(body), schema, _ -> {});
    }

    private static byte[] arrow(Schema schema, Object... row) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        RowFormat.ARROW.write(
                result(schema, new BatchBuilder(schema.columns()).addRow(row).build(), null), out);
        return out.toByteArray();
    }

    /** Every value is the one text of a dictionary. */
    private static byte[] withDictionary(Schema schema, int rows) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        DictionaryEncoding encoding = new DictionaryEncoding(1, false, null);
        try (RootAllocator allocator = new RootAllocator();
                VarCharVector texts = new VarCharVector("texts", allocator)) {
            texts.setSafe(0, "x".repeat(100_000).getBytes(UTF_8));
            texts.setValueCount(1);
            List<FieldVector> vectors = new ArrayList<>();
            for (Column column : schema.columns()) {
                IntVector indexes =
                        new IntVector(column.name(), new FieldType(true, encoding.getIndexType(), encoding), allocator);
                IntStream.range(0, rows).forEach(row -> indexes.setSafe(row, 0));
                indexes.setValueCount(rows);
                vectors.add(indexes);
            }
            try (VectorSchemaRoot root = new VectorSchemaRoot(vectors);
                    ArrowStreamWriter writer = new ArrowStreamWriter(
                            root, new DictionaryProvider.MapDictionaryProvider(new Dictionary(texts, encoding)), out)) {
                writer.writeBatch();
            }
        }
        return out.toByteArray();
    }

    private static byte[] bytesOf(ColumnBatch batch) {
        return batch.bytes().toArray(ValueLayout.JAVA_BYTE);
    }

    private static Schema schema(ColumnType... types) {
        return new Schema(
                1,
                IntStream.range(0, types.length)
                        .mapToObj(index ->
                                new Column(Column.FIRST_USER_FIELD_ID + index, "c" + index, types[index], true))
                        .toList(),
                Column.FIRST_USER_FIELD_ID + types.length - 1);
    }

    private static SqlResult result(Schema schema, ColumnBatch rows, RuntimeException failureAtEnd) {
        Iterator<ColumnBatch> batches = List.of(rows).iterator();
        return new SqlResult() {
            @Override
            public QueryPage.Head head() {
                return new QueryPage.Head(
                        schema.columns().stream()
                                .map(column -> ResultColumn.of(column.name(), column.type()))
                                .toList(),
                        Token.of(List.of()),
                        List.of(),
                        null);
            }

            @Override
            public String command() {
                return "SELECT";
            }

            @Override
            public ColumnBatch next() {
                if (!batches.hasNext() && failureAtEnd != null) {
                    throw failureAtEnd;
                }
                return batches.hasNext() ? batches.next() : null;
            }

            @Override
            public void close() {}
        };
    }
}
