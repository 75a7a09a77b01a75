package io.tidewater.reads.mirror;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.reads.rows.Extractor;
import io.tidewater.reads.rows.RowLayout;
import io.tidewater.reads.rows.RowsByKey;
import io.tidewater.reads.rows.Subject;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Statement;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import io.tidewater.sql.extension.Views;
import io.tidewater.sql.plan.ViewPlan;
import io.tidewater.sql.run.Pruning;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads a new mirror's rows up to the cut from which it follows, by the general path. Its calls block. */
final class Loader {
    private static final long CUT_MILLIS = 5_000;
    private static final long LOAD_MILLIS = 120_000;

    private final Sources sources;

    Loader(Sources sources) {
        this.sources = sources;
    }

    CompletableFuture<Cut> chooseCut(Subject subject) {
        return sources.readers()
                .cuts()
                .get()
                .choose(subject.tableId(), List.of(), List.of(), false, Deadline.afterMillis(CUT_MILLIS))
                .thenApply(Cuts.Chosen::cut);
    }

    /** Rows of other shards and earlier times are left out. */
    RowsByKey load(RowLayout layout, Cut cut, long since, Progress progress) {
        RowsByKey rows = new RowsByKey(layout);
        Subject subject = layout.subject();
        // The first scan may or may not give rows without a time, so they are left to the second.
        RowLayout timed = new RowLayout(subject.keepingTimeless(false));
        long readBytes = add(open(subject, cut, since), timed, since, rows, progress);
        if (subject.keepsTimeless() && since != Subject.ALWAYS) {
            add(
                    openTimeless(subject, cut),
                    layout,
                    since,
                    rows,
                    (read, kept) -> progress.check(readBytes + read, kept));
        }
        return rows;
    }

    /** Closes the stream, and returns its bytes. */
    private static long add(BatchStream batches, RowLayout layout, long since, RowsByKey rows, Progress progress) {
        long readBytes = 0;
        try (batches) {
            Extractor extractor = new Extractor(layout);
            Bytes entries = new Bytes();
            for (ColumnBatch batch = batches.next(); batch != null; batch = batches.next()) {
                entries.at = 0;
                extractor.addMade(batch, since, entries);
                rows.add(entries.array, entries.at, RowsByKey.PARTS);
                readBytes += batch.sizeBytes();
                progress.check(readBytes, rows.sizeBytes());
            }
        }
        return readBytes;
    }

    /** Throws to stop the load. */
    interface Progress {
        void check(long readBytes, long keptBytes);
    }

    private BatchStream open(Subject subject, Cut cut, long since) {
        Deadline deadline = Deadline.afterMillis(LOAD_MILLIS);
        List<ColumnFilter> filters = since == Subject.ALWAYS
                ? List.of()
                : List.of(new ColumnFilter(
                        subject.columns().get(subject.timeIndex()).fieldId(), since, null, List.of()));
        if (subject.viewId() == 0) {
            return sources.readers()
                    .scans()
                    .scan(new ScanRequest(cut, null, subject.columns(), filters, ownShard(subject)), deadline);
        }
        TableDefinition table =
                sources.cluster().state().table(subject.tableId()).definition();
        ViewDefinition view = table.views().stream()
                .filter(one -> one.id() == subject.viewId())
                .findFirst()
                .orElseThrow(() -> new TidewaterException(ErrorCode.NOT_FOUND, "The view has been dropped"));
        ViewPlan plan = sources.views().compile(table, view, deadline);
        return sources.readers()
                .views()
                .partials(
                        new Views.Read(table, view, plan, cut, null, filters, Pruning.rowFilters(plan, filters)),
                        deadline);
    }

    private BatchStream openTimeless(Subject subject, Cut cut) {
        Column time = subject.columns().get(subject.timeIndex());
        String sql = "SELECT * FROM scanned WHERE %s IS NULL".formatted(Identifiers.quote(time.name()));
        ScanRequest request = new ScanRequest(
                cut,
                null,
                subject.columns(),
                List.of(ColumnFilter.ofNulls(time.fieldId())),
                new ScanRequest.Fragment("scanned", Statement.of(sql), null, true));
        return sources.readers().scans().scan(request, Deadline.afterMillis(LOAD_MILLIS));
    }

    /** Leaves other shards' rows where they are, if SQL can tell them. */
    private static ScanRequest.@Nullable Fragment ownShard(Subject subject) {
        if (subject.shardCount() == 1) {
            return null;
        }
        Column key = subject.columns().get(subject.keyIndex());
        if (!key.type().equals(ColumnType.BIGINT) && !key.type().equals(ColumnType.INTEGER)) {
            return null;
        }
        String sql = "SELECT * FROM scanned WHERE " + subject.shardCondition(Identifiers.quote(key.name()));
        return new ScanRequest.Fragment("scanned", Statement.of(sql), null, true);
    }
}
