package io.tidewater.reads.mirror;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.reads.rows.EntryExtractor;
import io.tidewater.reads.rows.RowLayout;
import io.tidewater.reads.rows.Subject;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import io.tidewater.sql.extension.Views;
import io.tidewater.sql.plan.ViewPlan;
import io.tidewater.sql.run.Pruning;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads rows for mirrors by the general path. Its calls block. */
final class MirrorLoader {
    private static final long LOAD_MILLIS = 120_000;

    private final MirrorDependencies sources;
    private final Subject subject;
    private final @Nullable PositionRanges only;
    private final List<Integer> shards;
    private final Deadline deadline;
    private final Cut cut;
    private final long since;
    private final long maxReadBytes;
    private long readBytes;

    /** @param shards those whose rows are wanted. It may give others' too */
    MirrorLoader(
            MirrorDependencies sources,
            Subject subject,
            Cut cut,
            @Nullable PositionRanges only,
            List<Integer> shards,
            long since,
            long maxReadBytes,
            Deadline deadline) {
        this.sources = sources;
        this.subject = subject;
        this.cut = cut;
        this.only = only;
        this.shards = shards;
        this.since = since;
        this.maxReadBytes = maxReadBytes;
        this.deadline = deadline;
    }

    /** For one owner's share of a scan. */
    static MirrorLoader of(MirrorDependencies sources, Subject subject, LoadProtocol.Plan plan, long maxReadBytes) {
        LoadProtocol.Share own = plan.shares().stream()
                .filter(share -> share.shard() == subject.shard())
                .findFirst()
                .orElseThrow();
        Cut cut = plan.cut();
        PositionRanges only = plan.shares().size() == 1
                ? null
                : PositionRanges.upTo(cut.positions()).onlyPartitions(PullProtocol.setOf(own.partitions())::get);
        List<Integer> shards =
                plan.shares().stream().map(LoadProtocol.Share::shard).toList();
        return new MirrorLoader(
                sources, subject, cut, only, shards, plan.since(), maxReadBytes, Deadline.afterMillis(LOAD_MILLIS));
    }

    /** Gives entries, which are valid only during the call. Rows of earlier times are left out. */
    void scan(Consumer<Bytes> out) {
        Subject whole = subject.inShard(0, 1);
        // The first scan may or may not give rows without a time, so they are left to the second.
        extract(open(), whole.keepingTimeless(false), out);
        if (subject.keepsTimeless() && since != Subject.ALWAYS) {
            extract(openTimeless(), whole, out);
        }
    }

    private void extract(BatchStream batches, Subject as, Consumer<Bytes> out) {
        try (batches) {
            EntryExtractor extractor = new EntryExtractor(new RowLayout(as));
            Bytes entries = new Bytes();
            for (ColumnBatch batch = batches.next(); batch != null; batch = batches.next()) {
                readBytes += batch.sizeBytes();
                if (readBytes > maxReadBytes) {
                    throw Mirrors.tooLarge();
                }
                entries.at = 0;
                extractor.addMade(batch, since, entries);
                out.accept(entries);
            }
        }
    }

    private BatchStream open() {
        List<ColumnFilter> filters = since == Subject.ALWAYS
                ? List.of()
                : List.of(new ColumnFilter(
                        subject.columns().get(subject.timeIndex()).fieldId(), since, null, List.of()));
        if (subject.viewId() == 0) {
            return sources.readers()
                    .scans()
                    .scan(new ScanRequest(cut, only, subject.columns(), filters, wantedShards()), deadline);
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
                        new Views.Read(table, view, plan, cut, only, filters, Pruning.rowFilters(plan, filters)),
                        deadline);
    }

    private BatchStream openTimeless() {
        Column time = subject.columns().get(subject.timeIndex());
        String sql = "SELECT * FROM scanned WHERE %s IS NULL".formatted(Identifiers.quote(time.name()));
        ScanRequest request = new ScanRequest(
                cut,
                only,
                subject.columns(),
                List.of(ColumnFilter.ofNulls(time.fieldId())),
                new ScanRequest.Fragment("scanned", EngineStatement.of(sql), null, true));
        return sources.readers().scans().scan(request, deadline);
    }

    /** If most rows are of shards that have not joined, this leaves them where they are, as far as SQL can tell them. */
    private ScanRequest.@Nullable Fragment wantedShards() {
        if (2 * shards.size() > subject.shardCount()) {
            return null;
        }
        Column key = subject.columns().get(subject.keyIndex());
        if (!key.type().equals(ColumnType.BIGINT) && !key.type().equals(ColumnType.INTEGER)) {
            return null;
        }
        String sql = "SELECT * FROM scanned WHERE " + subject.shardCondition(Identifiers.quote(key.name()), shards);
        return new ScanRequest.Fragment("scanned", EngineStatement.of(sql), null, true);
    }
}
