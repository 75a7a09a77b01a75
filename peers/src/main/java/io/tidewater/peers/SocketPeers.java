package io.tidewater.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Connection;
import io.tidewater.core.wire.Dispatcher;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Hello;
import io.tidewater.core.wire.Method;
import io.tidewater.core.wire.Network;
import io.tidewater.core.wire.PeerBuffers;
import io.tidewater.peers.fanout.MethodCounts;
import io.tidewater.peers.fanout.TreeFanout;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.sql.Access;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** {@link Peers} over the native port, with a connection for each node and lane in use. */
public final class SocketPeers implements Peers, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SocketPeers.class);

    /** A caller on the native port. {@code nodeId} is empty for a client. */
    public record Caller(String nodeId, Access access) {}

    /** A node that refused a connection is tried again after this long. */
    private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private record Line(String nodeId, Method.Lane lane) {}

    private record Dialled(Connection connection, long atNanos) {}

    private final Caller self;
    private final Network network;
    private final Dispatcher<Caller> dispatcher;
    private final PeerBuffers buffers;
    private final TreeFanout fanout;
    private final Direct direct = new Direct();
    private final Detours detours;
    private final Map<String, String> addresses = new ConcurrentHashMap<>();
    private final MethodCounts requests =
            new MethodCounts("peer_requests_total", "Requests and messages from other nodes");
    private final Probes probes = new Probes(this);
    private final Map<Line, Dialled> lines = new ConcurrentHashMap<>();
    private final Map<String, String> lastRefusals = new ConcurrentHashMap<>();
    private final List<Consumer<String>> disconnectListeners = new CopyOnWriteArrayList<>();

    private volatile Hello hello;

    public SocketPeers(
            String nodeId,
            @Nullable String secret,
            Network network,
            Dispatcher<Caller> dispatcher,
            PeerBuffers buffers) {
        this.self = new Caller(nodeId, Access.ALL);
        this.hello = Hello.ofNode(nodeId, secret);
        this.network = network;
        this.dispatcher = dispatcher;
        this.buffers = buffers;
        dispatcher.carryLanesOn(network);
        dispatcher.boundNodesBy(buffers);
        dispatcher.screenNodes((caller, method) -> {
            requests.count(method.name());
            screen(caller, method);
        });
        dispatcher.serve(Probes.PROBE, (_, _) -> CompletableFuture.completedFuture(Empty.VALUE));
        this.detours = new Detours(nodeId, direct);
        detours.serveOn(this);
        this.fanout = new TreeFanout(nodeId, this, network.loops());
    }

    public void publishTo(TreeFanout.Gauges metrics) {
        requests.publishTo(metrics);
        fanout.publishTo(metrics);
    }

    @Override
    public TreeFanout fanout() {
        return fanout;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(String nodeId, Method<Q, R> method, Q request, long timeoutMillis) {
        if (nodeId.equals(self.nodeId())) {
            return Deadline.afterMillis(timeoutMillis).bound(dispatcher.callLocally(method, request, self));
        }
        return method.takesDetours()
                ? detours.call(nodeId, method, request, timeoutMillis)
                : direct.callDirectly(nodeId, method, request, timeoutMillis);
    }

    @Override
    public <Q> void send(String nodeId, Method<Q, ?> method, Q message) {
        if (nodeId.equals(self.nodeId())) {
            dispatcher.callLocally(method, message, self);
            return;
        }
        Connection connection = connection(nodeId, method.lane());
        if (connection != null) {
            connection.send(method, message);
        }
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, BiFunction<Q, String, CompletableFuture<R>> handler) {
        dispatcher.serve(method, (request, caller) -> handler.apply(request, caller.nodeId()));
        if (method.takesDetours()) {
            detours.accept(method, handler);
        }
    }

    @Override
    public EventExecutor loopOf(Method.Lane lane) {
        return network.forLane(lane).loops().next();
    }

    @Override
    public void locate(String nodeId, String address) {
        String previous = addresses.put(nodeId, address);
        if (previous != null && !previous.equals(address)) {
            hangUp(nodeId, _ -> true);
        }
    }

    @Override
    public synchronized void belongTo(long clusterId) {
        if (clusterId != 0) {
            greetWith(hello.inCluster(clusterId));
        }
    }

    @Override
    public synchronized void nameStore(Set<String> storeAddresses) {
        // A greeting is small, and an address can be a long list of stores.
        List<String> digests = storeAddresses.stream()
                .map(address -> UUID.nameUUIDFromBytes(address.getBytes(UTF_8)).toString())
                .sorted()
                .toList();
        greetWith(hello.onStore(digests.isEmpty() ? null : digests));
    }

    private synchronized void greetWith(Hello next) {
        if (!next.equals(hello)) {
            hello = next;
            lines.forEach((line, dialled) -> dialled.connection().greetAgain(hello.to(line.nodeId(), line.lane())));
        }
    }

    @Override
    public void onDisconnect(Consumer<String> listener) {
        disconnectListeners.add(listener);
    }

    @Override
    public long silentMillis(String nodeId) {
        return probes.silentMillis(nodeId);
    }

    @Override
    public long quietMillis(String nodeId, Method.Lane lane) {
        return dispatcher.quietMillis(nodeId, lane);
    }

    @Override
    public void reconnect(String nodeId) {
        hangUp(nodeId, lane -> lane == Method.Lane.LOG || lane == Method.Lane.PING);
        // The node may be only busy. Its calls would then be lost, and the controller would take it for down.
        lines.forEach((line, dialled) -> {
            if (line.nodeId().equals(nodeId) && line.lane() != Method.Lane.CONTROLLER) {
                dialled.connection().checkAlive();
            }
        });
    }

    @Override
    public void close() {
        disconnectListeners.clear();
        List<String> nodes = List.copyOf(addresses.keySet());
        addresses.clear();
        nodes.forEach(nodeId -> hangUp(nodeId, _ -> true));
    }

    /** Addresses are reused, so whoever answers at one may be another node, or one of another cluster or on a copy of the store. */
    private void screen(Hello caller, Method<?, ?> method) {
        if (!self.nodeId().equals(caller.callee())) {
            throw refusal("Node %s answers at the address of node %s".formatted(self.nodeId(), caller.callee()));
        }
        List<String> ownStore = hello.storeNames();
        List<String> theirStore = caller.storeNames();
        if (method.reach() != Method.Reach.ALL
                && ownStore != null
                && theirStore != null
                && Collections.disjoint(ownStore, theirStore)) {
            throw refusal("Nothing proves that nodes %s and %s have the same object store"
                    .formatted(self.nodeId(), caller.nodeId()));
        }
        Long own = hello.clusterId();
        Long theirs = caller.clusterId();
        if (theirs == null || theirs.equals(own) || method.reach() != Method.Reach.CLUSTER) {
            return;
        }
        if (own != null) {
            throw refusal(String.format(
                    Locale.ROOT,
                    "Node %s belongs to cluster %016x, and node %s to %016x",
                    self.nodeId(),
                    own,
                    caller.nodeId(),
                    theirs));
        }
        // The receiver would not learn the sender's cluster.
        if (method.id() == Detours.RELAY.id()) {
            throw refusal("Node %s has joined no cluster yet".formatted(self.nodeId()));
        }
    }

    private static TidewaterException refusal(String message) {
        return Problem.of(ErrorCode.UNAVAILABLE, message)
                .withOutcome(Outcome.NOT_WRITTEN)
                .toException();
    }

    private void hangUp(String nodeId, Predicate<Method.Lane> which) {
        for (Method.Lane lane : Method.Lane.values()) {
            Dialled dialled = which.test(lane) ? lines.remove(new Line(nodeId, lane)) : null;
            if (dialled != null) {
                dialled.connection().close();
            }
        }
    }

    /** A wrong secret or certificate would otherwise look like a node that is down. Redials repeat it, so it is said once. */
    private void logRefusal(String nodeId, @Nullable Problem reason) {
        if (reason != null && !reason.message().equals(lastRefusals.put(nodeId, reason.message()))) {
            LOG.warn("Cannot talk to node {}: {}", nodeId, reason.message());
        }
    }

    private @Nullable Connection connection(String nodeId, Method.Lane lane) {
        Line line = new Line(nodeId, lane);
        Dialled dialled = lines.get(line);
        return dialled != null && dialled.connection().isOpen() ? dialled.connection() : dial(line);
    }

    private synchronized @Nullable Connection dial(Line line) {
        Dialled last = lines.get(line);
        if (last != null && last.connection().isOpen()) {
            return last.connection();
        }
        String address = addresses.get(line.nodeId());
        if (address == null || (last != null && System.nanoTime() - last.atNanos() < REDIAL_NANOS)) {
            return null;
        }
        InetSocketAddress target;
        try {
            target = Network.parseAddress(address);
        } catch (IllegalArgumentException e) {
            // An earlier release may have registered it.
            logRefusal(line.nodeId(), Problem.of(ErrorCode.UNAVAILABLE, String.valueOf(e.getMessage())));
            return null;
        }
        Network threads = network.forLane(line.lane());
        Connection connection = new Connection(threads, target, hello.to(line.nodeId(), line.lane()), buffers);
        Dialled fresh = new Dialled(connection, System.nanoTime());
        lines.put(line, fresh);
        fresh.connection()
                .whenClosed()
                .thenRunAsync(
                        () -> {
                            logRefusal(line.nodeId(), fresh.connection().closeReason());
                            if (fresh.equals(lines.get(line))) {
                                disconnectListeners.forEach(listener -> listener.accept(line.nodeId()));
                            }
                        },
                        threads.loops());
        return fresh.connection();
    }

    private final class Direct implements Detours.Links {
        @Override
        public <Q, R> CompletableFuture<R> callDirectly(
                String nodeId, Method<Q, R> method, Q request, long timeoutMillis) {
            Connection connection = connection(nodeId, method.lane());
            if (connection == null) {
                return CompletableFuture.failedFuture(Problem.of(ErrorCode.UNAVAILABLE, "Cannot reach node " + nodeId)
                        .withOutcome(Outcome.NOT_WRITTEN)
                        .toException());
            }
            return connection.call(method, request, timeoutMillis);
        }

        @Override
        public Collection<String> nodes() {
            return addresses.keySet();
        }

        @Override
        public void checkAlive(String nodeId) {
            // The probe that failed has already put the control lane to this test.
            Dialled bulk = lines.get(new Line(nodeId, Method.Lane.BULK));
            if (bulk != null) {
                bulk.connection().checkAlive();
            }
        }
    }
}
