package io.tidewater.sql.statement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetentionChangesTest {
    /** A node that misses the middle of A, B, A must not take the second A's pieces for the first's. */
    @Test
    void aViewNeverReturnsToAnEarlierLayoutsName() {
        Schema schema = new Schema(1, List.of(new Column(3, "ts", ColumnType.TIMESTAMP, true)), 3);
        ViewDefinition view = new ViewDefinition(1, "v", "SELECT count(*) FROM t", 1);
        TableDefinition table = new TableDefinition(1, "t", 1, 1, List.of(schema), 3, 0, 0, List.of(view), List.of());
        List<Integer> layouts = new ArrayList<>();
        for (int days : List.of(30, 60, 0, 30, 2)) {
            table = TableDefinitions.alter(
                    table, new ParsedCommand.SetRetention(Duration.ofDays(days).toMillis()), _ -> List.of());
            layouts.add(table.views().getFirst().layoutChanges());
        }
        assertThat(layouts).containsExactly(1, 1, 2, 3, 4);
    }
}
