package io.tidewater.lake.upkeep;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Rendezvous;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Empty;
import io.tidewater.lake.catalog.KnownVersion;
import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.commit.Uploader;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.Root;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.Sorting;
import io.tidewater.spi.node.LackOfRoom;
import io.tidewater.spi.task.FailureTracker;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Hands one table's merges to the query nodes and commits their results, and applies retention. */
final class Compactor implements AutoCloseable {
    private static final long ROUND_MILLIS = 250;
    private static final long RETRY_MILLIS = 1_000;
    private static final long MAX_IDLE_ROUND_MILLIS = 60_000;

    /** What falls due with time alone may be this share of the table's quiet time, or of its retention, late. */
    private static final int LATENESS_DIVISOR = 16;

    /** A table with a trickle is looked at as seldom as one that has been quiet for this many of its periods. */
    private static final int TRICKLE_PERIODS = 4;

    private static final int JOBS_PER_LANE = 2;
    private static final int NAMED_FILES = 4;
    private static final long FAILED_WORKER_MILLIS = 1_000;

    /** A merge may take hours, so its worker is asked meanwhile whether it can still be reached. */
    private static final long PROBE_GAP_MILLIS = 2_000;

    private static final long PROBE_TIMEOUT_MILLIS = 10_000;
    private static final long SILENT_WORKER_MILLIS = 60_000;

    /** @param timeLimit of the call */
    private record Running(
            FileMergePolicy.Job job,
            MergeBackoff.Worker worker,
            long basis,
            Deadline timeLimit,
            CompletableFuture<MergeWorker.Merged> call,
            CompletableFuture<?> done) {}

    private final CommitterTerm duty;
    private final FileMergePolicy policy;
    private final Expirer expirer;
    private final ErasedFiles erased;
    private final Task task;
    private final FailureTracker expiring;
    private final FailureTracker erasing;
    private final FailureTracker sorting;
    private final FailureTracker merging;
    private final FailureTracker parking;
    private volatile long debtBytes;
    private volatile long oldestBasis = Long.MAX_VALUE;

    // Owned by the task.
    private final OutdatedFiles outdated;
    private final SortPolicy sorts;
    private final MergeBackoff backoff = new MergeBackoff();
    private final List<Running> running = new ArrayList<>();
    private boolean anySucceeded;
    private long waitingSortBytes;
    private long seenVersion;
    private long changedMillis;
    private final Map<String, Long> avoidedUntilMillis = new HashMap<>();
    private final Map<String, Long> sortingUntilMillis = new HashMap<>();

    /** By manifest, the files that are not settled. A small table has one for each day, so they can be read again. */
    private SoftReference<Map<String, List<FileEntry>>> unsettled = new SoftReference<>(Map.of());

    Compactor(CommitterTerm duty) {
        this.duty = duty;
        this.outdated = new OutdatedFiles(duty.committer()::commit);
        this.expirer = new Expirer(duty);
        this.erased = new ErasedFiles(duty.catalog().erasureConditions(), duty.keys());
        this.erasing = duty.node().background().failureTracker("Finding files with erased rows", duty.tableId());
        this.policy = new FileMergePolicy(duty.settings());
        this.sorts = new SortPolicy(duty.settings(), policy.pauseMillis());
        this.sorting = duty.node().background().failureTracker("Planning the sorting of days", duty.tableId());
        this.expiring = duty.node().background().failureTracker("Applying retention", duty.tableId());
        this.merging = duty.node().background().failureTracker("Merging files", duty.tableId());
        this.parking =
                duty.node().background().failureTracker("Merging files whose workers keep dying", duty.tableId());
        Task.Step round = duty.pinned(this::round);
        this.task = duty.task("Planning merges", () -> {
                    // Before the version is chosen, so that it holds the results of the jobs that are forgotten here.
                    reap();
                    return round.run();
                })
                .atMostEvery(ROUND_MILLIS);
        task.wake();
    }

    void onVersion() {
        task.wake();
    }

    ReadSamples readSamples() {
        return policy.readSamples();
    }

    /** The bytes that the merges which are due or running have to read. */
    long debtBytes() {
        return debtBytes;
    }

    /** No running merge writes files with a basis below this. */
    long oldestBasis() {
        return oldestBasis;
    }

    /** See {@link ErasedFiles#rewritten}. */
    int rewrittenErasure() {
        return erased.rewritten();
    }

    void repeatRewrite() {
        erased.doubt();
        task.wake();
    }

    private void reap() {
        Map<String, Member> members = duty.cluster().state().members();
        for (Running job : List.copyOf(running)) {
            Member worker = members.get(job.worker().nodeId());
            if (worker == null || worker.state() == Member.State.DOWN || worker.state() == Member.State.GONE) {
                job.call().completeExceptionally(new TidewaterException(ErrorCode.UNAVAILABLE, "The worker is down"));
            }
            if (job.done().isDone()) {
                running.remove(job);
                if (job.done().isCompletedExceptionally()) {
                    noteFailure(job, TidewaterException.from(job.done().exceptionNow()));
                } else {
                    backoff.succeeded(job.job());
                    anySucceeded = true;
                }
            }
        }
        avoidedUntilMillis.values().removeIf(untilMillis -> Threads.nowMillis() >= untilMillis);
        sortingUntilMillis.values().removeIf(untilMillis -> Threads.nowMillis() >= untilMillis);
    }

    private void noteFailure(Running job, TidewaterException failure) {
        long nowMillis = Threads.nowMillis();
        boolean answered = !job.call().isCompletedExceptionally();
        ErrorCode code = failure.code();
        if (answered && (LackOfRoom.explains(failure) || code == ErrorCode.OVERLOADED)) {
            // The worker's heap, cache or disk has no room for all the inputs.
            backoff.tooLarge(job.job(), nowMillis);
            // A full disk is worth telling at once.
            if (job.job().inputs().size() > 2 && code != ErrorCode.INTERNAL) {
                return;
            }
        } else if (!answered && job.timeLimit().hasPassed()) {
            backoff.timedOut(job.job(), nowMillis);
            backoff.tooLarge(job.job(), nowMillis);
        } else if (!answered && code != ErrorCode.OVERLOADED) {
            backoff.lost(job.job(), job.worker(), nowMillis);
        }
        if (answered) {
            backoff.failed(job.job(), nowMillis);
        }
        String worker = job.worker().nodeId();
        if (answered || code != ErrorCode.OVERLOADED) {
            merging.failed(
                    new TidewaterException(code, "On node %s: %s".formatted(worker, failure.getMessage()), failure));
        }
        long pauseMillis = !answered && code == ErrorCode.TIMEOUT ? SILENT_WORKER_MILLIS : FAILED_WORKER_MILLIS;
        // A node that sorts for another table still has room for other merges.
        boolean isSorting = !answered && code == ErrorCode.OVERLOADED && isLongSort(job.job());
        (isSorting ? sortingUntilMillis : avoidedUntilMillis).merge(worker, nowMillis + pauseMillis, Math::max);
    }

    /** Cuts the merges that were too large, leaves out the files that are parked, and names those. */
    private List<FileMergePolicy.Job> applyBackoff(Root root, List<FileMergePolicy.Job> due, Set<String> parked) {
        if (parked.isEmpty()) {
            parking.succeeded();
        } else {
            parking.failed(new TidewaterException(
                    ErrorCode.UNAVAILABLE,
                    "Several nodes died or fell silent while merging these files, so they are left alone for a while: %s (%s in all)"
                            .formatted(parked.stream().limit(NAMED_FILES).toList(), parked.size())));
        }
        return due.stream()
                .filter(job -> job.inputs().stream().noneMatch(input -> parked.contains(input.key())))
                .flatMap(job -> job.sorting() != null
                        ? Stream.of(job)
                        : backoff.parts(job).stream()
                                .map(part -> part.size() == job.inputs().size() ? job : policy.job(root, part)))
                .toList();
    }

    private long round(KnownVersion version) {
        Root root = version.root();
        Set<String> busy = new HashSet<>();
        running.forEach(job -> job.job().inputs().forEach(input -> busy.add(input.key())));
        List<FileMergePolicy.Job> due = new ArrayList<>();
        for (FileEntry entry : expire(version, busy)) {
            busy.add(entry.key());
            due.add(policy.job(root, List.of(entry)));
        }
        outdated.next(version).stream()
                .filter(entry -> busy.add(entry.key()))
                .forEach(entry -> due.add(policy.job(root, List.of(entry))));
        long today = TimeUnit.MILLISECONDS.toDays(System.currentTimeMillis());
        int nodes = duty.cluster().state().members().size();
        Set<String> parked = backoff.parked(Threads.nowMillis());
        if (duty.settings().compactionEnabled()) {
            Predicate<FileEntry> isBusy = entry -> busy.contains(entry.key()) || parked.contains(entry.key());
            List<FileEntry> small = unsettledFiles(version).toList();
            List<FileMergePolicy.Job> sortJobs = sort(version, small, isBusy, nodes);
            sortJobs.forEach(job -> job.inputs().forEach(input -> busy.add(input.key())));
            due.addAll(sortJobs);
            List<FileEntry> free = small.stream()
                    .filter(entry -> !isBusy.test(entry) && !sorts.holds(entry))
                    .toList();
            policy.setTrickling(duty.committer().isTrickling());
            due.addAll(0, policy.plan(root, free, nodes, today, Threads.nowMillis()));
        }
        List<FileMergePolicy.Job> onlyErasing = erase(version, busy, due, JOBS_PER_LANE * nodes);
        due.addAll(onlyErasing);
        List<FileMergePolicy.Job> jobs = applyBackoff(root, due, parked);
        // A merge that works says nothing about another that does not.
        boolean anyFailing =
                Stream.concat(jobs.stream(), running.stream().map(Running::job)).anyMatch(backoff::hasFailed);
        if ((anySucceeded && !anyFailing) || (jobs.isEmpty() && running.isEmpty())) {
            merging.succeeded();
        }
        anySucceeded = false;
        debtBytes = Stream.concat(jobs.stream(), running.stream().map(Running::job))
                        .mapToLong(FileMergePolicy.Job::bytes)
                        .sum()
                + waitingSortBytes;
        if (!duty.catalog().store().objects().isKnownDown()) {
            for (FileMergePolicy.Job job : jobs) {
                List<FileMergePolicy.Job> started =
                        running.stream().map(Running::job).toList();
                if ((job.sorting() != null || !FileMergePolicy.waitsItsTurn(job, jobs.size(), started, nodes, today))
                        && !backoff.isPaused(job, Threads.nowMillis())) {
                    chooseWorker(job)
                            .ifPresent(worker -> start(
                                    root,
                                    job,
                                    worker,
                                    jobs.size() == 1 && !erased.isSearching(),
                                    onlyErasing.contains(job)));
                }
            }
        }
        oldestBasis = running.stream().mapToLong(Running::basis).min().orElse(Long.MAX_VALUE);
        if (root.version() != seenVersion) {
            seenVersion = root.version();
            changedMillis = Threads.nowMillis();
        }
        // A result that waits to share a trickle's next commit needs no watching.
        boolean isWatching = running.stream()
                .anyMatch(job -> !job.call().isDone() || !duty.committer().isTrickling());
        boolean isIdle = jobs.isEmpty()
                && !isWatching
                && parked.isEmpty()
                && !outdated.isSearching()
                && !erased.isSearching()
                && !sorts.hasWork();
        long pauseMillis = isIdle ? idleMillis(root) : ROUND_MILLIS;
        return expiring.error().isEmpty()
                        && sorting.error().isEmpty()
                        && erasing.error().isEmpty()
                ? pauseMillis
                : Math.min(pauseMillis, RETRY_MILLIS);
    }

    /** Only as many as can start now, so that an ERASE never waits for a sort that waits. Long ones run on half of the nodes. */
    private List<FileMergePolicy.Job> sort(
            KnownVersion version, List<FileEntry> small, Predicate<FileEntry> isBusy, int nodes) {
        if (duty.cluster().featureLevel() < Sorting.LEVEL) {
            return List.of();
        }
        List<FileMergePolicy.Job> started = running.stream()
                .map(Running::job)
                .filter(job -> job.sorting() != null)
                .toList();
        long longRoom = Math.ceilDiv(nodes, 2)
                - started.stream().filter(Compactor::isLongSort).count();
        int room = longRoom > 0 ? JOBS_PER_LANE * nodes - started.size() : 0;
        Deadline deadline = Deadline.afterMillis(CommitterTerm.STORE_TIMEOUT_MILLIS);
        try {
            List<FileMergePolicy.Job> chosen = new ArrayList<>();
            for (FileMergePolicy.Job job : sorts.plan(
                    new SortPlan.Terms(version.root(), duty.settings(), isBusy, backoff::maxInputs),
                    ref -> version.entries(ref, deadline),
                    small.stream()
                            .filter(entry -> entry.day() == FileEntry.UNSPLIT)
                            .toList(),
                    room,
                    new SortPolicy.Now(Threads.nowMillis(), System.currentTimeMillis()))) {
                if (chosen.size() < room && (!isLongSort(job) || longRoom-- > 0)) {
                    chosen.add(job);
                }
            }
            waitingSortBytes = Math.max(
                    0,
                    sorts.dueBytes()
                            - chosen.stream()
                                    .mapToLong(FileMergePolicy.Job::bytes)
                                    .sum());
            sorting.succeeded();
            return chosen;
        } catch (RuntimeException e) {
            sorting.failed(e);
            return List.of();
        }
    }

    private static boolean isLongSort(FileMergePolicy.Job job) {
        return MergeWorker.Size.of(job) == MergeWorker.Size.LONG_SORT;
    }

    /** Merges go on while retention fails, since files that pile up would stop the table's writes. */
    private List<FileEntry> expire(KnownVersion version, Set<String> busy) {
        try {
            List<FileEntry> toRewrite = expirer.round(version, busy);
            expiring.succeeded();
            return toRewrite;
        } catch (RuntimeException e) {
            expiring.failed(e);
            return List.of();
        }
    }

    /** Jobs for some of the files that may have erased rows, and that no other merge will rewrite. */
    private List<FileMergePolicy.Job> erase(
            KnownVersion version, Set<String> busy, List<FileMergePolicy.Job> due, int count) {
        due.forEach(job -> job.inputs().forEach(input -> busy.add(input.key())));
        try {
            List<FileEntry> suspects = erased.next(version, busy, count);
            erasing.succeeded();
            return suspects.stream()
                    .map(entry -> policy.job(version.root(), List.of(entry)))
                    .toList();
        } catch (RuntimeException e) {
            erasing.failed(e);
            return List.of();
        }
    }

    private long idleMillis(Root root) {
        long quietMillis = Threads.nowMillis() - changedMillis;
        if (duty.committer().isTrickling()) {
            // Little falls due before its next version, which wakes this.
            quietMillis =
                    Math.max(quietMillis, TRICKLE_PERIODS * duty.settings().tricklePeriodMillis());
        }
        long retentionMillis = root.table().retentionMillis();
        long scaleMillis = retentionMillis > 0 ? Math.min(quietMillis, retentionMillis) : quietMillis;
        return Math.clamp(scaleMillis / LATENESS_DIVISOR, ROUND_MILLIS, MAX_IDLE_ROUND_MILLIS);
    }

    private Stream<FileEntry> unsettledFiles(KnownVersion version) {
        Map<String, List<FileEntry>> last = Objects.requireNonNullElse(unsettled.get(), Map.of());
        Map<String, List<FileEntry>> now = new HashMap<>();
        Deadline deadline = Deadline.afterMillis(CommitterTerm.STORE_TIMEOUT_MILLIS);
        for (ManifestRef ref : version.root().manifests()) {
            if (!ref.shelf().settled()) {
                now.put(
                        ref.key(),
                        Objects.requireNonNullElseGet(last.get(ref.key()), () -> version.entries(ref, deadline)));
            }
        }
        unsettled = new SoftReference<>(now);
        return now.values().stream().flatMap(List::stream);
    }

    /**
     * The least busy query node. Among those, one that no write or short read waits for, and that is likely to have the most of the
     * input cached. A large cluster gives its small merges to the same few nodes, so that reads of recent files ask few.
     */
    private Optional<String> chooseWorker(FileMergePolicy.Job job) {
        Map<String, Long> load = running.stream()
                .filter(other -> MergeWorker.Size.of(other.job()) == MergeWorker.Size.of(job))
                .collect(Collectors.groupingBy(other -> other.worker().nodeId(), Collectors.counting()));
        Map<String, Long> cachedBytes = job.inputs().stream()
                .map(FileEntry::file)
                .collect(Collectors.groupingBy(DataFile::writer, Collectors.summingLong(DataFile::sizeBytes)));
        ClusterState state = duty.cluster().state();
        boolean hasSpareNodes = !state.reads().readers().isEmpty();
        List<Member> members = state.members().values().stream()
                .filter(member -> member.state() == Member.State.UP)
                .toList();
        boolean anyQueryNode =
                members.stream().anyMatch(member -> member.roles().contains(Member.Role.QUERY));
        // A merge that may have crashed its worker is kept off this node, whose record of the failures would be lost in
        // such a crash.
        boolean sparesSelf = backoff.hasLostWorker(job);
        return members.stream()
                .filter(member -> !anyQueryNode || member.roles().contains(Member.Role.QUERY))
                .map(Member::id)
                .filter(id -> load.getOrDefault(id, 0L) < (isLongSort(job) ? 1 : JOBS_PER_LANE)
                        && !avoidedUntilMillis.containsKey(id))
                .filter(id -> !isLongSort(job) || !sortingUntilMillis.containsKey(id))
                .min(Comparator.<String, Boolean>comparing(
                                id -> sparesSelf && id.equals(duty.node().nodeId()))
                        .thenComparingLong(id -> load.getOrDefault(id, 0L))
                        .thenComparing(id -> hasSpareNodes && isWaitedFor(id, state))
                        .thenComparing(duty.node().peers().fanout()::isRelay)
                        .thenComparingLong(id -> -cachedBytes.getOrDefault(id, 0L))
                        .thenComparing(Rendezvous.orderFor(
                                hasSpareNodes && MergeWorker.Size.of(job) == MergeWorker.Size.SMALL
                                        ? Long.toString(duty.tableId())
                                        : job.inputs().getFirst().key())));
    }

    private static boolean isWaitedFor(String node, ClusterState state) {
        return state.reads().readers().contains(node)
                || state.reads().hubs().contains(node)
                || Objects.requireNonNull(state.members().get(node)).roles().contains(Member.Role.INGEST);
    }

    /** A merge that is {@code alone} holds up no other while its result waits for a commit. */
    private void start(Root root, FileMergePolicy.Job job, String worker, boolean alone, boolean onlyErases) {
        Member member = duty.cluster().state().members().get(worker);
        long timeoutMillis = backoff.timeoutMillis(job, 2 * Uploader.timeoutMillis(job.bytes()));
        Deadline timeLimit = Deadline.afterMillis(timeoutMillis);
        CompletableFuture<MergeWorker.Merged> call = duty.node()
                .peers()
                .call(
                        worker,
                        MergeWorker.MERGE,
                        new MergeWorker.Order(root.table(), root.version(), job, onlyErases),
                        Math.min(timeoutMillis, Integer.MAX_VALUE));
        CompletableFuture<Void> done = call.thenApply(merged -> {
                    if (merged.failure() != null) {
                        throw merged.failure().toException();
                    }
                    return new TableUpdate.Replace(job.inputs(), merged.outputs());
                })
                .thenCompose(replace -> {
                    if (onlyErases
                            && replace.uploads()
                                    .contains(job.inputs().getFirst().key())) {
                        erased.noteClean(root.table(), job.inputs());
                        return CompletableFuture.completedFuture(null);
                    }
                    return (alone
                                    ? duty.committer().submitWithNextCommit(replace)
                                    : duty.committer().submit(replace))
                            .thenAccept(_ -> {});
                });
        MergeBackoff.Worker run = new MergeBackoff.Worker(worker, member == null ? 0 : member.runId());
        running.add(new Running(job, run, root.version(), timeLimit, call, done));
        done.thenRun(task::wake);
        watch(worker, call);
    }

    /** Fails the call once its worker stops answering. A result that still comes is never committed, and is swept. */
    private void watch(String worker, CompletableFuture<?> call) {
        CompletableFuture.delayedExecutor(PROBE_GAP_MILLIS, TimeUnit.MILLISECONDS, duty.threads())
                .execute(() -> {
                    if (!call.isDone()) {
                        duty.node()
                                .peers()
                                .call(worker, MergeWorker.PROBE, Empty.VALUE, PROBE_TIMEOUT_MILLIS)
                                .whenComplete((_, failure) -> {
                                    if (failure == null) {
                                        watch(worker, call);
                                    } else {
                                        call.completeExceptionally(failure);
                                    }
                                });
                    }
                });
    }

    @Override
    public void close() {
        task.close();
        expiring.close();
        erasing.close();
        sorting.close();
        merging.close();
        parking.close();
    }
}
