package io.tidewater.sql.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.schema.Column;
import io.tidewater.spi.table.PrimaryKey;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PrimaryKeyDefinitionTest {
    private static final String READS = "(m INT, ts DATE, wh INT, v INT, PRIMARY KEY (TS, m)) WITH (version = 'v')";

    @Test
    void theKeyAndItsVersionTakeNoNulls() {
        TableDefinition table = create(READS);

        assertThat(table.primaryKey()).isEqualTo(new PrimaryKey(List.of(4, 3), 6));
        assertThat(table.schema().columns()).map(Column::nullable).containsExactly(false, false, true, false);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a INT PRIMARY KEY",
                "a INT NOT NULL PRIMARY KEY",
                "a INT PRIMARY KEY NOT NULL",
                "CONSTRAINT k PRIMARY KEY (a), a INT"
            })
    void onePartitionNeedsNoVersion(String elements) {
        assertThat(create("(%s) WITH (partitions = 1)".formatted(elements)).primaryKey())
                .isEqualTo(new PrimaryKey(List.of(3), TableDefinition.NO_FIELD));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (a INT PRIMARY KEY)                                              | needs WITH (version
            (a INT, v INT) WITH (version = v)                                | Only a table with a PRIMARY KEY
            (a INT PRIMARY KEY, v INT PRIMARY KEY)                           | only one primary key
            (a INT, PRIMARY KEY (a, A))                                      | twice
            (a INT, PRIMARY KEY (b))                                         | no column
            (PRIMARY KEY (a))                                                | from 1 to
            (a DOUBLE PRIMARY KEY)                                           | REAL or DOUBLE
            (a INT PRIMARY KEY) WITH (version = a)                           | cannot be part
            (a INT PRIMARY KEY, v TEXT) WITH (version = v)                   | The version must be
            (a INT PRIMARY KEY, v DATE) WITH (version = v, time = v)         | must be in the primary key
            (a INT PRIMARY KEY, b INT, v INT) WITH (version = v, key = b)    | must be in the primary key
            (a INT PRIMARY KEY, _Sign INT) WITH (partitions = 1)             | reserved
            (a INT, CONSTRAINT u UNIQUE (a))                                 | only constraints
            """)
    void aKeyThatCouldNotBeKeptIsRefused(String definition, String reason) {
        assertThatThrownBy(() -> create(definition)).hasMessageContaining(reason);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DROP m                | primary key, or its version
            DROP v                | primary key, or its version
            ADD _sign INT         | reserved
            RENAME wh TO _sign    | reserved
            ADD b INT PRIMARY KEY | when a table is created
            ADD PRIMARY KEY (wh)  | when a table is created
            DROP PRIMARY KEY      | cannot change
            SET (version = wh)    | only option that can change
            """)
    void aChangeThatWouldBreakItIsRefused(String change, String reason) {
        assertThatThrownBy(() -> alter(change)).hasMessageContaining(reason);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"DROP wh", "RENAME m TO meter", "ALTER v TYPE BIGINT", "RENAME TO other", "RESET (retention)"})
    void anyOtherKeepsIt(String change) {
        TableDefinition table =
                alter(change).withFloors(1, false).skipping(9).withDropped(null).withPlainViews(List.of());

        assertThat(TableDefinitions.dropStage(table, "none").primaryKey())
                .isEqualTo(create(READS).primaryKey());
    }

    private static TableDefinition create(String definition) {
        return TableDefinitions.create(
                (ParsedCommand.CreateTable) CommandParser.parse("CREATE TABLE t " + definition), 1);
    }

    private static TableDefinition alter(String change) {
        ParsedCommand.AlterTable command = (ParsedCommand.AlterTable) CommandParser.parse("ALTER TABLE t " + change);
        return TableDefinitions.alter(create(READS), command.change(), _ -> List.of());
    }
}
