package io.tidewater.scan.worker;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.node.HeapBudget;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.node.SpareMemory;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Counts the footers that readers parse and hold, whether or not the cache has them too. A reader that gets little reads few files at
 * a time, so none waits for what another holds. journal/footer-budgets.md has the reasons. Any thread may call.
 */
final class FooterMemory {
    /** So much, or one footer, a reader may borrow while others hold all that is spare. */
    private static final long LEAST_HELD_BYTES = 128 << 10;

    private static final long MAX_WAIT_MILLIS = 30_000;

    private final SpareMemory held;
    private final long mostHeldBytes;
    private final HeapBudget borrowed;
    private final SpareMemory beingParsed;
    private final int mostParsedBytes;
    private final Semaphore parsing;

    FooterMemory(MemoryPool pool) {
        long stepBytes = pool.stepBytes();
        held = pool.newSpare(stepBytes / 4, stepBytes);
        mostHeldBytes = stepBytes / 4;
        borrowed = pool.newBudget(0);
        mostParsedBytes = Math.clamp(stepBytes / 4, 1, Integer.MAX_VALUE);
        beingParsed = pool.newSpare();
        parsing = new Semaphore(mostParsedBytes, true);
    }

    /** The room for parsing one footer. */
    interface Turn extends AutoCloseable {
        @Override
        void close();
    }

    /** Waits for room, or fails with OVERLOADED. A large footer is parsed alone, and borrows the rest. The caller waits for nothing else meanwhile. */
    Turn toParse(long bytes, Deadline deadline) {
        int permits = Math.clamp(bytes, 1, mostParsedBytes);
        try {
            if (!parsing.tryAcquire(
                    permits, deadline.atMostMillis(MAX_WAIT_MILLIS).remainingMillis(), TimeUnit.MILLISECONDS)) {
                throw QueryErrors.overloaded("This node's memory for the footers of files is in use; retry later");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The node is stopping", e);
        }
        beingParsed.take(permits);
        HeapBudget.Claim beyond = borrowed.newClaim();
        Turn turn = () -> {
            beyond.close();
            beingParsed.giveBack(permits);
            parsing.release(permits);
        };
        try {
            beyond.resize(Math.max(0, bytes - permits));
            return turn;
        } catch (RuntimeException e) {
            turn.close();
            throw e;
        }
    }

    /** The footers of one reader's open files. */
    final class Holding implements AutoCloseable {
        private final SpareMemory.Loan loan = held.newLoan();
        private final HeapBudget.Claim claim = borrowed.newClaim();

        // Guarded by this.
        private long lentBytes;
        private long claimedBytes;

        /** False if the reader must do with fewer files. It fails with OVERLOADED if there is no room even for a few. */
        synchronized boolean tryAdd(long bytes) {
            long heldBytes = lentBytes + claimedBytes;
            if (lentBytes + bytes <= mostHeldBytes && loan.tryResize(lentBytes + bytes)) {
                lentBytes += bytes;
            } else if (heldBytes == 0 || heldBytes + bytes <= LEAST_HELD_BYTES) {
                claim.resize(claimedBytes + bytes);
                claimedBytes += bytes;
            } else {
                return false;
            }
            return true;
        }

        @Override
        public void close() {
            loan.close();
            claim.close();
        }
    }
}
