package io.tidewater.control;

import io.tidewater.control.state.ControlState;
import io.tidewater.control.store.RecordCheck;
import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.StorePoll;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.task.FailureTracker;
import io.tidewater.spi.task.Task;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a running node's object store is no longer its cluster's, as when a gateway is pointed at another bucket
 * or at a copy. The node checks only while some of its work keeps failing, and asks other nodes only while it cannot
 * reach the store, so a healthy cluster pays nothing. Any thread may call.
 */
final class StoreIdentityMonitor implements AutoCloseable {
    private static final long LOOK_MILLIS = 5_000;

    /** It fails unless the node now reads its cluster's record. */
    private static final Method<Empty, Empty> CONFIRM =
            Method.of(121, "confirm the store", Method.Lane.CONTROL, Empty.class, Empty.class);

    private static final Method<Version, StorePoll.Reply> RECORD =
            Method.of(126, "look for a record", Method.Lane.CONTROL, Version.class, StorePoll.Reply.class);

    /** How many other nodes are asked whether the store is down for them too. */
    private static final int ASKED_NODES = 3;

    /** One is not enough: at the end of an outage, another node can reach the store a moment before this one. */
    private static final int LOOKS_TO_BE_CUT_OFF = 2;

    record Version(long number) {}

    private final NodeContext context;
    private final ObjectStore store;
    private final Cluster cluster;
    private final RecordCheck record;
    private final Task looking;
    private volatile Supplier<ControlState> votersState = () -> ControlState.EMPTY;

    /** The key of a probe that may still be in the store. Owned by the task. */
    private @Nullable String probe;

    /** In how many looks in a row another node has read the record while the store was down for this one. The task writes it. */
    private volatile int looksAlone;

    StoreIdentityMonitor(NodeContext context, ObjectStore store, Cluster cluster, RecordCheck record) {
        this.context = context;
        this.store = store;
        this.cluster = cluster;
        this.record = record;
        context.peers().serve(CONFIRM, (_, _) -> confirm().thenApply(_ -> Empty.VALUE));
        context.peers().serve(RECORD, (version, _) -> StorePoll.reply(store, () -> sight(version)));
        StorePoll.serveUploads(context.peers(), store, cluster);
        looking = context.background()
                .repeat("Looking for the cluster record", Thread::startVirtualThread, LOOK_MILLIS, this::look);
    }

    /** Until this node has heard a state, the record is compared with what its voter has applied. */
    void fallBackOn(Supplier<ControlState> applied) {
        votersState = applied;
    }

    boolean isLost() {
        return record.wasNotOwn() || record.isCopy();
    }

    /** Whether the store is down for this node while others reach it. That they have not complained says nothing: they may be idle. From feature level 7 on, the controller compares the nodes' trials instead. */
    boolean isCutOff() {
        return looksAlone == LOOKS_TO_BE_CUT_OFF;
    }

    /** Blocks, and fails if the other nodes find another version of the record than this. */
    void requireShared(long version) {
        StorePoll.start(context, cluster, RECORD, new Version(version)).require();
    }

    private StorePoll.Sight sight(Version version) {
        Deadline deadline = StorePoll.lookDeadline();
        if (record.version(deadline) == version.number()) {
            return StorePoll.Sight.SEEN;
        }
        deadline.await(cluster.confirmStore(deadline));
        return StorePoll.Sight.UNSEEN;
    }

    /** Blocks, and asks another node. */
    boolean isReachedBy(String nodeId) {
        return succeeds(context.peers().call(nodeId, CONFIRM, Empty.VALUE, LOOK_MILLIS));
    }

    private boolean isReachedByOthers() {
        List<String> others = cluster.state().members().values().stream()
                .filter(member -> member.state().isRunning() && !member.id().equals(context.nodeId()))
                .map(Member::id)
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(others);
        List<CompletableFuture<Empty>> calls = others.stream()
                .limit(ASKED_NODES)
                .map(nodeId -> context.peers().call(nodeId, CONFIRM, Empty.VALUE, LOOK_MILLIS))
                .toList();
        return calls.stream().anyMatch(StoreIdentityMonitor::succeeds);
    }

    private void look() {
        looksAlone = cluster.featureLevel() < 7 && store.isKnownDown() && isReachedByOthers()
                ? Math.min(looksAlone + 1, LOOKS_TO_BE_CUT_OFF)
                : 0;
        boolean isSuspect = isLost() || !context.background().failing().isEmpty();
        if (isSuspect && cluster.state().incarnation() != 0 && !store.isKnownDown()) {
            boolean hasRecord = succeeds(confirm()) || (record.isCopy() && !record.wasNotOwn());
            if (hasRecord) {
                compareWithOthers();
            }
        }
    }

    /**
     * A copy of the store has the record too, but other nodes do not see what is written to it. A tie among them, or no
     * answer, leaves the verdict as it was.
     */
    private void compareWithOthers() {
        try {
            // A store that refuses deletions must not fill up with probes, unless this node is waiting to be cleared.
            if (!discardProbe() && !record.isCopy()) {
                return;
            }
            String key = String.format(
                    Locale.ROOT,
                    "cluster/probes/%016x",
                    ThreadLocalRandom.current().nextLong());
            probe = key;
            store.put(key, new byte[1], Deadline.afterMillis(LOOK_MILLIS));
            StorePoll poll = StorePoll.ofUpload(context, cluster, key);
            int margin = poll.margin();
            if (margin < 0 || (margin > 0 && poll.isSeconded())) {
                record.setCopy(margin < 0);
            }
            discardProbe();
        } catch (TidewaterException e) {
            FailureTracker.report("Comparing this node's store with the others'", e);
        }
    }

    private boolean discardProbe() {
        try {
            if (probe != null) {
                store.delete(List.of(probe), Deadline.afterMillis(LOOK_MILLIS));
                probe = null;
            }
            return true;
        } catch (TidewaterException _) {
            return false;
        }
    }

    private CompletableFuture<Void> confirm() {
        Deadline deadline = Deadline.afterMillis(LOOK_MILLIS);
        return cluster.state().incarnation() != 0
                ? cluster.confirmStore(deadline)
                : CompletableFuture.runAsync(
                        () -> record.requireOwn(votersState.get(), deadline), Thread::startVirtualThread);
    }

    private static boolean succeeds(CompletableFuture<?> call) {
        return Deadline.awaitWithoutLimit(call.handle((_, failure) -> failure == null));
    }

    @Override
    public void close() {
        looking.close();
    }
}
