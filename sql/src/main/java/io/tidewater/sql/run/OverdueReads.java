package io.tidewater.sql.run;

import io.tidewater.scan.engine.QueryErrors;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Watches a node's short reads from a thread that does nothing else, since those of their paths are late just when the reads are. A read
 * ends at its deadline, whatever it waits for. Before that, one that is late may try the next path as well, and keeps its place in the first.
 *
 * <p>The whole cluster has only a few second tries under way, so there are fewer each second the longer they take. There are next to
 * none while they do not come first. Any thread may call.
 */
final class OverdueReads {
    static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    static final int TRIES_IN_CLUSTER = 48;

    /** After a try that was in vain, its node rests so many times as long as that took. */
    private static final int REST_FACTOR = 10;

    private static final long MAX_VAIN_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long TICK_MILLIS = 100;

    /** A path's own error says more, and comes at about the deadline. */
    private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS);

    /** Starts the second try, if the read has use for one, and gives whether it has answered first. */
    interface SecondTry extends Supplier<CompletableFuture<Boolean>> {}

    private static final class Watched {
        final long beganNanos;
        final long dueNanos;

        // Null once they are of no more use, so that what they hold can be collected.
        volatile @Nullable CompletableFuture<?> answer;
        volatile @Nullable SecondTry secondTry;

        Watched(long beganNanos, long dueNanos, CompletableFuture<?> answer, SecondTry secondTry) {
            this.beganNanos = beganNanos;
            this.dueNanos = dueNanos;
            this.answer = answer;
            this.secondTry = secondTry;
        }
    }

    private final IntSupplier nodeCount;
    private final LongSupplier clockNanos;
    private final Executor nextTick;
    private final Queue<Watched> open = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isTickDue = new AtomicBoolean();
    private final AtomicInteger tries = new AtomicInteger();
    private volatile long restUntilNanos;

    OverdueReads(IntSupplier nodeCount) {
        this(
                nodeCount,
                System::nanoTime,
                CompletableFuture.delayedExecutor(TICK_MILLIS, TimeUnit.MILLISECONDS, Runnable::run));
    }

    OverdueReads(IntSupplier nodeCount, LongSupplier clockNanos, Executor nextTick) {
        this.nodeCount = nodeCount;
        this.clockNanos = clockNanos;
        this.nextTick = nextTick;
        restUntilNanos = clockNanos.getAsLong();
    }

    void watch(CompletableFuture<?> answer, long beganNanos, int timeoutMillis, SecondTry secondTry) {
        if (answer.isDone()) {
            return;
        }
        Watched read = new Watched(
                beganNanos, beganNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMillis) + GRACE_NANOS, answer, secondTry);
        answer.whenComplete((_, _) -> {
            read.answer = null;
            read.secondTry = null;
        });
        open.add(read);
        tickSoon();
    }

    private void tickSoon() {
        if (!isTickDue.get() && isTickDue.compareAndSet(false, true)) {
            nextTick.execute(this::tick);
        }
    }

    private void tick() {
        isTickDue.set(false);
        long now = clockNanos.getAsLong();
        boolean isAnyOpen = false;
        for (Iterator<Watched> each = open.iterator(); each.hasNext(); ) {
            Watched read = each.next();
            CompletableFuture<?> answer = read.answer;
            if (answer == null) {
                each.remove();
            } else if (now - read.dueNanos >= 0) {
                each.remove();
                answer.completeExceptionally(
                        QueryErrors.overloaded("This read's time ran out while the nodes were busy"));
            } else {
                isAnyOpen = true;
                // Under a flood, reads come as fast as this goes over them.
                if (read.beganNanos - now > 0) {
                    break;
                }
                if (now - read.beganNanos >= LATE_NANOS) {
                    tryAgain(read, now);
                }
            }
        }
        if (isAnyOpen) {
            tickSoon();
        }
    }

    private void tryAgain(Watched read, long nowNanos) {
        SecondTry secondTry = read.secondTry;
        int nodes = Math.max(1, nodeCount.getAsInt());
        if (secondTry == null
                || tries.get() >= Math.max(1, TRIES_IN_CLUSTER / nodes)
                || nowNanos - restUntilNanos < 0) {
            return;
        }
        read.secondTry = null;
        CompletableFuture<Boolean> end =
                CompletableFuture.completedFuture(secondTry).thenCompose(SecondTry::get);
        tries.incrementAndGet();
        end.whenComplete((wasFirst, _) -> {
            // Among many nodes each has only part of a place, and rests for the others' share of the time.
            long endNanos = clockNanos.getAsLong();
            long restNanos = (endNanos - nowNanos) * Math.max(0, nodes - TRIES_IN_CLUSTER) / TRIES_IN_CLUSTER;
            restNanos +=
                    Boolean.TRUE.equals(wasFirst) ? 0 : REST_FACTOR * Math.min(endNanos - nowNanos, MAX_VAIN_NANOS);
            if (endNanos + restNanos - restUntilNanos > 0) {
                restUntilNanos = endNanos + restNanos;
            }
            tries.decrementAndGet();
        });
    }
}
