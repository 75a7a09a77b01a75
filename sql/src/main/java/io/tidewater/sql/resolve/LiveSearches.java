package io.tidewater.sql.resolve;

import io.tidewater.core.Deadline;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.batch.ReadRequest;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.sql.extension.Searches;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.SqlPrinter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Searches that find no dead row. An index holds every row that was written, so its hits are only candidates. */
public final class LiveSearches implements Searches {
    private static final String INPUT = "live_rows";

    private final Searches stored;
    private final LiveScans scans;

    public LiveSearches(Searches stored, LiveScans scans) {
        this.stored = stored;
        this.scans = scans;
    }

    @Override
    public BatchStream matches(Searches.Read read, Deadline deadline) {
        if (scans.livenessOf(read.cut(), read.only()).isAsStored(read.columns(), read.filters())) {
            return stored.matches(read, deadline);
        }
        Column text = DeadRows.plainlyNamed(
                read.table().schema().find(read.index().fieldId()).orElseThrow());
        List<Column> shown = read.columns().stream()
                .map(column -> column.equals(Column.SIGN) ? column : DeadRows.plainlyNamed(column))
                .toList();
        Expr isHit = Expr.Call.of(
                "matches",
                Expr.Name.of(text.name()),
                Expr.Literal.of(read.query()),
                Expr.Literal.of(read.index().stemming().label()));
        EngineStatement hits = EngineStatement.of(
                "SELECT %s FROM %s WHERE %s".formatted(Fragments.namesOf(shown), INPUT, SqlPrinter.print(isHit)));
        ScanRequest.Fragment summary = read.summary();
        ScanRequest request = new ScanRequest(
                read.cut(),
                read.only(),
                Stream.concat(shown.stream(), Stream.of(text)).distinct().toList(),
                read.filters(),
                new ScanRequest.Fragment(
                        INPUT, summary == null ? hits : Fragments.after(hits, read.columns(), summary)));
        if (read.only() != null) {
            // A new row that is no hit can still replace one that is.
            return scans.resolve(request, null, deadline);
        }
        ResolvingScan.Candidates found = columns -> storedHits(read, columns, deadline);
        return new LazyScan(
                null,
                owner -> Objects.requireNonNullElseGet(
                        scans.overListed(found, request, owner, deadline),
                        () -> scans.inTurn(
                                read.table(),
                                () -> owner.own(
                                        read.table().primaryKey() == null
                                                ? scans.over(found, request, deadline)
                                                : scans.resolve(request, found, deadline)),
                                deadline)));
    }

    @Override
    public @Nullable ReadRequest<?, ?> batchRequest(Searches.Read read) {
        return read.table().isAppendOnly() ? stored.batchRequest(read) : null;
    }

    /** An index applies only the filters on columns that it is asked for, so those follow the wanted ones. */
    private BatchStream storedHits(Searches.Read read, List<Column> wanted, Deadline deadline) {
        List<ColumnFilter> filters = LiveScans.onStored(read.filters());
        Map<Integer, Column> columns = new LinkedHashMap<>();
        wanted.forEach(column -> columns.put(column.fieldId(), column));
        read.columns().stream()
                .filter(column -> filters.stream().anyMatch(filter -> filter.fieldId() == column.fieldId()))
                .forEach(column -> columns.putIfAbsent(column.fieldId(), column));
        return stored.matches(
                new Searches.Read(
                        read.table(),
                        read.index(),
                        read.query(),
                        read.cut(),
                        null,
                        List.copyOf(columns.values()),
                        filters,
                        null,
                        null),
                deadline);
    }
}
