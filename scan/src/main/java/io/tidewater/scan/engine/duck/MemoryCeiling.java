package io.tidewater.scan.engine.duck;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidewater.scan.engine.ProcessMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.Executor;

/**
 * While a client's result is under way beside another statement, has Linux refuse the memory for which the node would kill this process. The statement that asks for
 * it then fails alone. RLIMIT_DATA counts what is reserved rather than used, so it is set anew every few milliseconds, to what is
 * reserved and the room that is left.
 */
final class MemoryCeiling {
    private static final int RLIMIT_DATA = 2;
    private static final long ADJUST_MILLIS = 5;

    /** What has been reserved is touched later. */
    private static final long MARGIN_BYTES = 24 << 20;

    /** The JVM cannot do without some. */
    private static final long MIN_ROOM_BYTES = 2 << 20;

    private final MethodHandle setLimit = function("setrlimit");
    private final MemorySegment limits = Arena.global().allocate(JAVA_LONG, 2);
    private final long inherited;
    private final long maxBytes;
    private int statements;
    private int results;
    private boolean isSet;

    MemoryCeiling(long maxBytes) {
        this.maxBytes = maxBytes;
        call(function("getrlimit"));
        inherited = limits.get(JAVA_LONG, 0);
        Thread.ofPlatform().name("ceiling").daemon().start(this::follow);
    }

    /** So many statements have begun, and so many of their results. Those that have ended count as negative. */
    synchronized void add(int moreStatements, int moreResults) {
        statements += moreStatements;
        results += moreResults;
        adjust();
        if (isNeeded()) {
            notifyAll();
        }
    }

    /** A new thread's stack counts too, though little of it is ever used. */
    Executor sparing(Executor threads) {
        return work -> {
            synchronized (this) {
                lift();
                threads.execute(work);
                adjust();
            }
        };
    }

    private synchronized void follow() {
        try {
            while (true) {
                wait(isNeeded() ? ADJUST_MILLIS : 0);
                adjust();
            }
        } catch (InterruptedException _) {
            lift();
        }
    }

    private boolean isNeeded() {
        return results > 0 && statements > 1;
    }

    private void adjust() {
        if (!isNeeded()) {
            lift();
            return;
        }
        ProcessMemory memory = ProcessMemory.of(ProcessHandle.current().pid());
        long bytes =
                memory.reservedBytes() + Math.max(MIN_ROOM_BYTES, maxBytes - MARGIN_BYTES - memory.residentBytes());
        if (memory.reservedBytes() > 0 && Long.compareUnsigned(bytes, inherited) < 0) {
            set(bytes);
        }
    }

    private void lift() {
        if (isSet) {
            set(inherited);
        }
    }

    private void set(long bytes) {
        isSet = bytes != inherited;
        limits.set(JAVA_LONG, 0, bytes);
        call(setLimit);
    }

    private void call(MethodHandle function) {
        try {
            int _ = (int) function.invokeExact(RLIMIT_DATA, limits);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot reach RLIMIT_DATA", e);
        }
    }

    private static MethodHandle function(String name) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));
    }
}
