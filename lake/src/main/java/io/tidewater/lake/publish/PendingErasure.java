package io.tidewater.lake.publish;

import io.tidewater.core.Deadline;
import io.tidewater.lake.catalog.FilePruner;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.upkeep.KeyProbe;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.PositionDeletes;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.TableDefinition;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The rows that one ERASE has left in a table's files until they are rewritten. Calls block, and any thread may make them. */
record PendingErasure(
        TableDefinition table,
        List<ColumnFilter> filters,
        FilePruner pruner,
        KeyProbe probe,
        PositionDeletes.Hidden rows) {
    /** Empty if its rows are too many to hold. It holds only for versions that are pinned after this call. */
    static Optional<PendingErasure> find(Publishers.Shared shared, TableDefinition table, Erasure erasure) {
        List<ColumnFilter> filters = shared.catalog()
                .erasureConditions()
                .get(erasure, Publishers.soon())
                .filters();
        return Optional.ofNullable(shared.deletes().erasedBy(table, erasure, Publishers.soon()))
                .map(rows ->
                        new PendingErasure(table, filters, new FilePruner(table, filters, 0), shared.probe(), rows));
    }

    /** Null if the file's bounds rule the rows out, as they do for the rewrite. It reads nothing. */
    @Nullable
    UUID fingerprintOf(FileEntry entry) {
        return pruner.mayMatch(entry) ? rows.fingerprintOf(entry.file()) : null;
    }

    BitSet rowsOf(FileEntry entry, Deadline deadline) {
        boolean isRuledOut = fingerprintOf(entry) == null
                || (KeyProbe.helps(table, entry) && !probe.mayMatchAny(table, entry, List.of(filters), deadline));
        return isRuledOut ? new BitSet() : rows.rowsOf(entry.file(), deadline);
    }
}
