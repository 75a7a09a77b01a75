package io.tidewater.core.wire;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;

/** Event loops that may run at real-time priority. */
class Loops extends MultiThreadIoEventLoopGroup {
    /** With more, a thread that has lost its core finds another. */
    private static final int MAX_CROWDED_CORES = 4;

    Loops(int threads, ThreadFactory factory, IoHandlerFactory handlers) {
        super(threads, factory, handlers);
    }

    @Override
    protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlers, Object... arguments) {
        return new Loop(this, executor, handlers);
    }

    static class Loop extends SingleThreadIoEventLoop {
        Loop(Loops group, Executor executor, IoHandlerFactory handlers) {
            super(group, executor, handlers);
        }

        /**
         * Netty's own queue spins while another thread is halfway through an offer. Real-time loops on every core would keep that
         * thread, and the whole machine, waiting for tenths of a second. See {@code journal/priority-inversion.md}.
         */
        @Override
        protected Queue<Runnable> newTaskQueue(int maxPendingTasks) {
            return Runtime.getRuntime().availableProcessors() <= MAX_CROWDED_CORES
                    ? new ConcurrentLinkedQueue<>()
                    : super.newTaskQueue(maxPendingTasks);
        }
    }
}
