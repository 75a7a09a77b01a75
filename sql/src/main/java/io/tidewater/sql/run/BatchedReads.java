package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.ReadQueue;
import io.tidewater.scan.batch.BatchScheduler;
import io.tidewater.scan.batch.ReadRequest;
import io.tidewater.scan.batch.ReadResult;
import io.tidewater.scan.coordinator.ScanSource;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.table.EditLog;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.direct.BoundSteps;
import io.tidewater.sql.direct.DirectStream;
import io.tidewater.sql.plan.Arguments;
import io.tidewater.sql.plan.Plan;
import io.tidewater.sql.plan.Read;
import io.tidewater.sql.resolve.DeadRows;
import io.tidewater.sql.resolve.KeyLookup;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns short statements whose nodes need no DuckDB into reads for the {@link BatchScheduler}, and their rows into results. */
public final class BatchedReads implements ShortReadPath {
    private static final long[] NO_POSITIONS = new long[0];
    private static final CompletableFuture<Optional<Answer>> DECLINED =
            CompletableFuture.completedFuture(Optional.empty());
    private static final int MAX_DOUBLINGS = 6;
    private static final long TRUST_MILLIS = 3_000;

    /** @param lookup if given, it leaves out the dead among the rows that are read */
    private record Batched(ReadRequest<?, ?> read, @Nullable KeyLookup lookup, int edits, long added) {}

    private final QueryReaders readers;
    private final ScanSource scans;
    private final BatchScheduler scheduler;
    private final Finishers finishers;
    private final Counters counters;

    public BatchedReads(
            Metrics metrics, QueryReaders readers, ScanSource scans, BatchScheduler scheduler, Finishers finishers) {
        this.finishers = finishers;
        this.readers = readers;
        this.scans = scans;
        this.scheduler = scheduler;
        this.counters = new Counters(
                metrics.counter("trip_reads_total", "Statements that were answered in a batch"),
                metrics.counter(
                        "trip_reads_declined_total", "Statements that ran by themselves after waiting for a batch"),
                metrics.counter("trip_refusals_total", "Short reads refused because too many waited for a batch"));
    }

    @Override
    public Optional<Prepared> prepare(String sql, CachedPlan cached) {
        return Optional.ofNullable(cached.inJava)
                .filter(BatchedReads::isLookup)
                .<Prepared>map(plan -> new Statement(cached.table, plan, _ -> false))
                .or(() -> cached.plain()
                        .filter(select -> select.plan().reads().size() == 1
                                && select.plan().reads().getFirst() instanceof Read.Scan scan
                                && scan.picksRecentRows())
                        .map(select -> new Statement(cached.table, select.plan(), select::mayMisread)));
    }

    @Override
    public Counters counters() {
        return counters;
    }

    /** Whether it reads given keys, recent rows, a view or an index, and needs no DuckDB for that. */
    static boolean isLookup(Plan plan) {
        return plan.steps() != null
                && plan.reads().getFirst().needsNoEngine()
                && looksShort(plan.reads().getFirst());
    }

    private static boolean looksShort(Read read) {
        return switch (read) {
            case Read.Scan scan -> scan.isNarrow();
            case Read.View view ->
                view.limit().count() == null || !view.conditions().isEmpty();
            case Read.Search _ -> true;
            default -> false;
        };
    }

    private final class Statement implements Prepared {
        private final TableDefinition table;
        private final Plan plan;
        private final Predicate<List<@Nullable Object>> mayMisread;
        private final Read read;
        private final List<ColumnType> inputTypes;
        private final AtomicInteger declinedInARow = new AtomicInteger();
        private final AtomicInteger open = new AtomicInteger();
        private final AtomicInteger toSkip = new AtomicInteger();
        /** Null until a read has come. */
        private volatile @Nullable ReadQueue queue;

        private volatile long answeredMillis = Deadline.nowMillis();

        Statement(TableDefinition table, Plan plan, Predicate<List<@Nullable Object>> mayMisread) {
            this.mayMisread = mayMisread;
            this.table = table;
            this.plan = plan;
            this.read = plan.reads().getFirst();
            this.inputTypes = read.columns().stream().map(ResultColumn::carrier).toList();
        }

        @Override
        public @Nullable CompletableFuture<Optional<Answer>> run(
                List<@Nullable Object> params, Arguments arguments, Object caller, int timeoutMillis) {
            if (timeoutMillis < BatchScheduler.LEAST_TIMEOUT_MILLIS
                    || (toSkip.get() > 0 && toSkip.getAndDecrement() > 0)) {
                return null;
            }
            Pruning pruning = Pruning.inJava(arguments);
            BoundSteps steps = plan.steps() == null
                    ? null
                    : BoundSteps.of(plan.steps(), arguments, pruning::exactFilters)
                            .orElse(null);
            boolean isInDoubt = steps == null && (plan.steps() != null || mayMisread.test(params));
            Batched request = isInDoubt ? null : requestOf(pruning, new ReadRequests(arguments));
            if (request == null) {
                return null;
            }
            long beganMillis = Deadline.nowMillis();
            ReadQueue own = queue;
            if (own == null) {
                own = scheduler.queueFor(request.read());
                queue = own;
            }
            CompletableFuture<Optional<ReadResult>> rows = scheduler.submit(request.read(), own, caller, timeoutMillis);
            open.incrementAndGet();
            return rows.whenComplete((_, _) -> open.decrementAndGet())
                    .thenCompose(found -> found.map(result -> finish(result, request, steps, arguments, timeoutMillis))
                            .orElse(DECLINED))
                    .thenApply(answer -> {
                        adjustSkipping(answer.isPresent(), beganMillis);
                        return answer;
                    });
        }

        @Override
        public void checkRoom(Object caller, int timeoutMillis) {
            ReadQueue own = queue;
            if (own != null && own.isShedding()) {
                own.check(caller, timeoutMillis / 2);
            }
        }

        private @Nullable Batched requestOf(Pruning pruning, ReadRequests requests) {
            Floors floors = readers.catalog().knownFloors(table);
            Pruning.Result pruned = pruning.filters(read.conditions());
            if (floors == null || !pruned.exact()) {
                return null;
            }
            Cut open = new Cut(table.id(), NO_POSITIONS, table.schema().version(), floors);
            EditLog edits = table.isEdited()
                    ? readers.catalog().edits().known(table.id()).log()
                    : EditLog.EMPTY;
            List<ColumnFilter> onRows = read instanceof Read.View view
                    ? Pruning.rowFilters(view.view().plan(), pruned.filters())
                    : pruned.filters();
            // A batch gives rows as they were written, also those that have since been replaced or deleted.
            if (table.isErasing() || DeadRows.mayBeDeleted(table, edits, onRows)) {

                return null;
            }
            long added =
                    DeadRows.mayBeAdded(table, edits, onRows) ? edits.added().through() : Position.NONE;
            if (table.primaryKey() != null) {
                KeyLookup lookup = read instanceof Read.Scan scan && added == Position.NONE
                        ? KeyLookup.of(table, requests.scan(scan, pruned, Map.of(), open, null))
                        : null;
                ReadRequest<?, ?> stored = lookup == null ? null : scans.request(table, lookup.stored());
                return stored == null ? null : new Batched(stored, lookup, edits.count(), added);
            }
            ReadRequest<?, ?> request = switch (read) {
                case Read.Scan scan -> scans.request(table, requests.scan(scan, pruned, Map.of(), open, null));
                case Read.View view -> readers.views().batchRequest(requests.view(view, pruned, open, null));
                case Read.Search search ->
                    requests.search(search, pruned, open, null)
                            .filter(_ -> requests.seeksText(search))
                            .map(readers.searches()::batchRequest)
                            .orElse(null);
                default -> null;
            };
            return request == null ? null : new Batched(request, null, edits.count(), added);
        }

        /** @param steps null if DuckDB must finish it */
        private CompletableFuture<Optional<Answer>> finish(
                ReadResult result,
                Batched request,
                @Nullable BoundSteps steps,
                Arguments arguments,
                int timeoutMillis) {
            if (result.cut().cuts().getFirst().position(table.partitionCount()) < request.added()) {
                return DECLINED;
            }
            KeyLookup lookup = request.lookup();
            long bytes = 0;
            for (ColumnBatch batch : result.rows()) {
                bytes += batch.sizeBytes();
            }
            Supplier<Optional<Answer>> work = () -> {
                List<ColumnBatch> live = lookup == null ? result.rows() : lookup.finish(result.rows());
                List<ColumnBatch> rows = steps == null
                        ? inEngine(live, arguments, timeoutMillis)
                        : DirectStream.finish(steps, inputTypes, live);
                QueryPage.Head head =
                        new QueryPage.Head(plan.columns(), result.cut().withEdits(request.edits()), List.of(), null);
                return Optional.ofNullable(rows).map(all -> new Answer(new QueryPage(head, all, 0), result.lastNode()));
            };
            if (steps != null) {
                return CompletableFuture.completedFuture(work.get());
            }
            CompletableFuture<Optional<Answer>> answer = new CompletableFuture<>();
            return finishers.tryExecute(bytes, () -> answer.completeAsync(work, Runnable::run)) ? answer : DECLINED;
        }

        /** Null after any error, which the statement will give when it runs by itself. */
        private @Nullable List<ColumnBatch> inEngine(List<ColumnBatch> rows, Arguments arguments, int timeoutMillis) {
            try {
                return finishers.inEngine(plan, arguments, rows, timeoutMillis);
            } catch (TidewaterException _) {
                return null;
            }
        }

        /**
         * A statement whose results are always too large would waste a batch each time, so twice as many of its runs skip batches
         * after each that is declined. While others are answered, that would turn each miss into many. So it would if
         * many are only late.
         */
        private void adjustSkipping(boolean isAnswered, long beganMillis) {
            long nowMillis = Deadline.nowMillis();
            if (isAnswered) {
                answeredMillis = nowMillis;
                declinedInARow.set(0);
                toSkip.set(0);
            } else if (nowMillis - answeredMillis >= TRUST_MILLIS
                    && (nowMillis - beganMillis < BatchScheduler.LEAST_TIMEOUT_MILLIS / 2 || open.get() == 0)) {
                toSkip.set((1 << declinedInARow.getAndUpdate(count -> Math.min(count + 1, MAX_DOUBLINGS))) - 1);
            }
        }
    }
}
