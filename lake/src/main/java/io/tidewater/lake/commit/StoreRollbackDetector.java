package io.tidewater.lake.commit;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.lake.catalog.CommitHighWaterMark;
import io.tidewater.lake.catalog.KnownVersion;
import io.tidewater.lake.catalog.NodeCatalog;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.commit.TableWriter.Seen;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.StorePoll;
import io.tidewater.spi.node.Codecs;
import io.tidewater.spi.node.GroupMethod;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.task.Threads;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Tells a table's writer the newest commit that any node has seen. If the store shows an older one it has been rolled
 * back, as to an old copy of the bucket, and a commit on top of that would lose rows. The writer's own node may be new,
 * or have been down, so it asks each run of each member once. One thread uses it.
 */
public final class StoreRollbackDetector implements TableWriter.RollbackDetector {
    private static final long TIMEOUT_MILLIS = 2_000;

    /** Longer than the controller puts up with a silent node by default, so it only ends the wait for one that cannot be reached from here. */
    private static final long VOUCHED_MILLIS = 10_000;

    private static final long RETRY_MILLIS = 50;
    private static final long DOUBT_POLL_MILLIS = 10;

    record Question(long tableId, long incarnation) {}

    private static final GroupMethod<Question, Empty, Seen> SEEN = new GroupMethod<>(
            307,
            "lake.seen",
            Method.Lane.CONTROL,
            Codec.of(Question.class),
            Codecs.NOTHING,
            Codec.of(Seen.class),
            false);

    private record Asked(long runId, CompletableFuture<?> answer, Deadline vouchedUntil) {
        boolean isAwaited() {
            return answer.state() != Future.State.SUCCESS && !vouchedUntil.hasPassed();
        }
    }

    private final Question question;
    private final NodeContext node;
    private final Cluster cluster;
    private final CommitHighWaterMark own;
    private final AtomicReference<Seen> most = new AtomicReference<>(Seen.NOTHING);
    private final Map<String, Asked> asked = new HashMap<>();

    public StoreRollbackDetector(long tableId, long incarnation, NodeContext node, Cluster cluster) {
        this.question = new Question(tableId, incarnation);
        this.node = node;
        this.cluster = cluster;
        this.own = new CommitHighWaterMark(node.directory(), tableId, incarnation);
    }

    /** What this run sees is in its catalog, so the disk is read only now, and one that hangs later delays no answer. */
    public static void serve(NodeContext node, NodeCatalog catalog, Threads threads) {
        Map<Long, CommitHighWaterMark.Saved> earlier = CommitHighWaterMark.allIn(node.directory());
        node.peers().fanout().serve(SEEN, (question, _, _) -> threads.supply(() -> seen(question, earlier, catalog)));
    }

    private static Seen seen(Question question, Map<Long, CommitHighWaterMark.Saved> earlier, NodeCatalog catalog) {
        KnownVersion known = catalog.newest(question.tableId());
        Seen saved = new Seen(
                earlier.getOrDefault(question.tableId(), CommitHighWaterMark.Saved.NONE)
                        .countIn(question.incarnation()),
                0);
        return known != null && catalog.incarnation().number() == question.incarnation()
                ? saved.max(new Seen(CommitHighWaterMark.countIn(known.root()), known.version()))
                : saved;
    }

    @Override
    public Seen highestSeenCommit(Deadline deadline) {
        while (cluster.doubtsStore()) {
            TableStore.requireTime(question.tableId(), deadline);
            Threads.backOff(DOUBT_POLL_MILLIS);
        }
        while (askUnheard(deadline) && cluster.hearsController()) {
            TableStore.requireTime(question.tableId(), deadline);
            Threads.backOff(RETRY_MILLIS);
        }
        return new Seen(own.count(), 0).max(Objects.requireNonNull(most.get()));
    }

    @Override
    public Runnable askAbout(String key) {
        return StorePoll.ofUpload(node, cluster, key)::require;
    }

    /** Returns whether a running member that has not answered is still worth waiting for. */
    private boolean askUnheard(Deadline deadline) {
        Map<String, Member> members = cluster.state().members();
        asked.keySet().retainAll(members.keySet());
        Map<String, Empty> unheard = new HashMap<>();
        for (Member member : members.values()) {
            Asked earlier = askedOf(member);
            if (member.state().isRunning()
                    && !member.id().equals(node.nodeId())
                    && (earlier == null || earlier.answer().isCompletedExceptionally())) {
                unheard.put(member.id(), Empty.VALUE);
            }
        }
        if (!unheard.isEmpty()) {
            ask(unheard, members, deadline.atMostMillis(TIMEOUT_MILLIS));
        }
        return members.values().stream()
                .filter(member -> member.state().isRunning())
                .map(this::askedOf)
                .anyMatch(call -> call != null && call.isAwaited());
    }

    /** A run is waited for only the first time, so one that cannot be reached does not slow every commit. */
    private void ask(Map<String, Empty> unheard, Map<String, Member> members, Deadline patience) {
        Deadline vouchedUntil = Deadline.afterMillis(VOUCHED_MILLIS);
        node.peers()
                .fanout()
                .ask(SEEN, question, unheard, Deadline.afterMillis(TIMEOUT_MILLIS))
                .forEach((id, call) -> {
                    Member member = Objects.requireNonNull(members.get(id));
                    Asked earlier = askedOf(member);
                    CompletableFuture<?> answer = call.thenAccept(seen -> most.accumulateAndGet(seen, Seen::max));
                    asked.put(
                            id,
                            new Asked(member.runId(), answer, earlier == null ? vouchedUntil : earlier.vouchedUntil()));
                    try {
                        if (earlier == null) {
                            patience.await(answer.copy());
                        }
                    } catch (TidewaterException _) {
                        // It is asked again.
                    }
                });
    }

    private @Nullable Asked askedOf(Member member) {
        Asked earlier = asked.get(member.id());
        return earlier != null && earlier.runId() == member.runId() ? earlier : null;
    }
}
