package io.tidewater.scan.worker;

import io.tidewater.core.Deadline;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.node.SpareMemory;
import org.jspecify.annotations.Nullable;

/** The heap that one task holds. A task waits for it before it reads more than a few rows. The task's thread owns it. */
final class TaskMemory implements AutoCloseable {
    /** A step of rows, decoded and packed, with a page and either the groups of a rollup or the rows picked for DuckDB. */
    private static final long TASK_BYTES = 10 << 20;

    /** That covers a row, or a page of a file, of up to this size. */
    private static final long USUAL_BYTES = 2 << 20;

    /** A larger one is at once decoded, packed, in a page and in a message. */
    private static final int COPIES = 4;

    /** A lookup that needs no more waits in a line of its own. */
    static final long LOOKUP_BYTES = 2 << 20;

    /** A task that reads more rows is long. */
    static final long SHORT_ROWS = 32_768;

    private static final long MAX_WAIT_MILLIS = 30_000;

    /**
     * Tasks that wait would fill the node's pool to the brim, and writes, which do not wait, would be refused. So they have a part of it.
     * Long tasks may take only two thirds of that, and wait in a line of their own. Those of long queries may take two thirds
     * of theirs in turn, so a dashboard's aggregate does not wait for an analyst's scan. Small lookups have a part beside
     * all those, since on a small node a single scan fills them.
     *
     * @param aside lends to tasks that have stood still, and so may again
     */
    record Pools(
            MemoryPool node,
            MemoryPool lookups,
            MemoryPool part,
            MemoryPool longTasks,
            MemoryPool longQueries,
            SpareMemory aside) {
        static Pools of(MemoryPool node) {
            // Requests may take two thirds of a pool, which makes three quarters of what the node's are sure of.
            return new Pools(
                    node,
                    new MemoryPool(node.stepBytes() * 3 / 8),
                    new MemoryPool(node.stepBytes() * 9 / 8),
                    new MemoryPool(node.stepBytes() * 3 / 4),
                    new MemoryPool(node.stepBytes() / 2),
                    node.newSpare());
        }
    }

    private final Pools pools;
    private final boolean isForLongQuery;
    private final Deadline deadline;
    private final Runnable check;
    private MemoryPool.@Nullable Reservation ofLongQueries;
    private MemoryPool.@Nullable Reservation ofLongTasks;
    private MemoryPool.@Nullable Reservation ofPart;
    private MemoryPool.@Nullable Reservation ofNode;
    private long heldBytes;
    private boolean isAside;
    private boolean isLookup;

    TaskMemory(Pools pools, Deadline deadline, Runnable check) {
        this(pools, false, deadline, check);
    }

    /** @param check throws if the task has been given up */
    TaskMemory(Pools pools, boolean isForLongQuery, Deadline deadline, Runnable check) {
        this.isForLongQuery = isForLongQuery;
        this.check = check;
        this.pools = pools;
        this.deadline = deadline;
    }

    /** Waits for room to read rows or pages of up to this size, or fails with OVERLOADED. It holds none while it waits. */
    void await(long rows, long largestBytes) {
        long wanted = bytesFor(largestBytes);
        if (wanted > heldBytes) {
            close();
            if (rows > SHORT_ROWS) {
                // Those ahead may run for as long as this one may.
                ofLongQueries = isForLongQuery ? pools.longQueries().forRequest(wanted, deadline, check) : null;
                ofLongTasks = pools.longTasks().forRequest(wanted, deadline, check);
            }
            Deadline patience = deadline.atMostMillis(MAX_WAIT_MILLIS);
            ofPart = pools.part().forRequest(wanted, patience, check);
            ofNode = pools.node().forRequest(wanted, patience, check);
            heldBytes = wanted;
        }
    }

    /** The same for a lookup that cannot need more than these bytes, which are at most {@link #LOOKUP_BYTES}. */
    void awaitForLookup(long bytes) {
        if (bytes > heldBytes) {
            close();
            Deadline patience = deadline.atMostMillis(MAX_WAIT_MILLIS);
            ofPart = pools.lookups().forRequest(bytes, patience, check);
            ofNode = pools.node().forRequest(bytes, patience, check);
            heldBytes = bytes;
            isLookup = true;
        }
    }

    /** Whether others wait for what it holds. */
    boolean isAwaited() {
        return (ofLongQueries != null && pools.longQueries().hasWaitingRequests())
                || (ofLongTasks != null && pools.longTasks().hasWaitingRequests())
                || (ofNode != null
                        && ((isLookup ? pools.lookups() : pools.part()).hasWaitingRequests()
                                || pools.node().hasWaitingRequests()));
    }

    /** For a task that is stalled. If others wait for what it holds, it borrows that instead. True if it cannot. */
    boolean staysInTheWay() {
        long bytes = heldBytes;
        if (!isAwaited()) {
            return false;
        }
        if (!pools.aside().tryTake(bytes)) {
            return true;
        }
        close();
        heldBytes = bytes;
        isAside = true;
        return false;
    }

    /** Counts a batch that has turned out larger than was expected, or fails with OVERLOADED. */
    void grow(long largestBytes) {
        long wanted = isLookup ? 0 : bytesFor(largestBytes);
        if (ofPart != null && ofNode != null && wanted > heldBytes) {
            ofPart.resize(wanted);
            ofNode.resize(wanted);
            heldBytes = wanted;
        } else if (isAside && wanted > heldBytes) {
            if (!pools.aside().tryTake(wanted - heldBytes)) {
                throw QueryErrors.overloaded("This node's memory for scans is in use; retry later");
            }
            heldBytes = wanted;
        }
    }

    private static long bytesFor(long largestBytes) {
        // Rounding up keeps rows of about one size from each asking for a little more.
        return TASK_BYTES + (largestBytes <= USUAL_BYTES ? 0 : COPIES * USUAL_BYTES * (largestBytes / USUAL_BYTES + 1));
    }

    /** The task may wait for memory again afterwards. */
    @Override
    public void close() {
        if (isAside) {
            pools.aside().giveBack(heldBytes);
        }
        isAside = false;
        isLookup = false;
        heldBytes = 0;
        if (ofPart != null) {
            ofPart.close();
        }
        if (ofNode != null) {
            ofNode.close();
        }
        if (ofLongTasks != null) {
            ofLongTasks.close();
        }
        if (ofLongQueries != null) {
            ofLongQueries.close();
        }
        ofLongQueries = null;
        ofLongTasks = null;
        ofPart = null;
        ofNode = null;
    }
}
