package io.tidewater.lake.commit;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Since;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.lake.format.CorruptObjects;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.spi.node.HeapBudget;
import io.tidewater.spi.node.Latency;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.table.Edit;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.FailureTracker;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * One term as a table's committer. Changes that arrive during a commit share the next. One whose upload is not in the store fails with
 * NOT_FOUND, and must be made again. Any thread may call.
 */
public final class Committer implements AutoCloseable {
    private static final int MAX_QUEUED = 8_192;
    private static final long COMMIT_TIMEOUT_MILLIS = 30_000;

    /**
     * When a table gets so few rows that all nodes seal them at one moment, a <em>trickle</em>: how long the first file
     * waits for the others, whose nodes' ticks and clocks differ.
     */
    private static final long GATHER_MILLIS = 750;

    /** The next commit waits at most this share of the last one's time for the seals that it expects. */
    private static final int REST_DIVISOR = 4;

    private static final long MAX_REST_MILLIS = 100;

    /**
     * A sealed file on its way to the committer.
     *
     * @param revision of the definition that it was written under
     * @param trickle whether nobody waits for it, and other nodes may be sealing a few rows at the same moment
     */
    public record Proposal(long tableId, long incarnation, long revision, TableUpdate.Append append, boolean trickle) {}

    /**
     * Tells the committer that the sender has rows which a client waits for, and will announce their seal once it hears
     * of the next version.
     */
    public record Intent(long tableId) {}

    /** A later definition, which the controller may not have published yet. */
    public record Definition(TableDefinition table, long incarnation) {}

    /** {@code version} holds the change if it was taken. A refused change may have been taken earlier. */
    public record Verdict(long version, boolean taken) {}

    public static final Method<Proposal, Verdict> APPEND = Method.of(
                    300, "lake.append", Method.Lane.BULK, Proposal.class, Verdict.class)
            .withDetours();

    /** The same seal, sent as its upload starts so that the commit's own uploads can overlap that. See {@link AnnouncedSeals}. */
    public static final Method<Proposal, Empty> ANNOUNCE =
            Method.of(307, "lake.announce", Method.Lane.BULK, Proposal.class, Empty.class);

    public static final Method<Intent, Empty> EXPECT =
            Method.of(308, "lake.expect", Method.Lane.BULK, Intent.class, Empty.class);

    public static final Method<Definition, Verdict> DEFINE = Method.of(
                    301, "lake.define", Method.Lane.CONTROL, Definition.class, Verdict.class)
            .withDetours();

    /** Fails unless the table's committer knows what its predecessors have committed, and they can commit no more. */
    @Since(6)
    public static final Method<Long, Empty> VOUCH = Method.of(
                    309, "lake.vouch", Method.Lane.CONTROL, Long.class, Empty.class)
            .withDetours();

    public record EditProposal(long tableId, long incarnation, TableUpdate.Edits update) {}

    @Since(Edit.LEVEL)
    public static final Method<EditProposal, Verdict> EDIT = Method.of(
                    361, "lake.edit", Method.Lane.BULK, EditProposal.class, Verdict.class)
            .withDetours();

    private record Request(TableUpdate change, CompletableFuture<Verdict> verdict) {}

    private final long incarnation;
    private final TableWriter writer;
    private final HeapBudget memory;
    private final Consumer<TableWriter.Result> onCommit;
    private final Task task;
    private final FailureTracker finding;
    private final LongAdder commits;
    private final LongAdder commitMillis;
    private final Latency commitTimes;
    private final long periodMillis;
    private final AnnouncedSeals announcedSeals = new AnnouncedSeals();
    private volatile TableDefinition table;
    private volatile boolean mustFence;
    private volatile boolean hasFenced;
    private volatile long tricklesUntilMillis = Long.MIN_VALUE;

    // Guarded by this.
    private List<Request> queue = new ArrayList<>();
    private long dueMillis = Long.MIN_VALUE;
    private long restUntilMillis = Long.MIN_VALUE;

    /** The nodes whose seals are to come when the running commit ends, and those whose seals are to come now. */
    private Set<String> expected = new HashSet<>();

    private Set<String> awaited = new HashSet<>();
    private boolean closed;

    public Committer(
            TableDefinition table,
            long incarnation,
            TableWriter writer,
            Consumer<TableWriter.Result> onCommit,
            NodeContext node,
            HeapBudget memory,
            LakeSettings settings,
            Threads threads) {
        this.periodMillis = settings.tricklePeriodMillis();
        this.table = table;
        this.incarnation = incarnation;
        this.writer = writer;
        this.memory = memory;
        this.onCommit = onCommit;
        this.commits = node.metrics().counter("lake_commits_total", "Rounds of group commit on this node");
        this.commitMillis = node.metrics().counter("lake_commit_milliseconds_total", "Time spent in those rounds");
        this.commitTimes = node.metrics().latency("lake_commit_seconds", "How long each of those rounds took");
        this.finding = node.background().failureTracker("Finding uploads", table.id());
        this.task = node.background().task("Committing", table.id(), threads, this::step);
        // The first round reads the pointer, and so learns what the last committer did.
        this.queue.add(new Request(new TableUpdate.Define(table), new CompletableFuture<>()));
        task.wake();
    }

    public void update(TableDefinition latest) {
        if (latest.revision() > table.revision()) {
            table = latest;
            submit(new TableUpdate.Define(latest));
        }
    }

    /** Shuts out the earlier committers even if there is nothing to commit, since an outage may come before anybody asks. */
    public void prepareToVouch() {
        if (!mustFence) {
            mustFence = true;
            submit(new TableUpdate.Define(table));
        }
    }

    public CompletableFuture<Empty> vouch() {
        return hasFenced
                ? CompletableFuture.completedFuture(Empty.VALUE)
                : CompletableFuture.failedFuture(refusal(ErrorCode.UNAVAILABLE, "has not reached the store yet"));
    }

    public synchronized void expect(String node) {
        expected.add(node);
    }

    public synchronized void announce(Proposal proposal, String node) {
        expected.remove(node);
        awaited.remove(node);
        announcedSeals.add(proposal.append(), offer(proposal));
    }

    public CompletableFuture<Verdict> propose(Proposal proposal) {
        CompletableFuture<Verdict> coming = announcedSeals.confirm(proposal.append());
        return coming == null ? offer(proposal) : coming;
    }

    private CompletableFuture<Verdict> offer(Proposal proposal) {
        if (proposal.revision() > table.revision()) {
            // Iceberg's schema must never be older than a file's.
            return refuse(ErrorCode.UNAVAILABLE, "has not heard of revision " + proposal.revision());
        }
        if (!proposal.append().files().isEmpty()) {
            tricklesUntilMillis = proposal.trickle() ? Threads.nowMillis() + periodMillis * 9 / 8 : Long.MIN_VALUE;
        }
        return proposal.trickle() && proposal.incarnation() == incarnation
                ? enqueue(proposal.append(), Threads.nowMillis() + Math.min(GATHER_MILLIS, periodMillis / 8))
                : submit(proposal.append(), proposal.incarnation());
    }

    /** Whether rows are coming in a trickle, so that the next commit is a period away. */
    public boolean isTrickling() {
        return Threads.nowMillis() < tricklesUntilMillis;
    }

    /** During a trickle, the change waits to share the next commit. */
    public CompletableFuture<Verdict> submitWithNextCommit(TableUpdate change) {
        return enqueue(change, tricklesUntilMillis);
    }

    public CompletableFuture<Verdict> submit(TableUpdate change, long senderIncarnation) {
        return senderIncarnation == incarnation
                ? submit(change)
                : refuse(ErrorCode.UNAVAILABLE, "is not of incarnation " + senderIncarnation);
    }

    public CompletableFuture<Verdict> submit(TableUpdate change) {
        return enqueue(change, Long.MIN_VALUE);
    }

    private synchronized CompletableFuture<Verdict> enqueue(TableUpdate change, long byMillis) {
        if (closed) {
            return refuse(ErrorCode.UNAVAILABLE, "has changed");
        }
        if (queue.size() >= MAX_QUEUED) {
            return refuse(ErrorCode.OVERLOADED, "has too many changes waiting");
        }
        // Each commit takes at least one change, since those who hold the memory may be waiting for it.
        Request request = new Request(
                change,
                !queue.isEmpty() && change instanceof TableUpdate.Append append
                        ? memory.during(append.state().length, CompletableFuture::new)
                        : new CompletableFuture<>());
        if (request.verdict().isDone()) {
            return request.verdict();
        }
        dueMillis = queue.isEmpty() ? byMillis : Math.min(dueMillis, byMillis);
        queue.add(request);
        task.wake();
        return request.verdict();
    }

    /** Submits a change and waits for its verdict. */
    public Verdict commit(TableUpdate change) {
        return Deadline.afterMillis(2 * COMMIT_TIMEOUT_MILLIS).await(submit(change));
    }

    /** Blocks, and fails if the store shows a later incarnation or term. */
    public void confirmNotFenced() {
        writer.confirmNotFenced(Deadline.afterMillis(COMMIT_TIMEOUT_MILLIS));
    }

    private synchronized long millisUntilDue() {
        long nowMillis = Threads.nowMillis();
        return Math.max(Math.max(dueMillis, awaited.isEmpty() ? nowMillis : restUntilMillis), nowMillis) - nowMillis;
    }

    private synchronized void restAfter(long tookMillis) {
        restUntilMillis = Threads.nowMillis() + Math.min(MAX_REST_MILLIS, tookMillis / REST_DIVISOR);
        awaited = expected;
        expected = new HashSet<>();
    }

    private long step() {
        long waitMillis = millisUntilDue();
        if (waitMillis > 0) {
            return waitMillis;
        }
        List<Request> batch = takeAll();
        if (batch.isEmpty()) {
            return Task.SLEEP;
        }
        long startMillis = Threads.nowMillis();
        try {
            List<TableUpdate> changes = batch.stream().map(Request::change).toList();
            List<TableUpdate> uploaded = new ArrayList<>(changes);
            TableWriter.Result result = writer.commit(
                    table,
                    changes,
                    () -> uploaded.removeAll(announcedSeals.awaitUploads(changes)),
                    key -> changes.stream()
                            .noneMatch(change -> change.uploads().contains(key) && !uploaded.contains(change)),
                    Deadline.afterMillis(COMMIT_TIMEOUT_MILLIS));
            commits.increment();
            long tookMillis = Threads.nowMillis() - startMillis;
            restAfter(tookMillis);
            commitMillis.add(tookMillis);
            commitTimes.recordNanos(tookMillis * 1_000_000);
            onCommit.accept(result);
            noteAbsent(result, uploaded);
            for (int index = 0; index < batch.size(); index++) {
                Request request = batch.get(index);
                if (request.change().uploads().stream().anyMatch(result.absent()::contains)) {
                    request.verdict()
                            .completeExceptionally(
                                    refusal(
                                            ErrorCode.NOT_FOUND,
                                            "does not find the uploaded file in its store. Does the node that wrote it reach another, such as an old copy?"));
                } else {
                    request.verdict()
                            .complete(
                                    new Verdict(result.version(), result.taken().get(index)));
                }
            }
            fenceIfDue();
            return Task.SLEEP;
        } catch (RuntimeException e) {
            batch.forEach(request -> request.verdict().completeExceptionally(e));
            if (TidewaterException.from(e).code().isTransient() || CorruptObjects.isCauseOf(e)) {
                // The PUT may have landed, or a file be mended. So the next round reads the pointer, unasked.
                submit(new TableUpdate.Define(table));
            }
            throw e;
        }
    }

    private void fenceIfDue() {
        if (mustFence && !hasFenced) {
            hasFenced = writer.fencePredecessors(Deadline.afterMillis(COMMIT_TIMEOUT_MILLIS));
            if (!hasFenced) {
                submit(new TableUpdate.Fence());
            }
        }
    }

    /**
     * This node may be the one that reaches a copy of the store. It checks for that only while some work of its own is
     * failing.
     */
    private void noteAbsent(TableWriter.Result result, List<TableUpdate> uploaded) {
        if (uploaded.stream().flatMap(change -> change.uploads().stream()).anyMatch(result.absent()::contains)) {
            finding.failed(refusal(ErrorCode.UNAVAILABLE, "does not find uploaded files in its store"));
        } else {
            finding.succeeded();
        }
    }

    private synchronized List<Request> takeAll() {
        List<Request> batch = queue;
        queue = new ArrayList<>();
        return batch;
    }

    private CompletableFuture<Verdict> refuse(ErrorCode code, String why) {
        return CompletableFuture.failedFuture(refusal(code, why));
    }

    private TidewaterException refusal(ErrorCode code, String why) {
        return new TidewaterException(code, "The committer of table %s %s".formatted(table.name(), why));
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        task.close();
        finding.close();
        takeAll()
                .forEach(request ->
                        request.verdict().completeExceptionally(refusal(ErrorCode.UNAVAILABLE, "has changed")));
    }
}
