package io.tidewater.lake.catalog;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Method;
import io.tidewater.lake.format.CommitId;
import io.tidewater.lake.format.Root;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.SpareNodes;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.task.FailureTracker;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this node up with one table's versions. Nodes form a tree with the committer at its root, and each holds a long
 * poll on its parent. The store is read only when the committer cannot be heard.
 */
public final class VersionTracker implements AutoCloseable {
    private static final String HISTORY_FOLDER = "history";
    private static final int FAN_OUT = 16;
    private static final long HOLD_MILLIS = 5_000;
    private static final long SLACK_MILLIS = 2_000;

    /** A spare node asks this seldom, until it reads the table. Its parent can still build on a version of this age. */
    private static final long REST_MILLIS = 4_000;

    private static final long ALERT_MILLIS = 15_000;

    record Watch(long tableId, long incarnation, @Nullable CommitId known, boolean goneBack) {
        long knownVersion() {
            return known == null ? 0 : known.version();
        }
    }

    record Answer(@Nullable VersionDelta news, boolean goneBack) {}

    private static final Method<Watch, Answer> WATCH = Method.of(
                    302, "lake.watch", Method.Lane.BULK, Watch.class, Answer.class)
            .withDetours();

    /**
     * Whom to ask.
     *
     * @param isSpare whether this node of a large cluster has no duty for the table, and no child
     * @param changed completes when the parent or the committer is out of date
     */
    record Sources(
            String parent, String committer, List<String> others, boolean isSpare, CompletableFuture<Void> changed) {}

    private final long tableId;
    private final NodeContext node;
    private final NodeCatalog catalog;
    private final SavedVersion saved;
    private final CommitHighWaterMark seen;
    private final VersionFile<VersionHistory> history;
    private final Task task;

    private volatile Sources sources;
    private volatile boolean recalled;
    private long leastToSave;

    // Owned by the task.
    private @Nullable CompletableFuture<Void> nextPin;
    private Deadline alertUntil = Deadline.afterMillis(0);

    public VersionTracker(long tableId, NodeContext node, NodeCatalog catalog, ClusterState state, Threads threads) {
        this.tableId = tableId;
        this.node = node;
        this.catalog = catalog;
        this.saved = new SavedVersion(node.directory(), tableId, state.incarnation());
        this.seen = new CommitHighWaterMark(node.directory(), tableId, state.incarnation());
        this.history = new VersionFile<>(
                node.directory().resolve(HISTORY_FOLDER).resolve(Long.toString(tableId)), VersionHistory.class);
        this.sources = sources(state, tableId, node.nodeId());
        this.task = node.background().task("Following the catalog", tableId, threads, this::step);
        task.wake();
    }

    public static void serve(Peers peers, NodeCatalog catalog) {
        peers.serve(WATCH, (watch, _) -> answer(watch, catalog));
    }

    private static CompletableFuture<Answer> answer(Watch watch, NodeCatalog catalog) {
        // A child can be ahead if it heard a deposed committer's last commit, which nobody would announce again.
        catalog.catchUp(watch.tableId(), watch.knownVersion());
        return catalog.whenNews(watch.tableId(), watch.knownVersion(), watch.goneBack(), HOLD_MILLIS)
                .thenApply(_ -> {
                    KnownVersion known = catalog.newest(watch.tableId());
                    if (watch.incarnation() != catalog.incarnation().number()) {
                        throw new TidewaterException(
                                ErrorCode.UNAVAILABLE, "This node is not of incarnation " + watch.incarnation());
                    }
                    return new Answer(
                            known != null && known.version() > watch.knownVersion()
                                    ? known.deltaSince(watch.known())
                                    : null,
                            catalog.hasGoneBack(watch.tableId()));
                });
    }

    /** This node has committed a version, which no poll will bring. */
    public void onCommit() {
        task.wake();
    }

    public void update(ClusterState state) {
        Sources old = sources;
        Sources next = sources(state, tableId, node.nodeId());
        boolean same = old.parent().equals(next.parent()) && old.committer().equals(next.committer());
        sources =
                same ? new Sources(old.parent(), old.committer(), next.others(), next.isSpare(), old.changed()) : next;
        if (!same) {
            old.changed().complete(null);
        }
        if (!same || (old.isSpare() && !old.equals(sources))) {
            task.wake();
        }
    }

    static Sources sources(ClusterState state, long tableId, String self) {
        String committer = state.table(tableId).committer();
        List<String> others = state.members().values().stream()
                .filter(member ->
                        member.state() == Member.State.UP && !member.id().equals(committer))
                .map(Member::id)
                .sorted()
                .toList();
        int place = others.indexOf(self);
        int parent = place / FAN_OUT - 1;
        boolean isSpare = place >= 0
                && (place + 1) * FAN_OUT >= others.size()
                && SpareNodes.isSpare(self, state.table(tableId), state);
        return new Sources(
                parent < 0 ? committer : others.get(parent), committer, others, isSpare, new CompletableFuture<>());
    }

    private long step() {
        if (!recalled) {
            history.read(node.bytesFor(MemoryShare.SAVED_VERSION))
                    .ifPresent(earlier -> catalog.recall(tableId, earlier));
            recalled = true;
        }
        Sources from = sources;
        KnownVersion known = catalog.newest(tableId);
        boolean storeDown = catalog.store().objects().isKnownDown();
        if (known != null) {
            save(known, storeDown);
        } else if (storeDown) {
            saved.loadInto(catalog, node.bytesFor(MemoryShare.SAVED_VERSION));
        }
        boolean knowsOne = catalog.newest(tableId) != null;
        boolean isCommitter = from.committer().equals(node.nodeId());
        if ((!knowsOne || isCommitter) && storeDown && !from.others().isEmpty()) {
            // After a restart during an outage, any node's version is better than none, or than the one that was saved.
            ask(
                    from.others()
                            .get(ThreadLocalRandom.current()
                                    .nextInt(from.others().size())),
                    from,
                    knowsOne ? HOLD_MILLIS + SLACK_MILLIS : SLACK_MILLIS);
            return 100;
        }
        if (isCommitter) {
            return knowsOne || catalog.refresh(tableId, Deadline.afterMillis(SLACK_MILLIS)) ? HOLD_MILLIS : 50;
        }
        // A first version comes from the committer, since garbage collection may not have heard of this run yet.
        boolean viaParent = knowsOne && !from.parent().equals(from.committer());
        if ((viaParent && ask(from.parent(), from, HOLD_MILLIS + SLACK_MILLIS))
                || ask(from.committer(), from, HOLD_MILLIS + SLACK_MILLIS)) {
            return !from.isSpare() || isBeingRead() ? 0 : REST_MILLIS;
        }
        catalog.refresh(tableId, Deadline.afterMillis(SLACK_MILLIS));
        return 500;
    }

    /** Blocks, and returns whether this node now knows the other's newest version. A poll that names none is answered at once. */
    public boolean learnFrom(String nodeId, Deadline deadline) {
        Sources fixed = new Sources(nodeId, nodeId, List.of(), false, new CompletableFuture<>());
        return (nodeId.equals(node.nodeId())
                        || ask(
                                nodeId,
                                fixed,
                                null,
                                deadline.atMostMillis(SLACK_MILLIS).remainingMillis()))
                && catalog.newest(tableId) != null;
    }

    private boolean isBeingRead() {
        if (nextPin == null || nextPin.isDone()) {
            alertUntil = Deadline.afterMillis(nextPin == null ? 0 : ALERT_MILLIS);
            nextPin = catalog.whenPinned(tableId);
            nextPin.thenRun(task::wake);
        }
        return !alertUntil.hasPassed();
    }

    /** Returns whether the node answered, or need no longer be asked. */
    private boolean ask(String nodeId, Sources from, long timeoutMillis) {
        return ask(nodeId, from, catalog.newest(tableId), timeoutMillis);
    }

    private boolean ask(String nodeId, Sources from, @Nullable KnownVersion known, long timeoutMillis) {
        CompletableFuture<Answer> call = node.peers()
                .call(
                        nodeId,
                        WATCH,
                        new Watch(
                                tableId,
                                catalog.incarnation().number(),
                                known == null ? null : known.root().snapshot().commit(),
                                catalog.hasGoneBack(tableId)),
                        timeoutMillis);
        try {
            Object first = Deadline.afterMillis(2 * timeoutMillis).await(CompletableFuture.anyOf(call, from.changed()));
            if (!(first instanceof Answer(VersionDelta delta, boolean goneBack))) {
                return true;
            }
            if (!sources.committer().equals(node.nodeId())) {
                catalog.setGoneBack(tableId, goneBack);
            }
            if (delta != null) {
                Root base = known == null || delta.baseVersion() == 0 ? null : known.root();
                catalog.adopt(delta.appliedTo(base), delta.entries(base, known == null ? _ -> null : known::inMemory));
            }
            return true;
        } catch (TidewaterException e) {
            FailureTracker.report("Asking node %s for news".formatted(nodeId), e);
            return false;
        }
    }

    /** Older versions let a query of recent time do without files, so they must outlive a restart too. */
    private synchronized void save(KnownVersion known, boolean now) {
        seen.note(known.root());
        saved.setSpare(sources.isSpare());
        if (known.version() >= leastToSave && saved.save(known, now) && recalled) {
            history.write(catalog.history(tableId));
        }
    }

    /**
     * Replaces this node's copies of versions from before an ERASE was removed, whose bounds may be erased values.
     *
     * @return false if it does not know a later version yet
     */
    public synchronized boolean scrub(int erasure) throws IOException {
        KnownVersion known = catalog.newest(tableId);
        Predicate<Root> isEarlier = root -> root.table().erasures().removed() < erasure;
        if (!recalled || known == null || isEarlier.test(known.root())) {
            return false;
        }
        leastToSave = known.version();
        catalog.forgetRemembered(tableId, isEarlier);
        // A failure to write is only reported, and would leave the old copies.
        deleteCopies(node.directory(), tableId);
        saved.markLost();
        save(known, true);
        return true;
    }

    /** Deletes a node's copies of a table's versions, also those that a crash has left half written. */
    public static void deleteCopies(Path nodeDirectory, long tableId) throws IOException {
        for (String folder : List.of(SavedVersion.FOLDER, HISTORY_FOLDER)) {
            for (String suffix : List.of("", VersionFile.UNFINISHED)) {
                Files.deleteIfExists(nodeDirectory.resolve(folder).resolve(tableId + suffix));
            }
        }
    }

    /** The table has been dropped. */
    public synchronized void forget() {
        saved.delete();
        seen.delete();
        history.delete();
    }

    @Override
    public void close() {
        task.close();
        KnownVersion known = catalog.newest(tableId);
        if (known != null) {
            save(known, true);
        }
        sources.changed().complete(null);
    }
}
