package io.tidewater.query.scan;

import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.query.scan.ScanProtocol.Task;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs some tasks of one scan, each once. Most nodes have one task, and answer it soon and in one page. Those tasks start with
 * one question and end on the scan's own thread. Only the others get a thread and a hedge.
 */
final class Wave {
    private static final int TASKS_PER_NODE = 2;
    private static final long PROMPT_MILLIS = 100;

    /** Hears of a task that failed, on any thread. If it cannot be tried again, the scan has failed too. */
    interface Failures {
        void add(String node, Task task, TidewaterException failure);
    }

    private final Scan.Tools tools;
    private final ScanResult result;
    private final Consumer<ColumnBatch> rows;
    private final BiFunction<String, Task, @Nullable String> standIns;
    private final Failures failures;
    private final Map<String, List<HedgedTask>> tasksByNode = new HashMap<>();
    private final Queue<PositionRanges> covered = new ConcurrentLinkedQueue<>();

    /** @param standIns names another node that could run a slow node's task, or gives null */
    Wave(
            Scan.Tools tools,
            ScanResult result,
            Consumer<ColumnBatch> rows,
            BiFunction<String, Task, @Nullable String> standIns,
            Failures failures) {
        this.tools = tools;
        this.result = result;
        this.rows = rows;
        this.standIns = standIns;
        this.failures = failures;
    }

    void add(String node, Task task) {
        tasksByNode.computeIfAbsent(node, _ -> new ArrayList<>(1)).add(new HedgedTask(tools, result, node, task, rows));
    }

    /** Blocks until all have ended. Returns the hot ranges that each covered. */
    List<PositionRanges> run() {
        result.check();
        List<HedgedTask> single = new ArrayList<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (List<HedgedTask> ofNode : tasksByNode.values()) {
                if (ofNode.size() == 1) {
                    single.add(ofNode.getFirst());
                } else {
                    Semaphore slots = new Semaphore(TASKS_PER_NODE);
                    ofNode.forEach(task -> threads.execute(() -> runInTurn(task, slots)));
                }
            }
            HedgedTask.startTogether(single);
            finishPromptOnes(single, threads).forEach(late -> threads.execute(() -> finish(late)));
        }
        return List.copyOf(covered);
    }

    /** Returns those that have not answered yet. */
    private Set<HedgedTask> finishPromptOnes(List<HedgedTask> started, ExecutorService threads) {
        BlockingQueue<HedgedTask> answered = new LinkedBlockingQueue<>();
        started.forEach(task -> task.original().whenStarted(() -> answered.add(task)));
        Set<HedgedTask> waiting = new HashSet<>(started);
        Deadline prompt = Deadline.afterMillis(PROMPT_MILLIS);
        try {
            while (!waiting.isEmpty()) {
                HedgedTask task = answered.poll(prompt.remainingMillis(), TimeUnit.MILLISECONDS);
                if (task == null) {
                    break;
                }
                waiting.remove(task);
                if (task.original().isOver()) {
                    finish(task);
                } else {
                    threads.execute(() -> finish(task));
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            result.close();
        }
        return waiting;
    }

    private void runInTurn(HedgedTask task, Semaphore slots) {
        slots.acquireUninterruptibly();
        try {
            finish(task);
        } finally {
            slots.release();
        }
    }

    private void finish(HedgedTask task) {
        String node = task.original().node();
        try {
            ScanProtocol.End end = task.run(() -> standIns.apply(node, task.task()));
            result.countTask(end);
            covered.add(end.covered());
        } catch (RuntimeException | Error e) {
            TidewaterException failure = TidewaterException.from(e);
            if (task.hasDelivered()
                    || !failure.code().isTransient()
                    || result.deadline().hasPassed()) {
                result.fail(failure);
            }
            failures.add(node, task.task(), failure);
        }
    }
}
