package io.tidewater.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadFileTest {
    @ParameterizedTest
    @CsvSource({
        "halyard, 1500000, 10020",
        "halyard-burst, 4000000, 10060",
        "large, 1500000, 96",
        "small, 1500000, 1000",
        "gateways, 90000, 3000",
        "wide, 200000, 20",
        "texts, 4000, 200",
        "panels, 120500, 524"
    })
    void theBuiltInWorkloadsHaveTheirSizes(String name, double rowsPerSecond, int producers) {
        Workload workload = WorkloadFile.read(name);

        assertThat(workload.rowsPerSecond()).isCloseTo(rowsPerSecond, withinPercentage(0.2));
        assertThat(workload.producers()).isEqualTo(producers);
    }

    @Test
    void copiesOfAColumnAreSpelledOutOnce() {
        TableSpec wide = WorkloadFile.read("wide").scaled(0.5).tables().getFirst();

        // The key, the time and the group make 100.
        assertThat(wide.columns()).hasSize(97).extracting(ColumnSpec::name).contains("harmonic_1", "harmonic_50");
    }

    @Test
    void scalingShrinksPartitionsButShardingDoesNot() {
        Workload halyard = WorkloadFile.read("halyard");
        TableSpec scaled = halyard.scaled(0.01).tables().get(1);
        TableSpec share = halyard.dividedBy(4).tables().get(1);

        assertThat(scaled.partitions()).isEqualTo(20);
        assertThat(share.partitions()).isEqualTo(2_000);
        assertThat(share.streams().getFirst().producers()).isEqualTo(2_250);
        assertThat(Arrays.stream(share.streams().getFirst().producerRates()).sum())
                .isCloseTo(75_000, withinPercentage(0.001));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"extends": "large", "secs": 3}                                            | at secs: there is no such field
            {"extends": "large", "version": 2}                                         | version must be 1
            {"extends": "large", "tables": [{"name": "t; DROP TABLE x"}]}              | at tables[1]: 't; DROP TABLE x' is not a name
            {"extends": "large", "tables": [{"name": "meter_readings", "measure": "voltage"}]} | measure must name
            {"extends": "../other"}                                                    | extends must be one of
            {"version": 1,                                                             | line 1
            []                                                                         | not a JSON object
            """)
    void aBadFileIsRefusedWithItsCause(String json, String message, @TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("bad.json"), json);

        assertThatThrownBy(() -> WorkloadFile.read(file.toString())).hasMessageContaining(message);
    }
}
