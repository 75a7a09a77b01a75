package io.tidewater.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Time;
import org.apache.kafka.connect.data.Timestamp;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;

class RowBatchTest {
    private static final SinkConfig CONFIG = new SinkConfig(FakeWorker.settings(Map.of(
            SinkConfig.EPOCH_FIELDS, "ms:millis, S:seconds, ns:nanos, day:days",
            SinkConfig.CREATE_WITH, "partitions = 4")));

    @Test
    void timesComeAsTextAsConnectsDatesOrAsMappedNumbers() {
        var time = LocalDateTime.parse("2027-01-05T10:00:00.25");
        assertThat(List.of(
                        stored("v", ColumnType.TIMESTAMP, "2027-01-05T11:00:00.25+01:00"),
                        stored("v", ColumnType.TIMESTAMP, Date.from(Instant.parse(time + "Z"))),
                        stored("ms", ColumnType.TIMESTAMP, 1_799_143_200_250L),
                        stored("ms", ColumnType.TIMESTAMP, "1799143200250"),
                        stored("ms", ColumnType.TIMESTAMP, "2027-01-05 10:00:00.25"),
                        storedFrom("s", ColumnType.TIMESTAMP, "{\"s\": 1799143200.25}".getBytes(UTF_8)),
                        stored("ns", ColumnType.TIMESTAMP, 1_799_143_200_250_000_999L)))
                .containsOnly(time);
        assertThat(stored("day", ColumnType.DATE, -1)).isEqualTo(LocalDate.parse("1969-12-31"));
    }

    @Test
    void textThatIsTooLongIsRefusedAlone() {
        RowBatch batch = new RowBatch(
                new io.tidewater.core.schema.Schema(1, List.of(new Column(3, "v", ColumnType.TEXT, true, 2)), 3),
                CONFIG);
        batch.add(record(Map.of("v", "ab")));
        assertThatThrownBy(() -> batch.add(record(Map.of("v", "abc")))).hasMessageContaining("too long for VARCHAR(2)");
        batch.add(record(Map.of("v", "é🌊")));

        assertThat(batch.take().rowCount()).isEqualTo(2);
    }

    @Test
    void aColumnOfJsonTakesAnyValueAndTheTextOfATypedString() {
        RowBatch batch = new RowBatch(
                new io.tidewater.core.schema.Schema(
                        1, List.of(new Column(3, "v", ColumnType.TEXT, true, null, Column.Syntax.JSON)), 3),
                CONFIG);
        Schema typed = SchemaBuilder.struct().field("v", Schema.STRING_SCHEMA).build();
        Function<String, SinkRecord> withText =
                text -> new SinkRecord("t", 0, null, null, typed, new Struct(typed).put("v", text), 0);
        batch.add(record(Map.of("v", Map.of("a", List.of(1, true)))));
        batch.add(record(Map.of("v", "word")));
        assertThatThrownBy(() -> batch.add(withText.apply("word"))).hasMessageContaining("not valid JSON");
        batch.add(withText.apply("[1.50]"));

        ColumnVector stored = batch.take().column(0);
        assertThat(IntStream.range(0, stored.rowCount()).mapToObj(stored::textAt))
                .containsExactly("{\"a\":[1,true]}", "\"word\"", "[1.50]");
    }

    @Test
    void nestedValuesBecomeJson() {
        Schema inner = SchemaBuilder.struct()
                .field("at", Time.SCHEMA)
                .field("price", Decimal.schema(2))
                .field(
                        "unit",
                        SchemaBuilder.string().optional().defaultValue("Wh").build())
                .field("raw", Schema.BYTES_SCHEMA)
                .build();
        Struct struct = new Struct(inner)
                .put("at", Date.from(Instant.ofEpochSecond(60)))
                .put("price", new BigDecimal("1.50"))
                .put("raw", ByteBuffer.wrap(new byte[] {'a', 'b'}));

        assertThat(stored("v", ColumnType.TEXT, struct))
                .isEqualTo("{\"at\":\"00:01:00\",\"price\":1.50,\"unit\":null,\"raw\":\"YWI=\"}");
        assertThat(stored("v", ColumnType.TEXT, Map.of("a\"", Arrays.asList(1L, 2.5f, null, true, "é"))))
                .isEqualTo("{\"a\\\"\":[1,2.5,null,true,\"é\"]}");
    }

    @Test
    void whatDoesNotFitIsRefusedAndHarmsNoOtherRow() {
        var schema = new io.tidewater.core.schema.Schema(
                1,
                List.of(
                        new Column(3, "id", ColumnType.INTEGER, false),
                        new Column(4, "ms", ColumnType.TIMESTAMP, true),
                        new Column(5, "ts", ColumnType.TIMESTAMP, true),
                        new Column(6, "day", ColumnType.DATE, true),
                        new Column(7, "note", ColumnType.TEXT, true)),
                7);
        RowBatch batch = new RowBatch(schema, CONFIG);
        batch.add(record(Map.of("ID", 1L)));
        Stream.of(
                        Map.of("id", 1.5),
                        Map.of("id", 1L << 40),
                        Map.of("id", 1L, "Id", 2L),
                        Map.of("note", "no ID"),
                        Map.of("id", 1L, "ts", 1_799_143_200L),
                        Map.of("id", 1L, "ts", "0000-01-01"),
                        Map.of("id", 1L, "ms", Long.MAX_VALUE),
                        Map.of("id", 1L, "ms", "1e999999999"),
                        Map.of("id", 1L, "day", "2027-01-05T10:00:00"),
                        Map.of("id", 1L, "note", "\uD800"),
                        Map.of("id", 1L, "note", "x".repeat(ColumnBatch.MAX_WRITE_BYTES)),
                        Map.of("id", 1L, "other", 2L),
                        "no fields",
                        null)
                .forEach(bad -> assertThatThrownBy(() -> batch.add(record(bad))).isInstanceOf(DataException.class));
        batch.add(record(Map.of("id", "2", "note", 7L)));

        ColumnBatch rows = batch.take();
        BatchCheck.verify(rows, schema);
        assertThat(rows.rowCount()).isEqualTo(2);
        assertThat(rows.column(0).valueAt(1)).isEqualTo(2);
        assertThat(rows.column(1).valueAt(1)).isEqualTo("7");
    }

    @Test
    void aNewTableTakesItsTypesFromTheSchemaOrFromTheRecordsAtHand() {
        Schema schema = SchemaBuilder.struct()
                .field("id", Schema.INT16_SCHEMA)
                .field("at", Timestamp.builder().optional().build())
                .field("a\"b", Decimal.builder(3).optional().build())
                .build();
        SinkRecord typed = record(new Struct(schema).put("id", (short) 1));
        assertThat(NewColumns.statements("t", null, typed, List.of(), CONFIG))
                .containsExactly(
                        "CREATE TABLE IF NOT EXISTS \"t\" (\"id\" INTEGER, \"at\" TIMESTAMP, \"a\"\"b\" DECIMAL(38,3)) WITH (partitions = 4)");

        List<SinkRecord> sample =
                List.of(record(Map.of("kw", 1L)), record("bad"), record(Map.of("KW", 1.5)), record(Map.of("ms", 1L)));
        assertThat(NewColumns.statements("t", null, sample.getFirst(), sample, CONFIG)
                        .getFirst())
                .contains("(\"kw\" DOUBLE, \"ms\" TIMESTAMP)");
    }

    @Test
    void aTypedDoubleFitsADecimal() {
        Struct typed = new Struct(SchemaBuilder.struct().field("v", Schema.FLOAT64_SCHEMA)).put("v", 1.25);
        assertThat(storedFrom("v", ColumnType.decimal(5, 2), typed)).isEqualTo(new BigDecimal("1.25"));
    }

    @Test
    void aDoubleIsTheTimeThatItsDigitsSpell() {
        Stream.of("1799143200.25", "1799143200.000001", "1799143200.999999", "-0.000001")
                .forEach(sent -> assertThat(stored("s", ColumnType.TIMESTAMP, Double.valueOf(sent)))
                        .isEqualTo(stored("s", ColumnType.TIMESTAMP, sent)));
    }

    @Test
    void textTakesNeitherBytesNorObjectsOfAnUnknownClass() {
        Stream.of("meter-17".getBytes(UTF_8), ByteBuffer.allocate(1), new Object(), List.of(new int[] {1}))
                .forEach(value -> assertThatThrownBy(() -> stored("v", ColumnType.TEXT, value))
                        .isInstanceOf(DataException.class));
    }

    @Test
    void aMapIsRefusedUnlessEachKeyHasATextOfItsOwn() {
        Stream.of(Map.of(Date.from(Instant.EPOCH), 1L), Map.of(ByteBuffer.allocate(1), 1L), Map.of(1L, 1L, "1", 2L))
                .forEach(map -> assertThatThrownBy(() -> stored("v", ColumnType.TEXT, map))
                        .isInstanceOf(DataException.class));
        assertThat(stored("v", ColumnType.TEXT, Map.of(7L, 1L))).isEqualTo("{\"7\":1}");
    }

    @Test
    void aDateIsNotReadAsATime() {
        Stream.of("2027-01-05T19:00:00-05:00", "2027-01-05T00:00:00.0000001Z", "0000-01-01")
                .forEach(text -> Stream.of("v", "day")
                        .forEach(name -> assertThatThrownBy(() -> stored(name, ColumnType.DATE, text))
                                .isInstanceOf(DataException.class)));
        Stream.of("", "T00:00:00Z", " 00:00", "T00:00:00.000+00:00")
                .forEach(time -> assertThat(stored("v", ColumnType.DATE, "2027-01-05" + time))
                        .isEqualTo(LocalDate.parse("2027-01-05")));
    }

    @Test
    void aFractionInBytesKeepsItsSpellingAndSign() {
        assertThat(fromJson(ColumnType.TEXT, "{\"v\": 0.0000001}")).isEqualTo("0.0000001");
        assertThat(fromJson(ColumnType.TEXT, "{\"v\": {\"a\": [1e3, -0.0]}}")).isEqualTo("{\"a\":[1e3,-0.0]}");
        assertThat(fromJson(ColumnType.DOUBLE, "{\"v\": -0.0}")).hasToString("-0.0");
        assertThatThrownBy(() -> fromJson(ColumnType.BLOB, "{\"v\": 1e10}")).isInstanceOf(DataException.class);
    }

    @Test
    void bytesAreReadAsJsonWithEveryDigit() {
        assertThat(fromJson(ColumnType.decimal(38, 2), "{\"ms\": null, \"v\": 12345678901234567.89}"))
                .isEqualTo(new BigDecimal("12345678901234567.89"));
        assertThat(fromJson(ColumnType.TEXT, "{\"v\": [1.10, 18446744073709551617]}"))
                .isEqualTo("[1.10,18446744073709551617]");
        Stream.of("{\"v\": 18446744073709551617}", "{\"v\": 1, \"v\": 2}", "{\"v\": 1}{}", "{", "[1]", "null", "")
                .forEach(bad -> assertThatThrownBy(() -> fromJson(ColumnType.BIGINT, bad))
                        .as(bad)
                        .isInstanceOf(DataException.class));
        assertThatThrownBy(() -> stored("ms", ColumnType.TIMESTAMP, new BigDecimal("1e-99999999")))
                .isInstanceOf(DataException.class);
        assertThat(NewColumns.statements("t", null, record("{\"v\": 1.5}".getBytes(UTF_8)), List.of(), CONFIG))
                .singleElement()
                .asString()
                .contains("\"v\" DOUBLE");
    }

    @Test
    void aRecordWhoseNamesNoTableCanHaveIsBadAndAddsNothingToANewTable() {
        SinkRecord good = record(Map.of("id", 1L));
        Stream.of(
                        Map.of("_position", 1L, "other", 1L),
                        Map.of("LocalTime", 1L),
                        Map.of("", 1L, "id", 0.5),
                        Map.of("Ä", 1L, "ä", 2L),
                        IntStream.range(0, 1_500).boxed().collect(Collectors.toMap(n -> "c" + n, n -> n)))
                .map(RowBatchTest::record)
                .forEach(bad -> {
                    assertThat(NewColumns.statements("t", null, good, List.of(good, bad), CONFIG))
                            .containsExactly("CREATE TABLE IF NOT EXISTS \"t\" (\"id\" BIGINT) WITH (partitions = 4)");
                    assertThatThrownBy(() -> NewColumns.statements("t", null, bad, List.of(good, bad), CONFIG))
                            .isInstanceOf(DataException.class);
                });
    }

    private static Object fromJson(ColumnType type, String json) {
        return storedFrom("v", type, json.getBytes(UTF_8));
    }

    private static Object stored(String name, ColumnType type, Object value) {
        return storedFrom(name, type, Map.of(name, value));
    }

    private static Object storedFrom(String name, ColumnType type, Object fields) {
        RowBatch batch = new RowBatch(
                new io.tidewater.core.schema.Schema(1, List.of(new Column(3, name, type, true)), 3), CONFIG);
        batch.add(record(fields));
        return batch.take().column(0).valueAt(0);
    }

    private static SinkRecord record(Object value) {
        return new SinkRecord("t", 0, null, null, value instanceof Struct struct ? struct.schema() : null, value, 0);
    }
}
