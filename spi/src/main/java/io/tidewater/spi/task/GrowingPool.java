package io.tidewater.spi.task;

import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Gives each task a thread, up to a limit, but starts only one at a time. The JVM has one line for all starts, and on saturated
 * cores each takes long. With a crowd of statements in that line, a thread that writes or elections need would wait behind them all.
 */
public final class GrowingPool extends ThreadPoolExecutor {
    private static final long IDLE_SECONDS = 30;

    private final Lock growing = new ReentrantLock(true);

    public GrowingPool(int maxThreads, ThreadFactory factory) {
        super(0, maxThreads, IDLE_SECONDS, TimeUnit.SECONDS, new SynchronousQueue<>(), factory);
    }

    @Override
    public void execute(Runnable task) {
        boolean takenByIdleThread = !isShutdown() && getQueue().offer(task);
        if (!takenByIdleThread) {
            growing.lock();
            try {
                super.execute(task);
            } finally {
                growing.unlock();
            }
        }
    }
}
