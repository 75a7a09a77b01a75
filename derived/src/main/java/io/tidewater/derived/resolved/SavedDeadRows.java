package io.tidewater.derived.resolved;

import io.tidewater.derived.build.PieceMaintenance;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.store.StageId;
import io.tidewater.scan.RowList;
import io.tidewater.scan.RowMask;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;

/** What the store's lists say, and so what every later resolver knows. Calls block. */
public final class SavedDeadRows {
    private SavedDeadRows() {}

    /** The dead rows of the pieces that lack the view's partials. No read of their times uses the view's own pieces. */
    public static RowMask mayLeaveOut(PieceMaintenance.Shared shared, StageId view) {
        StageDependencies parts = shared.parts();
        TableDefinition table = parts.cluster().state().table(view.tableId()).definition();
        List<RowList> lists = new SavedChain(ResolverService.idOf(table), parts, shared.saved())
                .load(table).stream()
                        .filter(piece -> !piece.hasPartialsOf(view.storageId()))
                        .map(piece -> piece.summary().dead())
                        .toList();
        return RowMask.only(table.timeFieldId(), lists);
    }
}
