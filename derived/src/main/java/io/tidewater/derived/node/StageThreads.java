package io.tidewater.derived.node;

import io.tidewater.scan.task.FallbackBudget;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.task.Threads;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * The threads of all stages on a node. Their number goes by the cores, not by the stages. Each kind of work has its own, so
 * that neither a backfill nor a slow store holds up the steps that follow new rows.
 */
public final class StageThreads implements AutoCloseable {
    /** For tasks that only wait for the store or for other nodes. */
    public final Threads waiting = Threads.virtual("stage");

    /** Notes positions, which takes no time and must not wait behind a step. */
    public final Threads marking = Threads.platform("stage-mark", 1);

    /** Works on hot rows, and never waits for the store. */
    public final Threads following;

    public final Threads shortening;
    public final Threads backfilling;

    /** Makes and folds the slices of layers, for the tables' committers. */
    public final Threads slicing;

    public final int slicingCount;

    /** These two only merge, for tasks that do their waiting elsewhere. */
    public final Threads saving;

    public final Threads merging;

    /** For reads that do a stage's work on hot rows. */
    public final FallbackBudget fallbackBudget;

    private final Background background;

    /** Bounded by its callers: the reads that query admission lets in, and brief clean-up. */
    private final ExecutorService pool = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("stage-read-", 0).factory());

    public StageThreads(NodeContext node) {
        this.background = node.background();
        this.fallbackBudget = new FallbackBudget(node.cores(), System::nanoTime);
        int quarter = node.cores() / 4;
        this.following = Threads.platform("stage-step", Math.max(4, node.cores() / 2));
        this.shortening = Threads.platform("stage-chain", Math.max(2, quarter));
        this.backfilling = Threads.platform("stage-gaps", Math.max(2, quarter));
        this.slicingCount = Math.max(1, quarter);
        this.slicing = Threads.platform("stage-backfill-slice", slicingCount);
        this.saving = Threads.platform("stage-save", Math.max(2, quarter));
        this.merging = Threads.platform("stage-merge", Math.max(1, quarter));
    }

    public ExecutorService pool() {
        return pool;
    }

    /** For clean-up: after {@link #close} the task runs on the caller's thread. */
    public void runSoon(Runnable task) {
        try {
            pool.execute(task);
        } catch (RejectedExecutionException _) {
            task.run();
        }
    }

    /** After {@link #close} the task never runs. */
    public Future<?> runAfter(long delayNanos, Runnable task) {
        return background.after(delayNanos, waiting, task);
    }

    /** Waits for running tasks, which use the engine and the hot tier, so that those can be closed next. */
    @Override
    public void close() {
        pool.shutdownNow();
        List.of(marking, following, shortening, saving, backfilling, slicing, merging, waiting)
                .forEach(Threads::close);
        try {
            pool.awaitTermination(10, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
