package io.tidewater.spi.task;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks in order on up to so many threads, and gives each to the thread that was busy last. Its core still has the code and
 * the data in its cache, and threads that are not needed end. The JDK's pool goes round all its threads. See journal/burst-cpu.md.
 */
final class WarmPool extends AbstractExecutorService {
    private final int maxThreads;
    private final long idleNanos;
    private final ThreadFactory factory;

    // Guarded by this. Tasks wait only while no worker is idle.
    private final Deque<Runnable> waiting = new ArrayDeque<>();
    private final Deque<Worker> idle = new ArrayDeque<>();
    private final Set<Worker> workers = new HashSet<>();
    private boolean closed;

    WarmPool(int maxThreads, long idleNanos, ThreadFactory factory) {
        if (maxThreads <= 0) {
            throw new IllegalArgumentException("A pool needs a thread");
        }
        this.maxThreads = maxThreads;
        this.idleNanos = idleNanos;
        this.factory = factory;
    }

    @Override
    public void execute(Runnable task) {
        Worker worker;
        boolean isNew;
        synchronized (this) {
            if (closed) {
                throw new RejectedExecutionException("The pool is closed");
            }
            isNew = idle.isEmpty();
            if (isNew && workers.size() == maxThreads) {
                waiting.addLast(task);
                return;
            }
            worker = isNew ? new Worker() : idle.removeLast();
            workers.add(worker);
            worker.given = task;
        }
        if (isNew) {
            start(worker);
        } else {
            LockSupport.unpark(worker.thread);
        }
    }

    private void start(Worker worker) {
        try {
            worker.thread.start();
        } catch (RuntimeException | Error e) {
            remove(worker);
            throw e;
        }
    }

    private synchronized void remove(Worker worker) {
        idle.remove(worker);
        workers.remove(worker);
        notifyAll();
    }

    @Override
    public synchronized void shutdown() {
        closed = true;
        idle.forEach(worker -> LockSupport.unpark(worker.thread));
    }

    @Override
    public synchronized List<Runnable> shutdownNow() {
        shutdown();
        workers.forEach(worker -> worker.thread.interrupt());
        List<Runnable> dropped = List.copyOf(waiting);
        waiting.clear();
        return dropped;
    }

    @Override
    public synchronized boolean isShutdown() {
        return closed;
    }

    @Override
    public synchronized boolean isTerminated() {
        return closed && workers.isEmpty();
    }

    @Override
    public synchronized boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
        long endNanos = System.nanoTime() + unit.toNanos(timeout);
        while (!isTerminated() && endNanos - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, endNanos - System.nanoTime());
        }
        return isTerminated();
    }

    private final class Worker implements Runnable {
        @SuppressWarnings("NullAway") // The factory refuses no thread.
        final Thread thread = factory.newThread(this);

        /** Guarded by the pool. */
        @Nullable
        Runnable given;

        @Override
        public void run() {
            while (runNext()) {}
        }

        /** A method of its own, so that an idle thread keeps nothing of its last task alive. */
        private boolean runNext() {
            Runnable task = next();
            try {
                if (task != null) {
                    task.run();
                }
            } catch (Throwable failure) {
                thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
            }
            return task != null;
        }

        /** Null once it has left the pool. */
        private @Nullable Runnable next() {
            long endNanos = System.nanoTime() + idleNanos;
            for (boolean isListed = false; ; isListed = true) {
                synchronized (WarmPool.this) {
                    if (!closed) {
                        // An interrupt was meant for the last task.
                        Thread.interrupted();
                    }
                    Runnable task = given != null ? given : waiting.pollFirst();
                    given = null;
                    if (task != null) {
                        return task;
                    }
                    if (closed || endNanos - System.nanoTime() <= 0) {
                        remove(this);
                        return null;
                    }
                    if (!isListed) {
                        idle.addLast(this);
                    }
                }
                LockSupport.parkNanos(endNanos - System.nanoTime());
            }
        }
    }
}
