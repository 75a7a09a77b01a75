package io.tidewater.derived.resolved;

import io.tidewater.core.Deadline;
import io.tidewater.derived.build.PieceMaintenance;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.store.StageId;
import io.tidewater.scan.OpenLists;
import io.tidewater.scan.RowList;
import io.tidewater.scan.RowMask;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;

/** What the store's lists say of single rows, and so what every later resolver knows. Calls block. */
public final class SavedDeadRows {
    private static final long REQUEST_MILLIS = 30_000;

    private SavedDeadRows() {}

    /** Whether the row is dead, in a piece that lacks the view's partials. No read of its time then uses the view's own pieces. */
    public static boolean mayLeaveOut(PieceMaintenance.Shared shared, StageId view, int partition, long position) {
        StageDependencies parts = shared.parts();
        TableDefinition table = parts.cluster().state().table(view.tableId()).definition();
        List<RowList> lists = new SavedChain(ResolverService.idOf(table), parts, shared.saved())
                .load(table).stream()
                        .filter(piece -> !piece.hasPartialsOf(view.storageId()))
                        .map(piece -> piece.summary().dead())
                        .toList();
        try (OpenLists open = new OpenLists(parts.cache(), Deadline.afterMillis(REQUEST_MILLIS))) {
            return open.open(RowMask.only(table.timeFieldId(), lists)).contains(partition, position);
        }
    }
}
