package io.tidewater.cuts;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Runs blocking actors one at a time, in an order that a seed decides. An actor gives way before and after each request. A request can be lost,
 * lose its answer, or arrive again much later.
 */
final class Interleaving {
    private record Step(double time, Runnable action) {}

    final SplittableRandom random;
    private final Queue<Step> ready = new PriorityQueue<>(Comparator.comparingDouble(Step::time));
    private double now;
    private final Semaphore idle = new Semaphore(0);
    private final List<Throwable> failures = new ArrayList<>();
    private boolean hasFaults = true;

    Interleaving(long seed) {
        random = new SplittableRandom(seed);
    }

    private void after(double mostDelay, Runnable action) {
        ready.add(new Step(now + random.nextDouble(mostDelay), action));
    }

    /** The delay is in units of a usual request's time. */
    void spawn(double mostDelay, Runnable actor) {
        after(mostDelay, () -> {
            Thread.startVirtualThread(() -> {
                try {
                    actor.run();
                } catch (RuntimeException | AssertionError e) {
                    failures.add(e);
                } finally {
                    idle.release();
                }
            });
            idle.acquireUninterruptibly();
        });
    }

    /** Mostly the actor goes on soon, and sometimes only after a long pause. */
    private void giveWay() {
        Semaphore resumed = new Semaphore(0);
        after(random.nextInt(12) == 0 ? 30 : 1, () -> {
            resumed.release();
            idle.acquireUninterruptibly();
        });
        idle.release();
        resumed.acquireUninterruptibly();
    }

    <T> T request(Supplier<T> effect) {
        giveWay();
        int fate = hasFaults ? random.nextInt(30) : -1;
        if (fate == 0 || fate == 1) {
            after(60, () -> {
                try {
                    var _ = effect.get();
                } catch (TidewaterException _) {
                    // Nobody hears the answer.
                }
            });
        }
        if (fate == 0) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The request is late");
        }
        T answer = effect.get();
        giveWay();
        if (fate == 2) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The answer is lost");
        }
        return answer;
    }

    /** Runs all actors to their end. Later ones meet no faults. */
    void finish() {
        while (!ready.isEmpty()) {
            now = ready.element().time;
            ready.remove().action.run();
        }
        hasFaults = false;
        if (!failures.isEmpty()) {
            throw new AssertionError(failures.getFirst());
        }
    }
}
