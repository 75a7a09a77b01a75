package io.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SinkConfigTest {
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
