package io.tidewater.core.wire;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Event loops that each obey a {@link Pacer}. */
final class PacedLoops extends MultiThreadIoEventLoopGroup {
    private volatile Supplier<RoundSchedule> rounds = () -> RoundSchedule.NONE;

    PacedLoops(int threads, ThreadFactory factory, IoHandlerFactory handlers) {
        super(threads, factory, handlers);
    }

    void keepStepWith(Supplier<RoundSchedule> log) {
        rounds = log;
    }

    @Override
    protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlers, Object... arguments) {
        return new SingleThreadIoEventLoop(this, executor, handlers) {
            private final Pacer pacer = new Pacer(System.nanoTime());

            // The loop's thread, during a rest that a task ends.
            private final AtomicReference<@Nullable Thread> resting = new AtomicReference<>();

            @Override
            public void execute(Runnable task) {
                super.execute(task);
                LockSupport.unpark(resting.get() == null ? null : resting.getAndSet(null));
            }

            @Override
            protected int runIo() {
                if (!hasTasks()) {
                    rest();
                }
                long startNanos = System.nanoTime();
                int readySockets = super.runIo();
                pacer.polled(startNanos, System.nanoTime(), readySockets);
                return readySockets;
            }

            private void rest() {
                long nowNanos = System.nanoTime();
                long inStepNanos = pacer.restInStepNanos(nowNanos, getNumOfRegisteredChannels(), rounds.get());
                if (inStepNanos == 0) {
                    LockSupport.parkNanos(pacer.restNanos(nowNanos, getNumOfRegisteredChannels()));
                    return;
                }
                resting.set(Thread.currentThread());
                if (!hasTasks()) {
                    LockSupport.parkNanos(inStepNanos);
                }
                resting.set(null);
            }
        };
    }
}
