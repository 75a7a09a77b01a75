package io.tidewater.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Timestamp;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;

class ExactJsonConverterTest {
    private static final Map<String, String> PLAIN = Map.of("schemas.enable", "false");

    @Test
    void aNumberIsStoredWithEveryDigitOrRefused() {
        Stream.of("18446744073709551617", "987654321098765.01", "7.00000000000000001", "0.1", "1.2345678901234e19")
                .forEach(sent -> assertThat(
                                (BigDecimal) stored(ColumnType.decimal(38, 18), PLAIN, "{\"v\": %s}".formatted(sent)))
                        .isEqualByComparingTo(sent));
        Stream.of("{\"v\": 18446744073709551617}", "{\"v\": 7.00000000000000001}")
                .forEach(bad -> assertThatThrownBy(() -> stored(ColumnType.BIGINT, PLAIN, bad))
                        .isInstanceOf(DataException.class));
    }

    @Test
    void aFractionInTextGainsNoExponent() {
        for (String sent : List.of("12345678.5", "0.0000001", "-0.0", "20000000.0", "[12345678.5]")) {
            assertThat(stored(ColumnType.TEXT, PLAIN, "{\"v\": %s}".formatted(sent)))
                    .isEqualTo(sent);
        }
    }

    @Test
    void aNumberKeepsItsSignAndItsDigitsWhateverTypeItsSchemaGives() {
        String field = "{\"field\": \"v\", \"type\": \"double\"}";

        assertThat(stored(ColumnType.DOUBLE, PLAIN, "{\"v\": -0}")).isEqualTo(-0.0);
        assertThat(stored(ColumnType.BIGINT, PLAIN, "{\"v\": -0}")).isEqualTo(0L);
        assertThat(stored(ColumnType.BIGINT, Map.of(), envelope(field, "{\"v\": 9007199254740993}")))
                .isEqualTo(9007199254740993L);
        assertThat(stored(ColumnType.DOUBLE, Map.of(), envelope(field, "{\"v\": 0.10000000000000001}")))
                .isEqualTo(0.1);
        assertThatThrownBy(() -> stored(ColumnType.BIGINT, Map.of(), envelope(field, "{\"v\": 7.00000000000000001}")))
                .isInstanceOf(DataException.class);
        String floats = "{\"field\": \"v\", \"type\": \"array\", \"items\": {\"type\": \"float\"}}";
        assertThat(stored(ColumnType.TEXT, Map.of(), envelope(floats, "{\"v\": [0.5, 16777217]}")))
                .isEqualTo("[0.5,16777217]");
    }

    /** Half of the JVM's usual stack leaves room for Connect's frames, and for code that is not compiled yet. */
    @Test
    void aNestedRecordIsStoredOrRefusedAtAnyDepth() throws Exception {
        FutureTask<?> walks = new FutureTask<>(
                () -> {
                    String arrays = "[".repeat(500) + "]".repeat(500);
                    String objects = "{\"a\":".repeat(500) + "1" + "}".repeat(500);
                    String field = "{\"field\": \"v\", " + "\"type\": \"array\", \"items\": {".repeat(500)
                            + "\"type\": \"int8\"" + "}".repeat(501);
                    for (String value : List.of(arrays, objects)) {
                        assertThat(stored(ColumnType.TEXT, PLAIN, "{\"v\": %s}".formatted(value)))
                                .isEqualTo(value);
                    }
                    assertThat(stored(ColumnType.TEXT, Map.of(), envelope(field, "{\"v\": %s}".formatted(arrays))))
                            .isEqualTo(arrays);
                    assertThat(convert(PLAIN, "[".repeat(900) + "]".repeat(900)).value())
                            .isInstanceOf(ExactJsonConverter.Unreadable.class);
                    Object ofAnotherConverter = Stream.<Object>iterate(1, List::of)
                            .skip(100_000)
                            .findFirst()
                            .orElseThrow();
                    assertThatThrownBy(() ->
                                    stored(ColumnType.TEXT, new SchemaAndValue(null, Map.of("v", ofAnotherConverter))))
                            .isInstanceOf(DataException.class);
                },
                true);
        Thread.ofPlatform().stackSize(512 << 10).start(walks);
        walks.get();
    }

    @Test
    void aRecordWithoutBytesIsATombstone() {
        assertThat(convert(PLAIN, "").value()).isNull();
        assertThatThrownBy(() -> stored(ColumnType.TEXT, new SchemaAndValue(null, new byte[0])))
                .hasMessageContaining("tombstone");
    }

    @Test
    void transformsGetTypesThatTheyKnow() {
        assertThat(convert(
                                Map.of("schemas.enable", "false", "long.numbers.as.text", "true"),
                                "[1, 0.5, 7.00000000000000001]")
                        .value())
                .isEqualTo(List.of(1L, 0.5, "7.00000000000000001"));
    }

    @Test
    void aDefaultFillsAnAbsentFieldButNoNull() {
        String field = "{\"field\": \"v\", \"type\": \"int64\", \"optional\": true, \"default\": 5}";

        assertThat(((Struct) convert(Map.of(), envelope(field, "{\"v\": null}")).value()).get("v"))
                .isNull();
        assertThat(stored(ColumnType.BIGINT, Map.of(), envelope(field, "{}"))).isEqualTo(5L);
    }

    @Test
    void itIsTheSinkThatRefusesABadRecord() {
        String field = "{\"field\": \"v\", \"type\": \"int8\"}";
        for (String bad : List.of(
                "not JSON",
                " ",
                envelope(
                        "{\"field\": \"v\", \"type\": \"bytes\", \"optional\": true, \"name\": \"%s\"}"
                                .formatted(Decimal.LOGICAL_NAME),
                        "{}"),
                "{\"v\": 1}",
                envelope(field, "{\"v\": 300}"),
                envelope(field, "{\"v\": 1.5}"),
                envelope(field, "{\"v\": null}"),
                envelope(field, "{\"v\": 1, \"w\": 2}"))) {
            assertThat(convert(Map.of(), bad).value()).isInstanceOf(ExactJsonConverter.Unreadable.class);
            assertThatThrownBy(() -> stored(ColumnType.BIGINT, Map.of(), bad)).isInstanceOf(DataException.class);
        }
    }

    @Test
    void itReadsWhatJsonConverterWrites() throws IOException {
        Schema schema = SchemaBuilder.struct()
                .name("reading")
                .field("at", Timestamp.SCHEMA)
                .field("price", Decimal.schema(2))
                .field("kw", Schema.FLOAT32_SCHEMA)
                .field("tags", SchemaBuilder.array(Schema.STRING_SCHEMA).build())
                .field(
                        "byId",
                        SchemaBuilder.map(Schema.INT16_SCHEMA, Schema.FLOAT64_SCHEMA)
                                .build())
                .field(
                        "byName",
                        SchemaBuilder.map(Schema.STRING_SCHEMA, Schema.BOOLEAN_SCHEMA)
                                .build())
                .build();
        Struct sent = new Struct(schema)
                .put("at", Date.from(Instant.ofEpochMilli(1_799_143_200_250L)))
                .put("price", new BigDecimal("-1.50"))
                .put("kw", 0.1f)
                .put("tags", List.of("a"))
                .put("byId", Map.of((short) 7, Double.NaN))
                .put("byName", Map.of("on", true));
        for (String decimals : List.of("base64", "numeric")) {
            try (JsonConverter writer = new JsonConverter()) {
                writer.configure(Map.of("decimal.format", decimals), false);
                assertThat(convert(Map.of(), new String(writer.fromConnectData("t", schema, sent), UTF_8)))
                        .isEqualTo(new SchemaAndValue(schema, sent));
            }
        }
    }

    private static String envelope(String field, String payload) {
        return "{\"schema\": {\"type\": \"struct\", \"fields\": [%s]}, \"payload\": %s}".formatted(field, payload);
    }

    private static SchemaAndValue convert(Map<String, String> settings, String json) {
        ExactJsonConverter converter = new ExactJsonConverter();
        converter.configure(settings, false);
        return converter.toConnectData("t", json.getBytes(UTF_8));
    }

    private static Object stored(ColumnType type, Map<String, String> settings, String json) {
        return stored(type, convert(settings, json));
    }

    private static Object stored(ColumnType type, SchemaAndValue read) {
        RowBatch batch = new RowBatch(
                new io.tidewater.core.schema.Schema(1, List.of(new Column(3, "v", type, true)), 3),
                new SinkConfig(FakeWorker.settings(Map.of())));
        batch.add(new SinkRecord("t", 0, null, null, read.schema(), read.value(), 0));
        return batch.take().column(0).valueAt(0);
    }
}
