package io.tidewater.scan.trip;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.core.Deadline;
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

    private final NodeContext node;
    private final Cluster cluster;
    private final EventExecutor loop;
    private final LongAdder trips;
    private final LongAdder refusals;

    // Owned by the loop.
    private final Map<Long, Departures<Passenger<?, ?>>> departures = new HashMap<>();
    private final Map<Long, Leaders> leaders = new HashMap<>();
    private boolean expiring;
    private boolean departing;

    public Trips(NodeContext node, Cluster cluster) {
        this.node = node;
        this.cluster = cluster;
        this.loop = node.peers().loopOf(Method.Lane.TRIPS);
        this.trips = node.metrics().counter("trips_total", "Trips that this node has sent for short reads");
        this.refusals =
                node.metrics().counter("trip_refusals_total", "Short reads refused because too many waited for a trip");
    }

    /**
     * Reads at a cut with all that was replicated before this call. The result is empty if the read is left to the general
     * path, and fails only with OVERLOADED. Any thread may call, and what follows must be short.
     */
    public <S, P> CompletableFuture<Optional<Fetched>> send(Errand<S, P> errand, Deadline deadline) {
        Passenger<S, P> read = new Passenger<>(errand, deadline, new CompletableFuture<>());
        Object company = errand.company();
        long tableId = errand.open().tableId();
        loop.execute(() -> {
            long nowMillis = Deadline.nowMillis();
            departures
                    .computeIfAbsent(tableId, _ -> new Departures<>(this::refuse))
                    .add(company, errand.party(), read, nowMillis, nowMillis + deadline.remainingMillis() / 2);
            depart(tableId);
        });
        return read.answer();
    }

    private void refuse(Passenger<?, ?> read) {
        refusals.increment();
        read.refuse();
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
            start(departure.reads().getFirst(), departure.reads()).thenRun(() -> {
                line.ended(departure);
                depart(tableId);
            });
        }
        departing = false;
        if (line.isIdle()) {
            departures.remove(tableId);
        } else if (line.waitingCount() > 0) {
            expireSoon();
        }
    }

    private Departures.Limits limits() {
        int nodes = Math.max(cluster.state().members().size(), SMALL_CLUSTER_NODES);
        int ofCompany = Math.clamp(node.cores() / 2, 2, 16);
        return new Departures.Limits(
                Math.max(1, ofCompany * SMALL_CLUSTER_NODES / nodes),
                Math.max(COMPANIES_AT_ONCE, COMPANIES_AT_ONCE * ofCompany * SMALL_CLUSTER_NODES / nodes));
    }

    @SuppressWarnings("unchecked") // A company has one route.
    private <S, P> CompletableFuture<Void> start(Passenger<S, P> first, List<Passenger<?, ?>> reads) {
        Route.Basis<P> basis = null;
        try {
            TablePlacement table =
                    cluster.state().tables().get(first.errand().open().tableId());
            basis = table == null ? null : first.errand().route().basisFor(first.errand());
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
        return CompletableFuture.completedFuture(null);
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
