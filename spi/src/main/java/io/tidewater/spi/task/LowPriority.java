package io.tidewater.spi.task;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.tidewater.core.TidewaterException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;

/**
 * Threads that yield the CPU to all others, which takes no privilege. They cannot get their priority back, and pass it on to any
 * thread that they start. So they are only for the engine's process, and for computations from which no shared pool grows.
 */
public final class LowPriority {
    /** Such a thread gets a tenth of a busy core, so a long query still ends, and lets go of the locks that it holds. */
    public static final int NICENESS = 10;

    private static final int PRIO_PROCESS = 0;
    private static final int CALLING_THREAD = 0;

    private static final ThreadFactory HELPERS =
            threadsOf(Thread.ofPlatform().name("yielding-", 0).daemon().factory());

    private LowPriority() {}

    /** Runs a computation that starts no thread on one of these, and waits for its end. An interrupt is passed on, and stays set. */
    public static <T> T compute(Supplier<T> work) {
        FutureTask<T> task = new FutureTask<>(work::get);
        Thread helper = HELPERS.newThread(task);
        helper.start();
        boolean isInterrupted = false;
        while (helper.isAlive()) {
            try {
                helper.join();
            } catch (InterruptedException _) {
                isInterrupted = true;
                helper.interrupt();
            }
        }
        if (isInterrupted) {
            Thread.currentThread().interrupt();
        }
        if (task.state() == Future.State.SUCCESS) {
            return task.resultNow();
        }
        throw task.exceptionNow() instanceof RuntimeException failure
                ? failure
                : TidewaterException.from(task.exceptionNow());
    }

    /** Only Linux has a niceness for each thread. Elsewhere they are ordinary threads. */
    public static ThreadFactory threadsOf(ThreadFactory ordinary) {
        if (!System.getProperty("os.name").equals("Linux")) {
            return ordinary;
        }
        Linker linker = Linker.nativeLinker();
        MethodHandle setPriority = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("setpriority"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
        return work -> ordinary.newThread(() -> {
            try {
                // It fails only in a process that is lower already.
                int _ = (int) setPriority.invokeExact(PRIO_PROCESS, CALLING_THREAD, NICENESS);
            } catch (Throwable e) {
                throw new IllegalStateException("Cannot call setpriority", e);
            }
            work.run();
        });
    }
}
