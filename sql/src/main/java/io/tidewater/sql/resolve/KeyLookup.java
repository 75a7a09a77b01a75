package io.tidewater.sql.resolve;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.ScanRequest;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A lookup by key in a table with a primary key, for a batch: what to read, and how to make the request's result of that in Java. */
public final class KeyLookup {
    private final ScanRequest request;
    private final DeadRows dead;
    private final List<Column> columns;

    private KeyLookup(ScanRequest request, DeadRows dead) {
        this.request = request;
        this.dead = dead;
        this.columns = dead.storedColumns(request.columns());
    }

    /** Null if it is no such lookup. No DELETE may have hidden one of its rows, and the request's cut has no positions yet. */
    public static @Nullable KeyLookup of(TableDefinition table, ScanRequest request) {
        if (table.primaryKey() == null
                || !LiveScans.isLookup(table, request.filters())
                || Fragments.inJava(request, List.of()) == null) {
            return null;
        }
        return new KeyLookup(
                request,
                new DeadRows(
                        new LiveScans.Start(table, 0),
                        request.cut(),
                        null,
                        request.filters(),
                        ResolveTools.Edited.NONE));
    }

    public ScanRequest stored() {
        return new ScanRequest(request.cut(), null, columns, dead.onKey(request.filters()), null);
    }

    public List<ColumnBatch> finish(List<ColumnBatch> stored) {
        return Objects.requireNonNull(
                        Fragments.inJava(request, new Winners(dead, columns, stored).select(request.columns())))
                .drain();
    }
}
