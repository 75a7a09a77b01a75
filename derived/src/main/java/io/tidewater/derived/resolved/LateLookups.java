package io.tidewater.derived.resolved;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.Level;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.Since;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.schema.Column;
import io.tidewater.core.wire.Method;
import io.tidewater.derived.build.SliceWorkers;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.store.Layer;
import io.tidewater.derived.store.StageId;
import io.tidewater.scan.Scans;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.Days;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Looks up what steps have left unresolved. Many rows are divided by days and keys among the query nodes. Calls block. */
final class LateLookups {
    /** Their keys fit one filter. */
    static final long SLICE_ROWS = 2_000_000;

    private static final long WORK_MILLIS = 3_600_000;
    private static final long DURABLE_MILLIS = 10_000;

    record Job(StageId stage, UnresolvedRange.Part part, Floors floors) {}

    /** @param rows a {@link PositionSet} */
    @SuppressWarnings("ArrayRecordComponent")
    record Dead(byte[] rows, TimeRange times) {}

    @Since(7)
    static final Method<Job, Dead> LOOK_UP = Method.of(
                    644, "look up late rows", Method.Lane.BULK, Job.class, Dead.class)
            .withDetours();

    private final Resolver.Shared shared;
    private final StageDependencies parts;
    private final SliceWorkers workers;

    LateLookups(Resolver.Shared shared) {
        this.shared = shared;
        this.parts = shared.parts();
        this.workers = new SliceWorkers(parts, shared.workers());
    }

    /** @param check runs between the steps, and throws to stop */
    UnresolvedRange.Found find(TableDefinition table, UnresolvedRange gap, Floors floors, Runnable check) {
        Deadline deadline = Deadline.afterMillis(WORK_MILLIS);
        Scans scans = yielding(parts, check);
        boolean isLarge = table.primaryKey() != null && gap.to().rowsSince(gap.from()) > SLICE_ROWS;
        Map<Integer, Long> byDay = isLarge ? rowsByDay(table, gap) : Map.of();
        UnresolvedRange.Found found = new UnresolvedRange.Found();
        List<UnresolvedRange.Part> all = gap.divide(table, floors, SLICE_ROWS, byDay, scans, deadline);
        if (all.size() == 1 || parts.cluster().featureLevel() < Layer.FEATURE_LEVEL) {
            all.forEach(part ->
                    part.range().find(table, floors, part.filters(), scans, parts.resolveTools(), found, deadline));
            return found;
        }
        Queue<CompletableFuture<Dead>> running = new ArrayDeque<>();
        for (UnresolvedRange.Part part : all) {
            check.run();
            running.add(workers.submit(LOOK_UP, new Job(ResolverService.idOf(table), part, floors), ""));
            while (!running.isEmpty() && running.element().isDone()) {
                add(deadline.await(running.remove()), found);
            }
        }
        running.forEach(job -> add(deadline.await(job), found));
        return found;
    }

    /**
     * Has the new rows sealed, since each part would read all that are still in the logs, and guesses their days from their files. Empty if
     * that fails, or many are in files of several days.
     */
    private Map<Integer, Long> rowsByDay(TableDefinition table, UnresolvedRange gap) {
        Cut cut = gap.to().cut();
        PositionRanges added = gap.to().since(gap.from());
        Column time = table.timeColumn().orElse(null);
        Map<Integer, Long> byDay = new HashMap<>();
        long spreadRows = 0;
        Deadline deadline = Deadline.afterMillis(parts.store().isSlow() ? 0 : DURABLE_MILLIS);
        try {
            deadline.await(shared.cuts()
                    .get()
                    .await(List.of(Token.of(List.of(cut))), Level.DURABLE.label(), Access.ALL, deadline));
            try (TableVersion version =
                            Deadline.awaitWithoutLimit(parts.catalog().pinCurrent(table.id(), deadline));
                    Stream<DataFile> files = version.files(gap.times().filters(table, List.of()), null, deadline)) {
                for (Iterator<DataFile> each =
                                files.filter(file -> file.mayHold(added)).iterator();
                        each.hasNext(); ) {
                    DataFile file = each.next();
                    Days days = Days.of(time, file);
                    int dayCount = Math.min(days.last() - days.first() + 1, ParquetFiles.MAX_DAYS);
                    for (int day = 0; day < dayCount; day++) {
                        byDay.merge(days.last() - day, file.rowCount() / dayCount, Long::sum);
                    }
                    spreadRows += dayCount == 1 ? 0 : file.rowCount();
                }
            }
        } catch (TidewaterException _) {
            return Map.of();
        }
        // Those files may have old rows too.
        long allRows = byDay.values().stream().mapToLong(Long::longValue).sum();
        double share = Math.min(1, (double) gap.to().rowsSince(gap.from()) / Math.max(1, allRows));
        byDay.replaceAll((_, rows) -> (long) (rows * share));
        return spreadRows > Math.max(SLICE_ROWS, gap.to().rowsSince(gap.from()) / 4) ? Map.of() : byDay;
    }

    private static void add(Dead dead, UnresolvedRange.Found found) {
        found.rows.addAll(PositionSet.of(dead.rows));
        found.times = found.times.span(dead.times);
    }

    /** Does one job on this node. */
    static Dead run(Job job, StageDependencies parts) {
        TableDefinition table =
                parts.cluster().state().table(job.stage.tableId()).definition();
        UnresolvedRange range = job.part.range();
        if (!ResolverService.idOf(table).equals(job.stage)
                || table.schema().version() < range.to().cut().schemaVersion()) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "This node knows another definition of the table");
        }
        UnresolvedRange.Found found = new UnresolvedRange.Found();
        range.find(
                table,
                job.floors,
                job.part.filters(),
                yielding(parts, () -> {}),
                parts.resolveTools(),
                found,
                Deadline.afterMillis(WORK_MILLIS));
        return new Dead(found.rows.build().toBytes(), found.times);
    }

    private static Scans yielding(StageDependencies parts, Runnable check) {
        return (request, deadline) -> {
            check.run();
            return parts.scans().scan(request.asLong(true), deadline);
        };
    }
}
