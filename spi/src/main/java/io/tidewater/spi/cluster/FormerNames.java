package io.tidewater.spi.cluster;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** What follows from the names that tables have had. See journal/writes-after-a-swap.md. */
public final class FormerNames {
    /** The feature level from which renames are recorded. */
    public static final int LEVEL = 8;

    private static final int MAX_KEPT = 32;

    private FormerNames() {}

    /** The table's former names once it has given up its present one. Each is there once, at its latest place. */
    public static List<String> afterRename(TableDefinition table) {
        List<String> all = Stream.concat(
                        of(table).stream().filter(name -> !name.equalsIgnoreCase(table.name())),
                        Stream.of(table.name()))
                .toList();
        return all.subList(Math.max(0, all.size() - MAX_KEPT), all.size());
    }

    /** A writer's name for the table, and those that the table has given up since. One that is not recorded came before them all. */
    public static Stream<String> since(String name, TableDefinition table) {
        if (table.name().equalsIgnoreCase(name)) {
            return Stream.empty();
        }
        List<String> later = of(table).reversed().stream()
                .takeWhile(former -> !former.equalsIgnoreCase(name))
                .toList();
        return Stream.concat(Stream.of(name), later.stream());
    }

    /**
     * The other tables that have had this one's name, and whose rows it may have as a copy. One that was dropped under the name counts
     * only if this one got the name by a rename, since DROP and CREATE start afresh.
     */
    public static List<TableDefinition> holdersBefore(TableDefinition table, ClusterState state) {
        boolean wasRenamed = table.formerNames() != null;
        return state.tables().values().stream()
                .map(TablePlacement::definition)
                .filter(other -> other.id() != table.id()
                        && ((wasRenamed && other.name().equalsIgnoreCase(table.name()))
                                || of(other).stream().anyMatch(table.name()::equalsIgnoreCase)))
                .toList();
    }

    private static List<String> of(TableDefinition table) {
        return Objects.requireNonNullElse(table.formerNames(), List.of());
    }

    /** For a request without a table's ID that a former holder of the name has seen. It may be a retry, or a new job's first. */
    public static TidewaterException refusalOfRetry(TableDefinition former, TableDefinition table) {
        return Problem.of(
                        ErrorCode.INVALID_REQUEST,
                        "This sequence was written to the table that had the name %s before, so it may be a retry. If it is, pass table_id %s for its answer, and go on here from sequence 0 with new rows. To write it here too, pass table_id %s"
                                .formatted(table.name(), former.id(), table.id()))
                .withOutcome(Outcome.NOT_WRITTEN)
                .toException();
    }
}
