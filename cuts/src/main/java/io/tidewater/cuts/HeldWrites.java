package io.tidewater.cuts;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.Since;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.stage.HeldKeys;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.task.Task;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** On a leader, refuses the batches that the {@linkplain Erasures#holds holds} in their table's definition keep out. Any thread may call. */
final class HeldWrites implements WriteGate {
    /**
     * @param revision the one that brings the hold into the definition
     * @param keys null once no row need wait
     * @param confirms whether to answer only once the log has every write that was let in without the hold
     */
    record Notice(
            long tableId,
            long revision,
            Erasures.Hold hold,
            @Nullable HeldKeys keys,
            boolean confirms) {}

    @Since(6)
    static final Method<Notice, Empty> TELL = Method.of(862, "erase.hold", Method.Lane.BULK, Notice.class, Empty.class)
            .withDetours();

    /** @param hasKeys whether only the hold's end is news */
    record Question(Erasures.Hold hold, boolean hasKeys) {}

    record Answer(@Nullable Notice news) {}

    @Since(6)
    static final Method<Question, Answer> ASK = Method.of(
                    863, "erase.ask-hold", Method.Lane.BULK, Question.class, Answer.class)
            .withDetours();

    static final long CONFIRM_MILLIS = 2_000;

    private static final long RETRY_MILLIS = 100;
    private static final long MAX_KEY_BYTES = 8 << 20;

    private static final long ASK_MILLIS = 1_000;

    private final NodeContext node;
    private final Cluster cluster;
    private final Map<Erasures.Hold, Notice> notices = new ConcurrentHashMap<>();

    private final SavedHolds saved;

    private final Set<Write> underWay = ConcurrentHashMap.newKeySet();

    private record Write(long tableId, CompletableFuture<Void> end) {}

    HeldWrites(NodeContext node, Cluster cluster) {
        this.node = node;
        this.cluster = cluster;
        this.saved = new SavedHolds(node.directory());
        saved.read().forEach(this::keep);
        Task tidying = node.background()
                .task(
                        "Deleting the keys that an ERASE held back",
                        Background.NO_TABLE,
                        Thread::startVirtualThread,
                        this::tidy)
                .atMostEvery(RETRY_MILLIS);
        Task asking = node.background()
                .task(
                        "Asking which rows an ERASE holds back",
                        Background.NO_TABLE,
                        Thread::startVirtualThread,
                        this::catchUp)
                .atMostEvery(RETRY_MILLIS);
        node.peers().serve(TELL, (notice, _) -> hear(notice));
        node.peers().serve(ASK, (question, _) -> CompletableFuture.completedFuture(answer(question)));
        cluster.subscribe(state -> {
            if (state.incarnation() != 0) {
                notices.values().removeIf(notice -> isOver(notice, state));
                tidying.wake();
            }
            asking.wake();
        });
    }

    private long tidy() {
        synchronized (saved) {
            saved.keepOnly(notices.values().stream()
                    .filter(notice -> !hasEnded(notice))
                    .toList());
        }
        return Task.SLEEP;
    }

    /** The ERASE's own edit is a later revision, so keys that come late never reach a disk that has been scrubbed. */
    private void save(Notice notice) {
        synchronized (saved) {
            Notice kept = notices.get(notice.hold);
            if (isNew(notice) && kept != null && !hasEnded(kept)) {
                saved.save(kept);
                if (!isNew(notice)) {
                    saved.delete(kept);
                }
            }
        }
    }

    private boolean isNew(Notice notice) {
        TablePlacement table = cluster.state().tables().get(notice.tableId);
        return table != null && table.definition().revision() <= notice.revision;
    }

    /** A notice misses a node that is down or cut off, and its hold stands for as long as the store is down. */
    private long catchUp() {
        ClusterState state = cluster.state();
        Member self = state.members().get(node.nodeId());
        List<Erasures.Hold> open = state.tables().values().stream()
                .flatMap(table -> table.definition().erasures().allHolds())
                .filter(hold -> !hasEnded(notices.get(hold)))
                .toList();
        if (open.isEmpty() || self == null || !self.roles().contains(Member.Role.INGEST)) {
            return Task.SLEEP;
        }
        open.forEach(hold -> askAbout(hold, state));
        return ASK_MILLIS;
    }

    /** The ERASE's node knows best. Any other may have been told. */
    private void askAbout(Erasures.Hold hold, ClusterState state) {
        List<Member> others = state.members().values().stream()
                .filter(member -> member.state().isRunning() && !member.id().equals(node.nodeId()))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(others);
        others.sort(Comparator.comparing(member -> member.runId() != hold.runId()));
        for (Member other : others) {
            Answer answer = node.peers()
                    .call(other.id(), ASK, new Question(hold, notices.containsKey(hold)), ASK_MILLIS)
                    .exceptionally(_ -> new Answer(null))
                    .join();
            if (answer.news != null) {
                keep(answer.news);
            }
            if (notices.containsKey(hold)) {
                return;
            }
        }
    }

    private Answer answer(Question question) {
        Notice notice = notices.get(question.hold);
        return new Answer(!question.hasKeys || hasEnded(notice) ? notice : null);
    }

    private static boolean hasEnded(@Nullable Notice notice) {
        return notice != null && notice.keys == null;
    }

    private static boolean isOver(Notice notice, ClusterState state) {
        TablePlacement table = state.tables().get(notice.tableId);
        return table == null
                || (table.definition().revision() >= notice.revision
                        && table.definition().erasures().allHolds().noneMatch(notice.hold::equals));
    }

    private CompletableFuture<Empty> hear(Notice notice) {
        keep(notice);
        if (notice.keys == null || (!notice.confirms && cluster.featureLevel() < SavedHolds.LEVEL)) {
            return CompletableFuture.completedFuture(Empty.VALUE);
        }
        if (!notice.confirms) {
            return CompletableFuture.runAsync(() -> save(notice), Thread::startVirtualThread)
                    .thenApply(_ -> Empty.VALUE);
        }
        TablePlacement known = cluster.state().tables().get(notice.tableId);
        CompletableFuture<?> heard = known != null && known.definition().revision() >= notice.revision
                ? CompletableFuture.completedFuture(null)
                : cluster.refresh(Deadline.afterMillis(CONFIRM_MILLIS));
        return heard.thenCompose(_ -> CompletableFuture.allOf(underWay.stream()
                        .filter(write -> write.tableId == notice.tableId)
                        .map(Write::end)
                        .toArray(CompletableFuture<?>[]::new)))
                .thenApply(_ -> Empty.VALUE);
    }

    private synchronized void keep(Notice notice) {
        // Keys that come late must not undo the end.
        if (notice.keys != null && hasEnded(notices.get(notice.hold))) {
            return;
        }
        long otherBytes = notices.values().stream()
                .filter(other -> !other.hold.equals(notice.hold))
                .map(Notice::keys)
                .filter(Objects::nonNull)
                .mapToLong(keys -> (long) Long.BYTES * keys.hashes().length)
                .sum();
        HeldKeys keys = notice.keys == null || otherBytes < MAX_KEY_BYTES ? notice.keys : notice.keys.withAnyKey();
        notices.put(notice.hold, new Notice(notice.tableId, notice.revision, notice.hold, keys, false));
    }

    @Override
    public CompletableFuture<WriteAck> append(
            WriteRequest request, Function<WriteRequest, CompletableFuture<WriteAck>> log) {
        TablePlacement known = cluster.state().tables().get(request.tableId());
        if (known == null || !HeldKeys.canLoseToEarlierRows(known.definition())) {
            return log.apply(request);
        }
        // It is noted before the definition is read, so whoever knows a hold finds every write that does not.
        Write write = new Write(request.tableId(), new CompletableFuture<>());
        underWay.add(write);
        TableDefinition table =
                cluster.state().tables().getOrDefault(request.tableId(), known).definition();
        return CompletableFuture.completedFuture(request)
                .thenCompose(_ -> log.apply(
                        table.erasures().holds() != null && mustWait(request.batch(), table)
                                ? request.refusedIfNew(refusal(table))
                                : request))
                .whenComplete((_, _) -> {
                    underWay.remove(write);
                    write.end.complete(null);
                });
    }

    /** A node that was not told a hold's keys lets no row in. */
    private boolean mustWait(ColumnBatch batch, TableDefinition table) {
        return table.erasures()
                .allHolds()
                .filter(hold -> !cluster.isWaived(hold))
                .map(notices::get)
                .anyMatch(notice -> notice == null
                        || (notice.keys != null
                                && notice.keys.passesAny(HeldKeys.fieldIdsOf(table).stream()
                                        .map(fieldId -> batch.column(batch.indexOf(fieldId)))
                                        .toList())));
    }

    private static Problem refusal(TableDefinition table) {
        return Problem.of(
                        ErrorCode.UNAVAILABLE,
                        "The batch may have keys of %s that are being erased just now".formatted(table.name()))
                .withOutcome(Outcome.NOT_WRITTEN)
                .withRetryAfterMillis(RETRY_MILLIS);
    }
}
