package io.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.apache.kafka.connect.json.JsonConverter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SinkConfigTest {
    static final class Derived extends JsonConverter {}

    @ParameterizedTest
    @CsvSource({
        "value.converter, com.example.AvroConverter",
        "key.converter, ''",
        "header.converter, ''",
        "transforms.t.type, org.apache.kafka.connect.transforms.Cast$Value"
    })
    void badRecordsAreToleratedOnlyWhereNothingCanFailBeforeTheSink(String name, String value) {
        Map<String, String> settings = FakeWorker.settings(Map.of(
                "errors.tolerance",
                "all",
                "errors.log.enable",
                "true",
                "transforms",
                "t",
                "transforms.t.type",
                "org.apache.kafka.connect.transforms.Filter"));
        assertThatCode(() -> new SinkConfig(settings)).doesNotThrowAnyException();

        settings.put(name, value);
        assertThatThrownBy(() -> new SinkConfig(settings)).hasMessageContainingAll("errors.tolerance=all", name);
    }

    @Test
    void aKeysConverterMattersOnceTheKeyIsStored() {
        Map<String, String> settings = FakeWorker.settings(Map.of("key.converter", "JsonConverter"));
        assertThatCode(() -> new SinkConfig(settings)).doesNotThrowAnyException();

        settings.put(SinkConfig.KEY_COLUMN, "meter");
        assertThatThrownBy(() -> new SinkConfig(settings)).hasMessageContaining("key.converter is Connect's");
    }

    @Test
    void theFirstPatternThatMatchesATopicNamesItsTable() {
        var config = new SinkConfig(
                FakeWorker.settings(Map.of(SinkConfig.TABLES, "db\\.(.*):raw_$1, meters-.*:readings, meters-eu:eu")));

        assertThat(config.tableOf("db.public.orders")).isEqualTo("raw_public_orders");
        assertThat(config.tableOf("meters-eu")).isEqualTo("readings");
        assertThat(config.tableOf("fault-notes.v1")).isEqualTo("fault_notes_v1");
    }

    @ParameterizedTest
    @CsvSource({
        "tidewater.addresses, nowhere, tidewater.addresses",
        "tidewater.level, accepted, 'replicated, durable'",
        "tidewater.tables, readings, colon",
        "tidewater.tables, (:t, Unclosed group",
        "tidewater.epoch.fields, ts:ms, millis",
        "tidewater.tabels, a:b, There is no setting tidewater.tabels",
        "consumer.override.isolation.level, '', Set consumer.override.isolation.level=read_committed",
        "value.converter, '', Set value.converter in the connector",
        "value.converter, org.apache.kafka.connect.json.JsonConverter, ExactJsonConverter",
        "value.converter, Json, ExactJsonConverter",
        "value.converter, io.tidewater.kafka.SinkConfigTest$Derived, ExactJsonConverter",
        "value.converter.delegate.converter.type, org.apache.kafka.connect.json.JsonConverter, ExactJsonConverter",
        "errors.tolerance, all, in silence"
    })
    void aBadSettingIsRefusedBeforeAnythingStarts(String name, String value, String message) {
        var checked = new TidewaterSinkConnector().validate(FakeWorker.settings(Map.of(name, value)));

        assertThat(checked.configValues().stream().flatMap(setting -> setting.errorMessages().stream()))
                .singleElement()
                .asString()
                .contains(message);
    }
}
