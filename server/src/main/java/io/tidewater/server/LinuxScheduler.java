package io.tidewater.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;

/** The system calls that set how a thread of this process is scheduled. Each says whether the process had the right. */
final class LinuxScheduler {
    static final int CALLING_THREAD = 0;

    enum Policy {
        ORDINARY(0, 0),
        REAL_TIME(2, 1),
        IDLE(5, 0);

        private final int number;
        private final int priority;

        Policy(int number, int priority) {
            this.number = number;
            this.priority = priority;
        }
    }

    private static final int PRIO_PROCESS = 0;
    private static final int SCHED_RESET_ON_FORK = 0x4000_0000;

    private final MethodHandle setScheduler = function("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS);
    private final MethodHandle getScheduler = function("sched_getscheduler", JAVA_INT);
    private final MethodHandle setPriority = function("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);

    /** The threads that this one starts inherit neither real time nor a negative niceness, but they do inherit {@link Policy#IDLE}. */
    boolean set(int threadId, Policy policy) {
        try (Arena arena = Arena.ofConfined()) {
            // Some C libraries read a longer structure, whose first field is the priority.
            var parameters = arena.allocate(JAVA_INT, 16);
            parameters.set(JAVA_INT, 0, policy.priority);
            return (int) setScheduler.invokeExact(threadId, policy.number | SCHED_RESET_ON_FORK, parameters) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call sched_setscheduler", e);
        }
    }

    boolean isIdle(int threadId) {
        try {
            return ((int) getScheduler.invokeExact(threadId) & ~SCHED_RESET_ON_FORK) == Policy.IDLE.number;
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call sched_getscheduler", e);
        }
    }

    boolean setNiceness(int threadId, int niceness) {
        try {
            return (int) setPriority.invokeExact(PRIO_PROCESS, threadId, niceness) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call setpriority", e);
        }
    }

    private static MethodHandle function(String name, MemoryLayout... arguments) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
    }
}
