package io.tidewater.server.write;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.batch.AlteredColumns;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.FormerNames;
import io.tidewater.spi.table.TableDefinition;
import java.util.Optional;

/**
 * Judges rows whose writer looked their table up before it changed. They land in the table and columns that the writer named,
 * or are refused. A renamed table is still the one that was named, until another table takes the writer's name or a later one.
 */
public final class StaleWrites {
    private StaleWrites() {}

    /** Why new rows that were made for this name and schema cannot go into the table as it is now. */
    static Optional<Problem> refusal(
            ColumnBatch batch, String name, Schema schema, TableDefinition table, ClusterState state) {
        return ofName(name, table, state)
                .or(() -> AlteredColumns.find(batch, schema, table.schema()).map(change -> ofColumns(table, change)));
    }

    public static Optional<Problem> ofName(String name, TableDefinition table, ClusterState state) {
        if (table.name().equalsIgnoreCase(name)) {
            return Optional.empty();
        }
        return FormerNames.since(name, table)
                .filter(given -> state.findTable(given)
                        .filter(holder -> holder.definition().id() != table.id())
                        .isPresent())
                .findFirst()
                .map(taken -> Problem.of(
                                ErrorCode.NOT_FOUND,
                                "Another table now has the name %s. Look the table up again, and send these rows with a new producer"
                                        .formatted(taken))
                        .withOutcome(Outcome.NOT_WRITTEN));
    }

    static Problem ofColumns(TableDefinition table, String change) {
        return Problem.of(
                        ErrorCode.INVALID_ROW,
                        "These rows were built for other columns than " + table.name() + " has: " + change
                                + ". Look the table up again, build the rows again, and send them with a new producer")
                .withOutcome(Outcome.NOT_WRITTEN);
    }
}
