package io.tidewater.core.wire;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;

/** Event loops that each obey a {@link Pacer}. */
final class PacedLoops extends MultiThreadIoEventLoopGroup {

    PacedLoops(int threads, ThreadFactory factory, IoHandlerFactory handlers) {
        super(threads, factory, handlers);
    }

    @Override
    protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlers, Object... arguments) {
        return new SingleThreadIoEventLoop(this, executor, handlers) {
            private final Pacer pacer = new Pacer(System.nanoTime());

            @Override
            protected int runIo() {
                long restNanos = pacer.restNanos(System.nanoTime(), getNumOfRegisteredChannels());
                if (restNanos > 0 && !hasTasks()) {
                    LockSupport.parkNanos(restNanos);
                }
                long startNanos = System.nanoTime();
                int readySockets = super.runIo();
                pacer.polled(startNanos, readySockets);
                return readySockets;
            }
        };
    }
}
