package io.tidewater.sql.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.schema.Column;
import io.tidewater.spi.lake.Sorting;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterByDefinitionTest {
    private static final String START =
            "CREATE TABLE t (meter BIGINT, feeder INT, v REAL, a INT, b INT, c INT) WITH (key = meter, cluster_by = ";

    @ParameterizedTest
    @ValueSource(strings = {"'feeder, meter'", "'Feeder'", "feeder", "(feeder, 'meter')"})
    void theKeyEndsTheOrder(String value) {
        assertThat(Sorting.order(create(START + value + ")"))).map(Column::name).containsExactly("feeder", "meter");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'feeder, FEEDER'          | twice
            'fedder'                  | no column
            'feeder,'                 | no column
            'v'                       | cannot take v
            'feeder, a, b, c, meter'  | at most 4
            """)
    void anOrderThatCouldNotBeKeptIsRefused(String value, String reason) {
        assertThatThrownBy(() -> create(START + value + ")")).hasMessageContaining(reason);
    }

    @Test
    void itOutlastsOtherChangesAndIsPrinted() {
        TableDefinition table = create(START + "'feeder')");
        assertThatThrownBy(() -> alter(table, "DROP feeder")).hasMessageContaining("cluster_by");

        TableDefinition renamed = alter(table, "RENAME feeder TO \"line, or feeder\"");
        assertThat(create(CreateStatements.table(renamed)).clusterBy()).isEqualTo(table.clusterBy());
    }

    @Test
    void itNeedsItsFeatureLevel() {
        assertThatThrownBy(() -> CommandParser.parse(START + "'feeder')", 6)).hasMessageContaining("feature level 7");
    }

    private static TableDefinition create(String sql) {
        return TableDefinitions.create((ParsedCommand.CreateTable) CommandParser.parse(sql, Sorting.LEVEL), 1);
    }

    private static TableDefinition alter(TableDefinition table, String change) {
        ParsedCommand.AlterTable command = (ParsedCommand.AlterTable) CommandParser.parse("ALTER TABLE t " + change);
        return TableDefinitions.alter(table, command.change(), _ -> List.of());
    }
}
