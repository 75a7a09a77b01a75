package io.tidewater.server.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonRowsTest {
    private static final Schema SCHEMA =
            new Schema(1, List.of(new Column(3, "doc", ColumnType.TEXT, true, null, Column.Syntax.JSON)), 3);
    private static final List<String> VALUES = List.of(
            "{\"a\" : [1.50, -0.0, 1E+2], \"é\": \"\\u00e9\"}",
            "[]",
            "-" + "9".repeat(990) + ".10",
            "1e2",
            "true",
            "\"" + "long ".repeat(4_000) + "\"",
            "[" + "1,".repeat(9_000) + "1]");

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 1_500, 100_000})
    void aValueKeepsItsSpellingHoweverTheBodyIsCut(int maxReadBytes) throws IOException {
        Random random = new Random(maxReadBytes);
        List<String> values =
                random.ints(200, 0, VALUES.size()).mapToObj(VALUES::get).toList();
        String body = values.stream()
                .map(value -> "{\"doc\":%s%s%s}"
                        .formatted(" ".repeat(random.nextInt(2)), value, " ".repeat(random.nextInt(2))))
                .collect(Collectors.joining("\n", "\uFEFF", ""));
        InputStream pieces = new ByteArrayInputStream(body.getBytes(UTF_8)) {
            @Override
            public synchronized int read(byte[] buffer, int offset, int length) {
                return super.read(buffer, offset, Math.min(length, 1 + random.nextInt(maxReadBytes)));
            }
        };

        RowAssembler rows = new RowAssembler(SCHEMA);
        JsonRows.read(pieces, rows);

        ColumnVector stored = rows.finish().column(0);
        assertThat(IntStream.range(0, stored.rowCount()).mapToObj(stored::textAt))
                .isEqualTo(values);
    }
}
