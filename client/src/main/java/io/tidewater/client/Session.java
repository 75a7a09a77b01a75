package io.tidewater.client;

import io.netty.handler.ssl.SslContext;
import io.tidewater.core.protocol.TableRoute;
import io.tidewater.core.wire.Hello;
import io.tidewater.core.wire.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** What the tables and producers of one client share: threads, connections, routes and memory. */
final class Session implements AutoCloseable {
    private final List<Network> networks = new ArrayList<>();
    private final List<Links> writers = new ArrayList<>();
    private final List<ReadLoop> readers = new ArrayList<>();
    private final AtomicInteger turn = new AtomicInteger();
    private final NodeHealth health = new NodeHealth();
    private final Map<Long, Router> routers = new ConcurrentHashMap<>();
    private final Set<Producer> producers = ConcurrentHashMap.newKeySet();
    private final UnknownOutcomes unknownOutcomes = new UnknownOutcomes();
    private final StoppedProducers stoppedProducers = new StoppedProducers();
    private final AtomicBoolean closed = new AtomicBoolean();
    private final Nodes nodes;
    private final OnceCalls onceCalls;
    private final MemoryBudget memory;

    Session(
            List<String> addresses,
            Hello hello,
            @Nullable SslContext tls,
            int threads,
            long bufferBytes,
            Duration timeout) {
        for (int thread = 0; thread < threads; thread++) {
            writers.add(new Links(newNetwork("tidewater-write", tls), hello, health));
        }
        nodes = new Nodes(addresses, new Links(newNetwork("tidewater-call", tls), hello, health), health, timeout);
        onceCalls = new OnceCalls(nodes);
        // Reads have their own threads, so that decoding a large result delays no acknowledgment.
        for (int thread = 0; thread < threads; thread++) {
            readers.add(new ReadLoop(nodes, new Links(newNetwork("tidewater-read", tls), hello, health), health));
        }
        memory = new MemoryBudget(bufferBytes);
    }

    Nodes nodes() {
        return nodes;
    }

    OnceCalls onceCalls() {
        return onceCalls;
    }

    MemoryBudget memory() {
        return memory;
    }

    /** The producers whose end no call of {@code close} has seen. */
    Set<Producer> producers() {
        return producers;
    }

    UnknownOutcomes unknownOutcomes() {
        return unknownOutcomes;
    }

    StoppedProducers stoppedProducers() {
        return stoppedProducers;
    }

    Links nextLinks() {
        return writers.get(Math.floorMod(turn.getAndIncrement(), writers.size()));
    }

    ReadLoop anyReader() {
        return readers.get(ThreadLocalRandom.current().nextInt(readers.size()));
    }

    Router routerFor(TableRoute route) {
        Router router = routers.computeIfAbsent(route.tableId(), _ -> new Router(route, nodes, health));
        router.update(route);
        return router;
    }

    @Override
    public void close() {
        if (closed.getAndSet(true)) {
            return;
        }
        producers.forEach(Producer::abandon);
        networks.forEach(Network::close);
        nodes.abandonCalls();
        readers.forEach(ReadLoop::abandon);
    }

    private Network newNetwork(String name, @Nullable SslContext tls) {
        networks.add(new Network(name, 1, tls));
        return networks.getLast();
    }
}
