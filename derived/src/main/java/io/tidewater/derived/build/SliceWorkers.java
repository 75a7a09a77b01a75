package io.tidewater.derived.build;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Method;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.node.StageThreads;
import io.tidewater.derived.store.PieceOwners;
import io.tidewater.scan.task.PageWait;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.task.Threads;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Gives one stage's jobs to the query nodes, a few at a time to each. Any thread may call. */
public final class SliceWorkers {
    private static final int MAX_ATTEMPTS = 4;
    private static final long RECHECK_MILLIS = 500;

    private final StageDependencies parts;
    private final Threads waiting;
    private final int lanes;

    /** By node, its jobs under way. Guarded by this. */
    private final Map<String, Integer> busy = new HashMap<>();

    public SliceWorkers(StageDependencies parts, StageThreads threads) {
        this.parts = parts;
        this.waiting = threads.waiting;
        this.lanes = threads.slicingCount;
    }

    Executor waiting() {
        return waiting;
    }

    /** How many jobs can run at once. */
    int capacity() {
        return lanes * able(Set.of()).size();
    }

    /**
     * Blocks until a node is free. A job that fails for a passing reason goes to other nodes.
     *
     * @param preferred the node that has the job's input cached
     */
    public <Q, R> CompletableFuture<R> submit(Method<Q, R> method, Q job, String preferred) {
        return submit(preferred, node -> call(node, method, job, PieceMaker.workDeadline()));
    }

    /** The same for a job that its caller can make smaller. One that outlasts its time fails with {@link ErrorCode#TOO_LARGE}. */
    <Q, R> CompletableFuture<R> submitWithin(long millis, Method<Q, R> method, Q job, String preferred) {
        return submit(preferred, node -> {
            Deadline deadline = Deadline.afterMillis(millis);
            try {
                return call(node, method, job, deadline);
            } catch (TidewaterException e) {
                throw PortionHalving.ranOutOfTime(e, deadline)
                        ? new TidewaterException(
                                ErrorCode.TOO_LARGE, "A job did not finish in %s s".formatted(millis / 1_000), e)
                        : e;
            }
        });
    }

    private <R> CompletableFuture<R> submit(String preferred, Function<String, R> call) {
        String first = take(preferred, Set.of());
        return waiting.supply(() -> {
            Set<String> failed = new HashSet<>();
            for (String node = first; ; node = take(preferred, failed)) {
                try {
                    return call.apply(node);
                } catch (TidewaterException e) {
                    failed.add(node);
                    if (!e.code().isTransient() || failed.size() == MAX_ATTEMPTS || failed.containsAll(able(failed))) {
                        throw e;
                    }
                } finally {
                    release(node);
                }
            }
        });
    }

    private <Q, R> R call(String node, Method<Q, R> method, Q job, Deadline deadline) {
        Peers peers = parts.node().peers();
        CompletableFuture<R> reply = peers.call(node, method, job, deadline.remainingMillis());
        return PageWait.await(
                peers.fanout(),
                node,
                reply,
                deadline,
                () -> owners(Set.of()).running().contains(node));
    }

    private synchronized String take(String preferred, Set<String> failed) {
        while (true) {
            Optional<String> free = able(failed).stream()
                    .filter(node -> busy.getOrDefault(node, 0) < lanes)
                    .min(Comparator.comparing((String node) -> !node.equals(preferred))
                            .thenComparingInt(node -> busy.getOrDefault(node, 0))
                            .thenComparingInt(node -> (node + preferred).hashCode()));
            if (free.isPresent()) {
                busy.merge(free.get(), 1, Integer::sum);
                return free.get();
            }
            try {
                wait(RECHECK_MILLIS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw TidewaterException.from(e);
            }
        }
    }

    private synchronized void release(String node) {
        busy.computeIfPresent(node, (_, count) -> count > 1 ? count - 1 : null);
        notifyAll();
    }

    /** The query nodes on duty, or else any that run, or else this one. */
    private List<String> able(Set<String> failed) {
        PieceOwners owners = owners(failed);
        List<String> onDuty =
                owners.standbys().stream().filter(owners.running()::contains).toList();
        return !onDuty.isEmpty()
                ? onDuty
                : owners.running().isEmpty() ? List.of(owners.self()) : List.copyOf(owners.running());
    }

    private PieceOwners owners(Set<String> failed) {
        return PieceOwners.of(parts.cluster().state(), failed, parts.node().nodeId());
    }
}
