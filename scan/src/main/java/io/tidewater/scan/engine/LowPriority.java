package io.tidewater.scan.engine;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadFactory;

/**
 * Threads that yield the CPU to all others, which takes no privilege. They cannot get their priority back, and pass it on to any
 * thread that they start. So they are only for the engine's process, where no shared pool grows from them.
 */
public final class LowPriority {
    /** Such a thread gets a tenth of a busy core, so a long query still ends, and lets go of the locks that it holds. */
    public static final int NICENESS = 10;

    private static final int PRIO_PROCESS = 0;
    private static final int CALLING_THREAD = 0;

    private LowPriority() {}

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
