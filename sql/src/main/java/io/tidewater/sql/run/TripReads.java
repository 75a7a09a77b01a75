package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.core.Floors;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.scan.batch.BatchScheduler;
import io.tidewater.scan.batch.ReadRequest;
import io.tidewater.scan.batch.ReadResult;
import io.tidewater.scan.coordinator.ScanSource;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.ShortReads;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.direct.DirectStream;
import io.tidewater.sql.direct.Steps;
import io.tidewater.sql.plan.Arguments;
import io.tidewater.sql.plan.Literals;
import io.tidewater.sql.plan.Read;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Answers repeated short statements by a trip, without blocking any thread of this node. Whatever is unusual, and every error
 * but overload, is left to the general path.
 */
public final class TripReads implements ShortReads {
    private static final long[] NO_POSITIONS = new long[0];
    private static final CompletableFuture<Optional<QueryPage>> DECLINED =
            CompletableFuture.completedFuture(Optional.empty());

    private final QueryLog log;
    private final ReadyPlans plans;
    private final Readers readers;
    private final ScanSource scans;
    private final BatchScheduler trips;
    private final LongAdder answered;
    private final LongAdder wasted;
    private final LongAdder refusals;

    public TripReads(
            Metrics metrics, Coordinator coordinator, Readers readers, ScanSource scans, BatchScheduler trips) {
        this.log = coordinator.log();
        this.plans = coordinator.readyPlans();
        this.readers = readers;
        this.scans = scans;
        this.trips = trips;
        answered = metrics.counter("trip_reads_total", "Statements that were answered by one trip to the leaders");
        wasted = metrics.counter(
                "trip_reads_declined_total", "Statements that took the general path after waiting for a trip");
        refusals = metrics.counter("trip_refusals_total", "Short reads refused because too many waited for a trip");
    }

    @Override
    public CompletableFuture<Optional<QueryPage>> answer(QueryRequest request, Access access) {
        if (!request.readsFreshly() || request.timeoutMillis() < BatchScheduler.LEAST_TIMEOUT_MILLIS) {
            return DECLINED;
        }
        ReadyPlan ready = plans.find(request.sql());
        List<@Nullable Object> params = request.params();
        Literals shared = ready == null ? SharedPlans.literalsOf(request.sql(), params) : null;
        if (shared != null) {
            ready = plans.find(shared.sql());
            params = shared.params();
        }
        if (ready == null || !access.allows(Access.Right.READ, ready.table) || !ready.isWorthATrip()) {
            return DECLINED;
        }
        try {
            return send(ready, new Arguments(params, ready.parameterCount, Instant.now()), request, access);
        } catch (TidewaterException _) {
            return DECLINED;
        }
    }

    private CompletableFuture<Optional<QueryPage>> send(
            ReadyPlan ready, Arguments arguments, QueryRequest request, Access access) {
        long beganNanos = System.nanoTime();
        Pruning pruning = Pruning.inJava(arguments);
        Steps steps = Steps.of(ready.steps, arguments, pruning::exactFilters).orElse(null);
        ReadRequest<?, ?> errand = steps == null ? null : errandOf(ready, pruning, new Requests(arguments));
        if (steps == null || errand == null) {
            return DECLINED;
        }
        CompletableFuture<Optional<ReadResult>> sent = trips.submit(errand, request.timeoutMillis());
        sent.exceptionally(_ -> {
            refusals.increment();
            return Optional.empty();
        });
        return sent.thenApply(fetched -> {
            QueryPage page = fetched.map(rows -> finish(ready, steps, rows, request.after()))
                    .orElse(null);
            if (page == null) {
                wasted.increment();
                ready.noteWasted();
                return Optional.empty();
            }
            answered.increment();
            ready.noteAnswered();
            long rows = page.batches().isEmpty() ? 0 : page.batches().getFirst().rowCount();
            log.noteAnswered(
                    request.sql(),
                    access,
                    ready.table,
                    beganNanos,
                    rows,
                    fetched.orElseThrow().lastNode());
            return Optional.of(page);
        });
    }

    private @Nullable ReadRequest<?, ?> errandOf(ReadyPlan ready, Pruning pruning, Requests requests) {
        TableDefinition table = ready.table;
        Floors floors = readers.catalog().knownFloors(table);
        Pruning.Result pruned = pruning.filters(ready.read().conditions());
        if (floors == null || !pruned.exact()) {
            return null;
        }
        Cut open = new Cut(table.id(), NO_POSITIONS, table.schema().version(), floors);
        return switch (ready.read()) {
            case Read.Scan scan -> scans.request(table, requests.scan(scan, pruned, Map.of(), open, null));
            case Read.View view -> readers.views().batchRequest(requests.view(view, pruned, open, null));
            case Read.Search search ->
                requests.search(search, pruned, open, null)
                        .filter(_ -> requests.seeksText(search))
                        .map(readers.searches()::batchRequest)
                        .orElse(null);
            case Read.Internal _ -> null;
        };
    }

    /** Only a leader can wait for a token that is not yet replicated, or tell whether one of an earlier epoch survived. */
    private static @Nullable QueryPage finish(ReadyPlan ready, Steps steps, ReadResult fetched, List<Token> after) {
        List<ColumnBatch> result = fetched.cut().cuts().getFirst().provesAll(after)
                ? DirectStream.finish(steps, ready.inputTypes, fetched.rows())
                : null;
        return result == null
                ? null
                : new QueryPage(new QueryPage.Head(ready.plan.columns(), fetched.cut(), List.of(), null), result, 0);
    }
}
