package io.tidewater.reads.mirror;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.reads.mirror.LoadProtocol.Plan;
import io.tidewater.reads.mirror.LoadProtocol.Receipt;
import io.tidewater.spi.node.Peers;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Runs this node's parts in the scans that load mirrors, and carries their rows. */
final class LoadRunner {
    /** One call that fails ends the scan for all shards, and it is then made again. So a busy owner is waited for. */
    private static final long CALL_MILLIS = 40_000;

    private static final long PROBE_MILLIS = 2_000;
    private static final long RETRY_MILLIS = 100;

    /** A chunk can come before its plan does, and waits so long for it. */
    private static final long PLAN_MILLIS = 10_000;

    private record Address(long planId, int shard) {}

    private final MirrorDependencies sources;
    private final Peers peers;
    private final EventExecutor loop;
    private final Executor loaders;
    private final Map<Address, LoadExchange> running = new ConcurrentHashMap<>();

    LoadRunner(MirrorDependencies sources, EventExecutor loop, Executor loaders) {
        this.sources = sources;
        this.loop = loop;
        this.loaders = loaders;
        peers = sources.node().peers();
        peers.serve(LoadProtocol.DELIVER, (chunk, _) -> {
            CompletableFuture<Receipt> receipt = new CompletableFuture<>();
            // Not on the loaders' threads, which may all be waiting for other nodes' receipts.
            loop.execute(() -> receive(chunk, receipt, PLAN_MILLIS));
            return receipt;
        });
    }

    /** Takes other owners' rows from now on, and begins its own share of the scan on a signal. */
    LoadExchange join(Plan plan, EncodedSubject encodedSubject, long maxReadBytes, CompletableFuture<?> signal) {
        Address address = new Address(plan.id(), encodedSubject.subject.shard());
        LoadExchange exchange = new LoadExchange(
                plan,
                encodedSubject.layout,
                (node, chunk) -> peers.call(node, LoadProtocol.DELIVER, chunk, CALL_MILLIS));
        running.put(address, exchange);
        Future<?> probes =
                loop.scheduleWithFixedDelay(exchange::probe, PROBE_MILLIS, PROBE_MILLIS, TimeUnit.MILLISECONDS);
        exchange.loaded.whenComplete((_, _) -> probes.cancel(false));
        CompletableFuture<?> scanned = signal.whenCompleteAsync(
                (_, _) -> exchange.scatter(out -> MirrorLoader.of(sources, encodedSubject.subject, plan, maxReadBytes)
                        .scan(out)),
                loaders);
        CompletableFuture.allOf(scanned, exchange.loaded).whenComplete((_, _) -> running.remove(address));
        return exchange;
    }

    private void receive(LoadProtocol.RowChunk chunk, CompletableFuture<Receipt> receipt, long patienceMillis) {
        LoadExchange exchange = running.get(new Address(chunk.planId(), chunk.toShard()));
        if (exchange == null && patienceMillis > 0) {
            loop.schedule(
                    () -> receive(chunk, receipt, patienceMillis - RETRY_MILLIS), RETRY_MILLIS, TimeUnit.MILLISECONDS);
        } else {
            receipt.complete(exchange == null ? Receipt.UNKNOWN : exchange.receive(chunk));
        }
    }
}
