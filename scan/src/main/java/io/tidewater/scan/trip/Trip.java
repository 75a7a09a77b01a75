package io.tidewater.scan.trip;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.trip.TripProtocol.Answer;
import io.tidewater.scan.trip.TripProtocol.Order;
import io.tidewater.scan.trip.TripProtocol.Stop;
import io.tidewater.spi.node.Fanout;
import io.tidewater.spi.node.LateNodes;
import io.tidewater.spi.node.NodeContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives one {@link Itinerary}. It asks each node once. If one is late or fails, the reads take the general path if they may,
 * and are otherwise turned back, to wait for another trip. A node that is only busy is waited for, since asking again would add to its work.
 */
final class Trip<S, P> {
    private static final Logger LOG = LoggerFactory.getLogger(Trip.class);

    /** For all answers together, and within these limits for each. */
    private static final int ALL_BYTES = 48 << 20;

    private static final int LEAST_ANSWER_BYTES = 256 << 10;
    private static final int MOST_ANSWER_BYTES = 16 << 20;
    private static final long MAX_MILLIS = 10_000;

    /** A node is probed after this long, and given up after as long again if it has shown no sign of life. */
    private static final long PATIENCE_MILLIS = 250;

    /** The same for one that its followers can replace, if all the reads may go to them. Among many nodes, some are always this late. */
    private static final long SHORT_PATIENCE_MILLIS = 15;

    private static final int MAX_STOPS_FOR_SHORT_PATIENCE = 24;
    private static final int MAX_PROBED = 8;

    /**
     * The reads that a trip has not settled.
     *
     * @param turnedBack met a late or failed node
     * @param unread got no rows from some node, which may only have lacked a file
     */
    record Leftovers(List<Passenger<?, ?>> turnedBack, List<Passenger<?, ?>> unread) {
        static final Leftovers NONE = new Leftovers(List.of(), List.of());
    }

    private final NodeContext node;
    private final EventExecutor loop;
    private final Errand<S, P> first;
    private final Route.Basis<P> basis;
    private final long startNanos = System.nanoTime();
    private final Map<Terms, List<Passenger<S, P>>> passengers = new LinkedHashMap<>();
    private final List<Passenger<?, ?>> turnedBack = new ArrayList<>(0);
    private final List<Passenger<?, ?>> unread = new ArrayList<>(0);
    private final boolean fetches;
    private final CompletableFuture<Leftovers> ended = new CompletableFuture<>();
    private final boolean mayDetour;
    private final Itinerary<P> itinerary;
    private final Deadline deadline;

    /** Guarded by this, like the itinerary. */
    private boolean decided;

    /** Owned by the loop. */
    private @Nullable Future<?> alarm;

    /** It owns the basis, and declines the reads for which that will not do. */
    Trip(NodeContext node, EventExecutor loop, Leaders leaders, Route.Basis<P> basis, List<Passenger<S, P>> reads) {
        this.node = node;
        this.loop = loop;
        this.first = reads.getFirst().errand;
        this.basis = basis;
        this.fetches = reads.stream().anyMatch(read -> read.needsFetching);
        this.mayDetour = reads.stream().allMatch(read -> read.mayDetour);
        long millis = MAX_MILLIS;
        List<Map<String, List<P>>> stored = new ArrayList<>();
        for (Passenger<S, P> read : reads) {
            Terms terms = read.errand.terms();
            List<Passenger<S, P>> alike = passengers.get(terms);
            if (alike == null) {
                Map<String, List<P>> byNode = basis.storedFor(terms);
                if (byNode == null) {
                    read.decline();
                    continue;
                }
                stored.add(byNode);
                alike = new ArrayList<>(1);
                passengers.put(terms, alike);
            }
            alike.add(read);
            // The other half is for the general path.
            millis = Math.min(millis, read.deadline.remainingMillis() / 2);
        }
        this.deadline = Deadline.afterMillis(millis);
        this.itinerary = new Itinerary<>(leaders, first.open().schemaVersion(), basis.positions(), stored);
    }

    /** Completes on the loop, once all other reads have their answer. */
    CompletableFuture<Leftovers> start() {
        Fanout fanout = node.peers().fanout();
        Map<String, Stop<P>> stops = itinerary.stops();
        if (passengers.isEmpty() || (mayDetour && meetsLateNode(fanout.lateNodes()))) {
            end(Passenger::decline);
            return ended;
        }
        Order<S> order = new Order<>(
                first.open().tableId(),
                first.shape(),
                basis.version(),
                List.copyOf(passengers.keySet()),
                Math.clamp(ALL_BYTES / stops.size(), LEAST_ANSWER_BYTES, MOST_ANSWER_BYTES),
                deadline.remainingMillis(),
                fetches);
        watchIn(stops.keySet().stream().anyMatch(this::isReplaceable) ? SHORT_PATIENCE_MILLIS : PATIENCE_MILLIS);
        fanout.ask(first.route().method(), order, stops, deadline)
                .forEach((from, answer) -> answer.whenComplete((given, failure) -> hear(from, given, failure)));
        return ended;
    }

    private boolean meetsLateNode(LateNodes lateNodes) {
        for (String late : lateNodes.late()) {
            if (itinerary.stops().containsKey(late)
                    && (isReplaceable(late) || lateNodes.silent().contains(late))) {
                return true;
            }
        }
        return false;
    }

    private boolean isReplaceable(String stop) {
        return mayDetour
                && basis.hasStandIns()
                && itinerary.stops().size() <= MAX_STOPS_FOR_SHORT_PATIENCE
                && !Objects.requireNonNull(itinerary.stops().get(stop)).hasStored();
    }

    /** On any thread. */
    private void hear(String from, @Nullable Answer answer, @Nullable Throwable failure) {
        if (failure == null) {
            node.peers().fanout().lateNodes().answered(from);
        }
        boolean isTaken;
        synchronized (this) {
            if (decided) {
                return;
            }
            isTaken = answer != null && itinerary.take(from, answer);
            decided = !isTaken || itinerary.awaited().isEmpty();
            if (!decided) {
                return;
            }
        }
        Runnable ending = isTaken ? () -> arrive(from) : () -> turnBack(from, answer, failure);
        if (loop.inEventLoop()) {
            ending.run();
        } else {
            loop.execute(ending);
        }
    }

    private void turnBack(String from, @Nullable Answer answer, @Nullable Throwable failure) {
        LOG.debug("A trip came to nothing on node {}", from, failure);
        ErrorCode code = failure == null
                ? ErrorCode.NOT_LEADER
                : TidewaterException.from(failure).code();
        boolean mayPass = code.isTransient()
                && (answer == null || answer.schemaVersion() <= first.open().schemaVersion());
        end(read -> {
            if (code == ErrorCode.OVERLOADED) {
                read.refuse();
            } else if (mayPass && !read.mayDetour) {
                turnedBack.add(read);
            } else {
                read.decline();
            }
        });
    }

    private void arrive(String lastNode) {
        try {
            Cut cut = first.open().withPositions(itinerary.positions());
            Token token = Token.of(List.of(cut));
            int read = 0;
            for (List<Passenger<S, P>> alike : passengers.values()) {
                List<ColumnBatch> given = itinerary.rowsOf(read++);
                List<ColumnBatch> rows = given == null ? null : basis.complete(cut, given);
                if (given == null && !fetches) {
                    unread.addAll(alike);
                    alike.clear();
                }
                Optional<Fetched> fetched =
                        rows == null ? Optional.empty() : Optional.of(new Fetched(token, rows, lastNode));
                alike.forEach(passenger -> passenger.answer(fetched));
            }
        } finally {
            end(Passenger::decline);
        }
    }

    private void watchIn(long millis) {
        alarm = loop.schedule(() -> watch(millis), millis, TimeUnit.MILLISECONDS);
    }

    private void watch(long periodMillis) {
        List<String> stragglers;
        synchronized (this) {
            Set<String> awaited = itinerary.awaited();
            // A node that has not done its own part may be the slow one.
            stragglers =
                    awaited.size() <= MAX_PROBED && !awaited.contains(node.nodeId()) ? List.copyOf(awaited) : List.of();
        }
        for (String straggler : stragglers) {
            if (isFrozen(straggler)) {
                hear(straggler, null, QueryErrors.of(ErrorCode.UNAVAILABLE, "It shows no sign of life"));
            }
        }
        if (!ended.isDone()) {
            watchIn(periodMillis);
        }
    }

    private boolean isFrozen(String straggler) {
        boolean isReplaceable = isReplaceable(straggler);
        long patienceMillis = isReplaceable ? SHORT_PATIENCE_MILLIS : PATIENCE_MILLIS;
        if (System.nanoTime() - startNanos < TimeUnit.MILLISECONDS.toNanos(patienceMillis)
                || node.peers().silentMillis(straggler) < patienceMillis - 1) {
            return false;
        }
        node.peers().fanout().lateNodes().missed(straggler, startNanos);
        return true;
    }

    /** @param rest settles the reads that have no answer */
    private void end(Consumer<Passenger<S, P>> rest) {
        if (alarm != null) {
            alarm.cancel(false);
        }
        basis.close();
        passengers.values().forEach(alike -> alike.forEach(rest));
        ended.complete(new Leftovers(turnedBack, unread));
    }
}
