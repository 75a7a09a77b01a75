package io.tidewater.scan.trip;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.core.Deadline;
import io.tidewater.core.TokenBucket;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.node.NodeContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends this node's short reads on trips. The work is done on one thread, which also has the sockets for it. */
public final class Trips {
    /** A read with less time left could not turn to the general path, and would cut its company's trip short. */
    public static final long LEAST_MILLIS = 1_000;

    private static final Logger LOG = LoggerFactory.getLogger(Trips.class);
    private static final long EXPIRY_MILLIS = 250;

    /** Every trip keeps every leader busy, so beyond this many nodes the coordinators share the places that these would have. */
    private static final int SMALL_CLUSTER_NODES = 24;

    private static final int COMPANIES_AT_ONCE = 4;

    /** The reads that wait for one table's trips may take this part of the node's memory. */
    private static final int MEMORY_DIVISOR = 128;

    /** At up to this many a second, the general path could carry a node's short reads on about a quarter of its CPU. */
    private static final int DETOURS_PER_CORE_SECOND = 100;

    /** A busy node leaves this many reads a second to the general path for want of a file. The rest fetch it on a trip. */
    private static final int MISSES_PER_CORE_SECOND = 20;

    private final NodeContext node;
    private final Cluster cluster;
    private final EventExecutor loop;
    private final LongAdder trips;
    private final LongAdder retries;

    // Owned by the loop.
    private final Map<Long, Departures<Passenger<?, ?>>> departures = new HashMap<>();
    private final Map<Long, Leaders> leaders = new HashMap<>();
    private final TokenBucket detours;
    private final TokenBucket misses;
    private boolean expiring;
    private boolean departing;

    public Trips(NodeContext node, Cluster cluster) {
        this.node = node;
        this.cluster = cluster;
        this.loop = node.peers().loopOf(Method.Lane.TRIPS);
        this.trips = node.metrics().counter("trips_total", "Trips that this node has sent for short reads");
        this.retries = node.metrics()
                .counter(
                        "trip_retries_total",
                        "Short reads that a late node or a missing file made wait for another trip");
        int missRate = MISSES_PER_CORE_SECOND * node.cores();
        this.misses = new TokenBucket(missRate, missRate, System.nanoTime());
        int perSecond = DETOURS_PER_CORE_SECOND * node.cores();
        this.detours = new TokenBucket(2.0 * perSecond, perSecond, System.nanoTime());
    }

    /**
     * Reads at a cut with all that was replicated before this call. The result is empty if the read is left to the general
     * path, and fails only with OVERLOADED. Any thread may call, and what follows must be short.
     */
    public <S, P> CompletableFuture<Optional<Fetched>> send(Errand<S, P> errand, Deadline deadline) {
        CompletableFuture<Optional<Fetched>> answer = new CompletableFuture<>();
        Object company = errand.company();
        long tableId = errand.open().tableId();
        loop.execute(() -> {
            departures
                    .computeIfAbsent(tableId, _ -> new Departures<>(node.memoryBytes() / MEMORY_DIVISOR))
                    .add(company, new Passenger<>(errand, deadline, mayDetour(), answer), limits());
            depart(tableId);
        });
        return answer;
    }

    /** Every read takes a token, so half of them are left only while the rate is low. A share of a flood would help nobody. */
    private boolean mayDetour() {
        return detours.tryTake(System.nanoTime()) && detours.tokens() >= DETOURS_PER_CORE_SECOND * node.cores();
    }

    private void depart(long tableId) {
        Departures<Passenger<?, ?>> line = departures.get(tableId);
        if (line == null || departing) {
            return;
        }
        departing = true;
        Departures.Limits limits = limits();
        for (Departures.Departure<Passenger<?, ?>> next; (next = line.next(limits, Deadline.nowMillis())) != null; ) {
            Departures.Departure<Passenger<?, ?>> departure = next;
            start(departure.reads().getFirst(), departure.reads()).thenAccept(leftovers -> {
                settle(line, departure, leftovers);
                depart(tableId);
                if (!leftovers.turnedBack().isEmpty()) {
                    loop.schedule(() -> depart(tableId), Departures.SCOUT_GAP_MILLIS, TimeUnit.MILLISECONDS);
                }
            });
        }
        departing = false;
        if (line.isIdle()) {
            departures.remove(tableId);
        } else {
            expireSoon();
        }
    }

    private void settle(
            Departures<Passenger<?, ?>> line, Departures.Departure<Passenger<?, ?>> trip, Trip.Leftovers leftovers) {
        for (Passenger<?, ?> read : leftovers.unread()) {
            if (read.mayDetour || misses.tryTake(System.nanoTime())) {
                read.decline();
            } else {
                retries.increment();
                read.needsFetching = true;
                line.putBack(trip, read);
            }
        }
        retries.add(leftovers.turnedBack().size());
        line.ended(trip, leftovers.turnedBack(), Deadline.nowMillis());
    }

    private Departures.Limits limits() {
        int nodes = Math.max(cluster.state().members().size(), SMALL_CLUSTER_NODES);
        int ofCompany = Math.clamp(node.cores() / 2, 2, 16);
        return new Departures.Limits(
                Math.max(1, ofCompany * SMALL_CLUSTER_NODES / nodes),
                Math.max(COMPANIES_AT_ONCE, COMPANIES_AT_ONCE * ofCompany * SMALL_CLUSTER_NODES / nodes));
    }

    @SuppressWarnings("unchecked") // A company has one route.
    private <S, P> CompletableFuture<Trip.Leftovers> start(Passenger<S, P> first, List<Passenger<?, ?>> reads) {
        Route.Basis<P> basis = null;
        try {
            TablePlacement table =
                    cluster.state().tables().get(first.errand.open().tableId());
            basis = table == null ? null : first.errand.route().basisFor(first.errand);
            if (table != null && basis != null) {
                trips.increment();
                return new Trip<>(node, loop, leadersOf(table), basis, (List<Passenger<S, P>>) (List<?>) reads).start();
            }
        } catch (RuntimeException e) {
            LOG.warn("A trip could not start, so its reads take the general path", e);
            if (basis != null) {
                basis.close();
            }
        }
        reads.forEach(Passenger::decline);
        return CompletableFuture.completedFuture(Trip.Leftovers.NONE);
    }

    @SuppressWarnings("ReferenceEquality") // Unchanged placements are shared between states.
    private Leaders leadersOf(TablePlacement table) {
        Leaders known = leaders.get(table.definition().id());
        if (known == null || known.placement() != table) {
            leaders.keySet().retainAll(cluster.state().tables().keySet());
            known = Leaders.of(table);
            leaders.put(table.definition().id(), known);
        }
        return known;
    }

    private void expireSoon() {
        if (!expiring) {
            expiring = true;
            loop.schedule(this::expire, EXPIRY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void expire() {
        expiring = false;
        for (long tableId : List.copyOf(departures.keySet())) {
            Objects.requireNonNull(departures.get(tableId)).expire(Deadline.nowMillis());
            depart(tableId);
        }
    }
}
