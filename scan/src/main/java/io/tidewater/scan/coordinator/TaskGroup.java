package io.tidewater.scan.coordinator;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.scan.engine.BufferedPage;
import io.tidewater.scan.task.ScanProtocol;
import io.tidewater.scan.task.ScanProtocol.Task;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs some tasks of one scan, each once. Most nodes have one task, and answer it soon and in one page. Those tasks start with
 * one question and end on the scan's own thread. Only the others get a thread and a hedge.
 */
final class TaskGroup {
    private static final int MAX_STRAGGLERS = 6;
    private static final long PROMPT_MILLIS = 100;

    /** Hears of a task that failed, on any thread. If it cannot be tried again, the scan has failed too. */
    interface Failures {
        void add(String node, Task task, TidewaterException failure);
    }

    private record Turn(HedgedTask task, List<FilePart> parts, FileQueue queue) {}

    private final Scan.Dependencies dependencies;
    private final ScanResult result;
    private final Consumer<BufferedPage> rows;
    private final BiFunction<String, Task, List<String>> ableNodes;
    private final Failures failures;
    private final Queue<PositionRanges> covered = new ConcurrentLinkedQueue<>();
    private final AtomicInteger awaited = new AtomicInteger();

    /** @param ableNodes names the nodes that could run a node's task, the best first */
    TaskGroup(
            Scan.Dependencies dependencies,
            ScanResult result,
            Consumer<BufferedPage> rows,
            BiFunction<String, Task, List<String>> ableNodes,
            Failures failures) {
        this.dependencies = dependencies;
        this.result = result;
        this.rows = rows;
        this.ableNodes = ableNodes;
        this.failures = failures;
    }

    /**
     * Blocks until the hot ranges and the queue's files have been tried. A node's first task has its hot ranges.
     *
     * @return the hot ranges that each task covered
     */
    List<PositionRanges> run(
            Map<String, PositionRanges> hot, FileQueue queue, BiFunction<PositionRanges, List<FilePart>, Task> tasks) {
        result.awaitReader();
        result.check();
        Set<String> nodes = new HashSet<>(hot.keySet());
        nodes.addAll(queue.nodes());
        BiFunction<String, PositionRanges, @Nullable Turn> next = (node, ranges) -> {
            List<FilePart> parts = queue.take(node);
            return parts.isEmpty() && ranges.isEmpty()
                    ? null
                    : new Turn(
                            new HedgedTask(dependencies, result, node, tasks.apply(ranges, parts), rows), parts, queue);
        };
        List<Turn> single = new ArrayList<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (String node : nodes) {
                Turn first = next.apply(node, hot.getOrDefault(node, PositionRanges.EMPTY));
                Supplier<@Nullable Turn> more = () -> {
                    if (queue.mayHaveMoreFor(node)) {
                        result.awaitReader();
                    }
                    return result.hasFailed() ? null : next.apply(node, PositionRanges.EMPTY);
                };
                if (first != null && queue.mayHaveMoreFor(node)) {
                    threads.execute(() -> finishAll(first, more));
                    for (int lane = 1; lane < queue.tasksAtOnce(); lane++) {
                        threads.execute(() -> finishAll(more.get(), more));
                    }
                } else if (first != null) {
                    single.add(first);
                }
            }
            HedgedTask.startTogether(single.stream().map(Turn::task).toList());
            finishPromptOnes(single, threads).forEach(late -> threads.execute(() -> finish(late)));
        }
        return List.copyOf(covered);
    }

    /** Returns those that have not answered yet. */
    private Set<Turn> finishPromptOnes(List<Turn> started, ExecutorService threads) {
        BlockingQueue<Turn> answered = new LinkedBlockingQueue<>();
        started.forEach(turn -> turn.task().original().whenStarted(() -> answered.add(turn)));
        Set<Turn> waiting = Collections.newSetFromMap(new IdentityHashMap<>());
        waiting.addAll(started);
        Deadline prompt = Deadline.afterMillis(PROMPT_MILLIS);
        try {
            while (!waiting.isEmpty()) {
                Turn turn = answered.poll(prompt.remainingMillis(), TimeUnit.MILLISECONDS);
                if (turn == null) {
                    break;
                }
                waiting.remove(turn);
                if (turn.task().original().isOver()) {
                    finish(turn);
                } else {
                    threads.execute(() -> finish(turn));
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            result.close();
        }
        return waiting;
    }

    private void finishAll(@Nullable Turn first, Supplier<@Nullable Turn> more) {
        for (Turn turn = first; turn != null; turn = more.get()) {
            finish(turn);
        }
    }

    private void finish(Turn turn) {
        HedgedTask task = turn.task();
        String node = task.original().node();
        awaited.incrementAndGet();
        try {
            ScanProtocol.End end = task.run(
                    () -> isStraggler() ? idleStandIn(node, turn) : null, () -> ableNodes.apply(node, task.task()));
            turn.queue()
                    .finished(
                            node,
                            turn.parts(),
                            task.deliveredBytes(),
                            end.cold().micros());
            result.countTask(end);
            covered.add(end.covered());
        } catch (RuntimeException | Error e) {
            TidewaterException failure = TidewaterException.from(e);
            // Another node would have to spare the time that this one could not.
            boolean isRefused =
                    failure.code() == ErrorCode.OVERLOADED && task.task().job().yields();
            if (task.hasDelivered()
                    || isRefused
                    || !failure.code().isTransient()
                    || result.deadline().hasPassed()) {
                result.fail(failure);
            }
            turn.queue().failed(node, turn.parts());
            failures.add(node, task.task(), failure);
        } finally {
            awaited.decrementAndGet();
        }
    }

    /** While every node has files waiting, the store may be what is slow, and a hedge would fetch the same bytes again. */
    private @Nullable String idleStandIn(String slow, Turn turn) {
        Task task = turn.task().task();
        return ableNodes.apply(slow, task).stream()
                .filter(node -> !node.equals(slow))
                .findFirst()
                .filter(node -> ReadPlanner.mayHedge(task) && !turn.queue().isBusy(node))
                .orElse(null);
    }

    /** When many tasks are late the whole cluster is slow, and hedges would only double its work. */
    private boolean isStraggler() {
        return awaited.get() <= MAX_STRAGGLERS;
    }
}
