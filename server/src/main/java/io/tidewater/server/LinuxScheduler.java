package io.tidewater.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;

/** Sets how a thread of this process shares the cores. Every thread stays in Linux's fair class, so none can shut another out. */
final class LinuxScheduler {
    static final int CALLING_THREAD = 0;

    /** Stands for the kernel's own slice. */
    static final long USUAL_SLICE = 0;

    /** Older C libraries have no function for {@code sched_setattr}, so it is called by its number. */
    private static final Map<String, Long> SET_ATTRIBUTES = Map.of("amd64", 314L, "aarch64", 274L);

    // The first version of struct sched_attr. Its policy stays 0, which is the fair class.
    private static final int ATTRIBUTES_BYTES = 48;
    private static final int FLAGS_OFFSET = 8;
    private static final int NICENESS_OFFSET = 16;
    private static final int SLICE_OFFSET = 24;
    private static final long RESET_ON_FORK = 1;
    private static final int PRIO_PROCESS = 0;

    private final long callNumber = SET_ATTRIBUTES.getOrDefault(System.getProperty("os.arch"), -1L);
    private final MethodHandle systemCall = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1));
    private final MethodHandle getPriority = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("getpriority"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

    int niceness(int threadId) {
        try {
            return (int) getPriority.invokeExact(PRIO_PROCESS, threadId);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call getpriority", e);
        }
    }

    /**
     * The threads that this one starts inherit neither the slice nor a negative niceness.
     *
     * @param sliceNanos from Linux 6.12, a thread that wakes takes the core at once from one with a longer slice, unless it has had more
     *     than its share. Earlier kernels ignore it
     * @return whether the process had the right, which only a lower niceness needs
     */
    boolean set(int threadId, int niceness, long sliceNanos) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
            attributes.set(JAVA_LONG, FLAGS_OFFSET, RESET_ON_FORK);
            attributes.set(JAVA_INT, NICENESS_OFFSET, niceness);
            attributes.set(JAVA_LONG, SLICE_OFFSET, sliceNanos);
            return (long) systemCall.invokeExact(callNumber, (long) threadId, attributes, 0L) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call sched_setattr", e);
        }
    }
}
