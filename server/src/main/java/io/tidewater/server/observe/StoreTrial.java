package io.tidewater.server.observe;

import io.tidewater.core.Deadline;
import io.tidewater.core.Since;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.objects.ObjectStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Times a write and a read of a small object. Requests cost money, so it does that only when one of this node's requests has failed or
 * stalled, or when a peer whose own trial is late needs a figure to be compared with.
 */
final class StoreTrial {
    static final long PERIOD_MILLIS = 1_000;

    private static final Logger LOG = LoggerFactory.getLogger(StoreTrial.class);

    @Since(7)
    private static final Method<Empty, Empty> TRY =
            Method.of(731, "try the store", Method.Lane.CONTROL, Empty.class, Empty.class);

    /** More than a packet holds. */
    private static final int OBJECT_BYTES = 2_048;

    private static final long TIMEOUT_MILLIS = 20_000;
    /** From this time on the peers are asked, and the next trial follows at once. */
    private static final long DOUBTFUL_MILLIS = 1_500;

    private static final long REST_MILLIS = 4_000;
    private static final long FORGOTTEN_MILLIS = 10_000;
    private static final int ASKED_PEERS = 2;

    private final Trial trial = new Trial();
    private final AtomicBoolean asked = new AtomicBoolean();
    private final NodeContext node;
    private final Cluster cluster;
    private final ObjectStore store;
    private final String key = String.format(
            Locale.ROOT, "cluster/probes/%016x", ThreadLocalRandom.current().nextLong());

    // Owned by the caller of step.
    private CompletableFuture<Void> attempt = CompletableFuture.completedFuture(null);
    private long seenSetbacks;
    private volatile long endedAtMillis = Deadline.nowMillis() - FORGOTTEN_MILLIS;

    StoreTrial(NodeContext node, Cluster cluster, ObjectStore store) {
        this.node = node;
        this.cluster = cluster;
        this.store = store;
        node.peers().serve(TRY, (_, _) -> {
            asked.set(true);
            return CompletableFuture.completedFuture(Empty.VALUE);
        });
    }

    int millis() {
        return trial.millis(Deadline.nowMillis());
    }

    /** To be called every {@link #PERIOD_MILLIS}. It does not block. */
    void step() {
        long nowMillis = Deadline.nowMillis();
        boolean isDoubtful = trial.millis(nowMillis) >= DOUBTFUL_MILLIS;
        if (isDoubtful) {
            askPeers();
        }
        boolean hasFailed = trial.pendingMillis(nowMillis) > 0;
        if (!attempt.isDone() || (!isDoubtful && !hasFailed && nowMillis - endedAtMillis < REST_MILLIS)) {
            return;
        }
        long setbacks = store.setbacks();
        if (asked.getAndSet(false) || setbacks != seenSetbacks || isDoubtful || hasFailed) {
            seenSetbacks = setbacks;
            trial.begin(nowMillis);
            attempt = CompletableFuture.runAsync(this::writeAndRead, Thread::startVirtualThread);
        } else if (nowMillis - endedAtMillis >= FORGOTTEN_MILLIS) {
            trial.forget();
        }
    }

    private void askPeers() {
        List<Member> others = new ArrayList<>(cluster.state().members().values());
        others.removeIf(member -> !member.state().isRunning() || member.id().equals(node.nodeId()));
        Collections.shuffle(others);
        others.stream()
                .limit(ASKED_PEERS)
                .forEach(member -> node.peers().call(member.id(), TRY, Empty.VALUE, PERIOD_MILLIS));
    }

    private void writeAndRead() {
        try {
            Deadline deadline = Deadline.afterMillis(TIMEOUT_MILLIS);
            store.put(key, new byte[OBJECT_BYTES], deadline);
            store.get(key, deadline);
            trial.succeed(Deadline.nowMillis());
            store.delete(List.of(key), Deadline.afterMillis(REST_MILLIS));
        } catch (TidewaterException e) {
            LOG.debug("The trial of the store failed", e);
        } finally {
            endedAtMillis = Deadline.nowMillis();
        }
    }
}
