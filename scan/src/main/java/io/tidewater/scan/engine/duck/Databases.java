package io.tidewater.scan.engine.duck;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The process's database, which is replaced when its spill files must go. Statements share those files, and DuckDB neither clears
 * a block that it frees nor deletes a file while any block is in use. Any thread may call.
 */
final class Databases {
    private static final long SHARE_AGAIN_MILLIS = 20;

    private final Supplier<Database> opener;
    private final long memoryBytes;

    private final AtomicBoolean isRenewing = new AtomicBoolean();
    private final Map<Thread, CompletableFuture<Boolean>> running = new ConcurrentHashMap<>();
    private volatile Database current;

    Databases(Supplier<Database> opener, long memoryBytes) {
        this.opener = opener;
        this.memoryBytes = memoryBytes;
        current = opener.get();
    }

    void withSession(Consumer<DuckSession> work) {
        CompletableFuture<Boolean> ended = new CompletableFuture<>();
        // It counts as running before it takes a database, so a renewal cannot miss it.
        running.put(Thread.currentThread(), ended);
        try {
            current.withSession(work);
        } catch (TidewaterException e) {
            if (e.code() == ErrorCode.OVERLOADED) {
                current.returnFreedMemory();
            }
            throw e;
        } finally {
            running.remove(Thread.currentThread());
            ended.complete(true);
        }
    }

    /** It does nothing during a renewal, so the node asks until the files are gone. */
    void renewOn(Executor threads) {
        if (!isRenewing.getAndSet(true)) {
            threads.execute(this::renew);
        }
    }

    /**
     * No statement waits, since one may feed another. The two databases share the memory while both are in use, so a lone long
     * statement is first let end.
     */
    private void renew() {
        whenRunningEnd().join();
        Database former = current;
        Database next = opener.get();
        share(former, next);
        current = next;
        CompletableFuture<?> unused = whenRunningEnd();
        while (!unused.isDone()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(SHARE_AGAIN_MILLIS));
            share(former, next);
        }
        former.close();
        next.limitMemory(memoryBytes);
        isRenewing.set(false);
    }

    /** Each may have half, and whatever the other does not use. */
    private void share(Database former, Database next) {
        former.limitMemory(Math.max(memoryBytes / 2, memoryBytes - next.usedBytes()));
        next.limitMemory(Math.max(memoryBytes / 2, memoryBytes - former.usedBytes()));
    }

    private CompletableFuture<?> whenRunningEnd() {
        return CompletableFuture.allOf(running.values().toArray(CompletableFuture<?>[]::new));
    }
}
