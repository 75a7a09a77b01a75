package io.tidewater.lake.upkeep;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Empty;
import io.tidewater.lake.catalog.KnownVersion;
import io.tidewater.lake.commit.Change;
import io.tidewater.lake.commit.Committer;
import io.tidewater.lake.commit.Uploader;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.Root;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import io.tidewater.spi.task.Trouble;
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
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Hands one table's merges to the query nodes and commits their results, and applies retention. */
final class Compactor implements AutoCloseable {
    private static final long ROUND_MILLIS = 250;
    private static final long MAX_IDLE_ROUND_MILLIS = 60_000;

    /** What falls due with time alone may be this share of the table's quiet time, or of its retention, late. */
    private static final int LATENESS_DIVISOR = 16;

    private static final int JOBS_PER_LANE = 2;
    private static final long FAILED_WORKER_MILLIS = 1_000;

    /** A merge may take hours, so its worker is asked meanwhile whether it can still be reached. */
    private static final long PROBE_GAP_MILLIS = 2_000;

    private static final long PROBE_TIMEOUT_MILLIS = 10_000;
    private static final long SILENT_WORKER_MILLIS = 60_000;

    private record Running(
            MergePolicy.Job job, String worker, long basis, CompletableFuture<?> call, CompletableFuture<?> done) {}

    private final CommitterTerm duty;
    private final MergePolicy policy;
    private final Expirer expirer;
    private final Task task;
    private final Trouble merging;
    private volatile long debtBytes;
    private volatile long oldestBasis = Long.MAX_VALUE;

    // Owned by the task.
    private final OutdatedFiles outdated = new OutdatedFiles();
    private final List<Running> running = new ArrayList<>();
    private long seenVersion;
    private long changedMillis;
    private final Map<String, Long> avoidedUntilMillis = new HashMap<>();

    /** By manifest, the files that are not settled. */
    private Map<String, List<FileEntry>> unsettled = Map.of();

    Compactor(CommitterTerm duty) {
        this.duty = duty;
        this.expirer = new Expirer(duty);
        this.policy = new MergePolicy(duty.settings());
        this.merging = duty.node().background().trouble("Merging files", duty.tableId());
        Task.Step round = duty.pinned(this::round);
        this.task = duty.task("Applying retention and planning merges", () -> {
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

    /** The bytes that the merges which are due or running have to read. */
    long debtBytes() {
        return debtBytes;
    }

    /** No running merge writes files with a basis below this. */
    long oldestBasis() {
        return oldestBasis;
    }

    private void reap() {
        Map<String, Member> members = duty.cluster().state().members();
        for (Running job : List.copyOf(running)) {
            Member worker = members.get(job.worker());
            if (worker == null || worker.state() == Member.State.DOWN || worker.state() == Member.State.GONE) {
                job.call().completeExceptionally(new TidewaterException(ErrorCode.UNAVAILABLE, "The worker is down"));
            }
            if (job.done().isDone()) {
                running.remove(job);
                if (!job.done().isCompletedExceptionally()) {
                    merging.succeeded();
                } else {
                    TidewaterException failure =
                            TidewaterException.from(job.done().exceptionNow());
                    if (failure.code() != ErrorCode.OVERLOADED) {
                        merging.failed(new TidewaterException(
                                failure.code(),
                                "On node %s: %s".formatted(job.worker(), failure.getMessage()),
                                failure));
                    }
                    boolean silent = failure.code() == ErrorCode.TIMEOUT;
                    long pauseMillis = silent && job.call().isCompletedExceptionally()
                            ? SILENT_WORKER_MILLIS
                            : FAILED_WORKER_MILLIS;
                    avoidedUntilMillis.merge(job.worker(), Threads.nowMillis() + pauseMillis, Math::max);
                }
            }
        }
        avoidedUntilMillis.values().removeIf(untilMillis -> Threads.nowMillis() >= untilMillis);
    }

    private long round(KnownVersion version) {
        Root root = version.root();
        Set<String> busy = new HashSet<>();
        running.forEach(job -> job.job().inputs().forEach(input -> busy.add(input.key())));
        List<MergePolicy.Job> jobs = new ArrayList<>();
        for (FileEntry entry : expirer.round(version, busy)) {
            busy.add(entry.key());
            jobs.add(policy.job(root, List.of(entry)));
        }
        outdated.next(version).stream()
                .filter(entry -> busy.add(entry.key()))
                .forEach(entry -> jobs.add(policy.job(root, List.of(entry))));
        long today = TimeUnit.MILLISECONDS.toDays(System.currentTimeMillis());
        int nodes = duty.cluster().state().members().size();
        if (duty.settings().compactionEnabled()) {
            List<FileEntry> free = unsettledFiles(version)
                    .filter(entry -> !busy.contains(entry.key()))
                    .toList();
            policy.setTrickling(duty.committer().isTrickling());
            jobs.addAll(0, policy.plan(root, free, nodes, today, Threads.nowMillis()));
        }
        if (jobs.isEmpty() && running.isEmpty()) {
            merging.succeeded();
        }
        debtBytes = Stream.concat(jobs.stream(), running.stream().map(Running::job))
                .mapToLong(MergePolicy.Job::bytes)
                .sum();
        if (!duty.catalog().store().objects().isKnownDown()) {
            for (MergePolicy.Job job : jobs) {
                List<MergePolicy.Job> started =
                        running.stream().map(Running::job).toList();
                if (!MergePolicy.waitsItsTurn(job, jobs.size(), started, nodes, today)) {
                    chooseWorker(job).ifPresent(worker -> start(root, job, worker, jobs.size() == 1));
                }
            }
        }
        oldestBasis = running.stream().mapToLong(Running::basis).min().orElse(Long.MAX_VALUE);
        if (root.version() != seenVersion) {
            seenVersion = root.version();
            changedMillis = Threads.nowMillis();
        }
        return jobs.isEmpty() && running.isEmpty() && !outdated.isSearching() ? idleMillis(root) : ROUND_MILLIS;
    }

    private long idleMillis(Root root) {
        long quietMillis = Threads.nowMillis() - changedMillis;
        long retentionMillis = root.table().retentionMillis();
        long scaleMillis = retentionMillis > 0 ? Math.min(quietMillis, retentionMillis) : quietMillis;
        return Math.clamp(scaleMillis / LATENESS_DIVISOR, ROUND_MILLIS, MAX_IDLE_ROUND_MILLIS);
    }

    private Stream<FileEntry> unsettledFiles(KnownVersion version) {
        Map<String, List<FileEntry>> last = unsettled;
        Map<String, List<FileEntry>> now = new HashMap<>();
        Deadline deadline = Deadline.afterMillis(CommitterTerm.STORE_TIMEOUT_MILLIS);
        for (ManifestRef ref : version.root().manifests()) {
            if (!ref.shelf().settled()) {
                now.put(
                        ref.key(),
                        Objects.requireNonNullElseGet(last.get(ref.key()), () -> version.entries(ref, deadline)));
            }
        }
        unsettled = now;
        return now.values().stream().flatMap(List::stream);
    }

    /**
     * The least busy query node. Among those, one that is no relay and is likely to have the most of the input cached.
     */
    private Optional<String> chooseWorker(MergePolicy.Job job) {
        Map<String, Long> load = running.stream()
                .filter(other -> MergeWorker.isLarge(other.job()) == MergeWorker.isLarge(job))
                .collect(Collectors.groupingBy(Running::worker, Collectors.counting()));
        Map<String, Long> cachedBytes = job.inputs().stream()
                .map(FileEntry::file)
                .collect(Collectors.groupingBy(DataFile::writer, Collectors.summingLong(DataFile::sizeBytes)));
        List<Member> members = duty.cluster().state().members().values().stream()
                .filter(member -> member.state() == Member.State.UP)
                .toList();
        boolean anyQueryNode =
                members.stream().anyMatch(member -> member.roles().contains(Member.Role.QUERY));
        return members.stream()
                .filter(member -> !anyQueryNode || member.roles().contains(Member.Role.QUERY))
                .map(Member::id)
                .filter(id -> load.getOrDefault(id, 0L) < JOBS_PER_LANE && !avoidedUntilMillis.containsKey(id))
                .min(Comparator.<String>comparingLong(id -> load.getOrDefault(id, 0L))
                        .thenComparing(duty.node().peers().fanout()::isRelay)
                        .thenComparingLong(id -> -cachedBytes.getOrDefault(id, 0L))
                        .thenComparingInt(
                                id -> Objects.hash(id, job.inputs().getFirst().key())));
    }

    /** A merge that is {@code alone} holds up no other while its result waits for a commit. */
    private void start(Root root, MergePolicy.Job job, String worker, boolean alone) {
        CompletableFuture<MergeWorker.Merged> call = duty.node()
                .peers()
                .call(
                        worker,
                        MergeWorker.MERGE,
                        new MergeWorker.Order(root.table(), root.version(), job),
                        2 * Uploader.timeoutMillis(job.bytes()));
        CompletableFuture<Committer.Verdict> done = call.thenApply(
                        merged -> new Change.Replace(job.inputs(), merged.outputs()))
                .thenCompose(alone ? duty.committer()::submitThriftily : duty.committer()::submit);
        running.add(new Running(job, worker, root.version(), call, done));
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
        merging.close();
    }
}
