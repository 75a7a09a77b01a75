package io.tidewater.scan.engine;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.node.SpareMemory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Buffers the rows of a scan or a statement for its reader, in spare heap or in the spill folder. So tasks end whether
 * or not it reads, and a reader that stops holds nothing that others wait for, except for a large row that it has
 * taken. Any thread may call, but only one may read at a time.
 */
public final class OutputBuffer {
    /** How much of a task, or of a round, may wait on the heap. */
    public static final long MAX_HEAP_BYTES = 16 << 20;

    /** Tasks are sized to give far less, so only one over a long backlog of hot rows comes near this. */
    public static final long MAX_AHEAD_BYTES = 1 << 30;

    /** A batch of more than this is a single row. */
    public static final int HUGE_BYTES = 8 << 20;

    /** Each has this much heap of its own, so that a small result never goes to disk. */
    private static final long OWN_BYTES = 256 << 10;

    /** The reader has this much left when the next task starts. */
    private static final long LEAD_BYTES = 1 << 20;

    private static final long LARGE_ROW_BYTES = 2L * BufferedPage.SLICE_BYTES;
    private static final long MAX_WAIT_MILLIS = 30_000;

    /**
     * Where the rows of all a node's scans and clients' statements wait.
     *
     * @param largeRows admits rows too large to be sliced into their readers' hands
     * @param inHand counts those in the node's pool
     * @param arriving admits huge rows from tasks, until they have a place
     * @param homeless admits those that have found none, and wait for their readers
     */
    record Room(
            SpareMemory heap,
            Supplier<Engine.Spool> spools,
            MemoryPool largeRows,
            SpareMemory inHand,
            MemoryPool arriving,
            MemoryPool homeless) {
        static Room of(MemoryPool node, Supplier<Engine.Spool> spools) {
            // Requests may take two thirds of a pool, which makes as much as there is spare heap.
            long bytes = node.stepBytes() * 3 / 4;
            return new Room(
                    node.newSpare(),
                    spools,
                    new MemoryPool(bytes),
                    node.newSpare(),
                    new MemoryPool(bytes),
                    new MemoryPool(bytes));
        }
    }

    /** The pages of one task. Without turns, every node of the cluster could send a huge row at the same time. */
    public final class Arrivals implements AutoCloseable {
        private MemoryPool.@Nullable Reservation turn;

        /** @param check throws if the task has been given up, and takes no lock */
        public void awaitRoomForHugeRow(Runnable check) {
            if (room != null) {
                turn = room.arriving().forRequest(ColumnBatch.MAX_WRITE_BYTES, patience(), check);
            }
        }

        public BufferedPage pack(List<ColumnBatch> page, long taskBytes) {
            return OutputBuffer.this.pack(page, taskBytes, this::close);
        }

        /** Ends its turn. It may wait for another afterwards. */
        @Override
        public void close() {
            if (turn != null) {
                turn.close();
                turn = null;
            }
        }
    }

    private final @Nullable Room room;
    private final Deadline deadline;
    private final AtomicLong ownBytes = new AtomicLong(OWN_BYTES);
    private volatile @Nullable TidewaterException failure;

    // Guarded by this. The first page stays until the reader is done with its last batch.
    private final Deque<BufferedPage> pages = new ArrayDeque<>();
    private long addedBytes;
    private long readBytes;
    /** What tasks that are as far ahead as they may be can add, for what has been read. */
    private long creditBytes;

    private @Nullable Runnable endOfLargeRow;
    private boolean isReaderWaiting;
    private boolean ended;

    /** @param room null if the reader never stops for long, and has the memory for what it reads */
    OutputBuffer(@Nullable Room room, Deadline deadline) {
        this.room = room;
        this.deadline = deadline;
    }

    /**
     * Finds a place for a page. It waits for the reader only if there is none, or if the task is too far ahead.
     *
     * @param taskBytes what the task has given before
     */
    BufferedPage pack(List<ColumnBatch> page, long taskBytes) {
        return pack(page, taskBytes, () -> {});
    }

    private BufferedPage pack(List<ColumnBatch> page, long taskBytes, Runnable beforeWaiting) {
        if (room == null) {
            return BufferedPage.onHeap(page, null);
        }
        long bytes = BufferedPage.sizeOf(page);
        boolean isInStep = taskBytes > MAX_AHEAD_BYTES;
        if (isInStep) {
            awaitHolding(room, bytes, beforeWaiting, () -> creditBytes > 0 || readBytes == addedBytes);
            spendCredit(bytes);
        }
        while (true) {
            long readBefore;
            long unreadBytes;
            synchronized (this) {
                readBefore = readBytes;
                unreadBytes = addedBytes - readBytes;
            }
            if (ownBytes.getAndUpdate(free -> free >= bytes ? free - bytes : free) >= bytes) {
                return BufferedPage.onHeap(page, ownBytes::addAndGet);
            }
            if ((isInStep ? unreadBytes : taskBytes) + bytes <= MAX_HEAP_BYTES
                    && room.heap().tryTake(bytes)) {
                return BufferedPage.onHeap(page, room.heap()::giveBack);
            }
            BufferedPage spilled = BufferedPage.onDisk(page, room.spools().get());
            if (spilled != null) {
                return spilled;
            }
            // Only a reader that is waiting for it will count a huge row.
            BooleanSupplier isWanted = () -> readBytes == addedBytes && (bytes <= HUGE_BYTES || isReaderWaiting);
            awaitHolding(room, bytes, beforeWaiting, () -> readBytes > readBefore || isWanted.getAsBoolean());
            synchronized (this) {
                if (readBytes == readBefore) {
                    return BufferedPage.onHeap(page, null);
                }
            }
        }
    }

    /** Never waits. It owns the page unless it throws. */
    public synchronized void put(BufferedPage bufferedPage) {
        check();
        pages.add(bufferedPage);
        addedBytes += bufferedPage.sizeBytes();
        notifyAll();
    }

    /** Blocks until the reader has nearly had all that has been put so far, or it has failed. */
    public synchronized void awaitReader() {
        long wantedBytes = addedBytes - LEAD_BYTES;
        while (failure == null && readBytes < wantedBytes) {
            pause();
        }
    }

    /** Null at the end. A failure is thrown at once, ahead of the rows that wait. */
    public @Nullable ColumnBatch take() {
        letGo();
        BufferedPage bufferedPage;
        synchronized (this) {
            isReaderWaiting = true;
            notifyAll();
            await(() -> !pages.isEmpty() || ended);
            isReaderWaiting = false;
            bufferedPage = pages.peek();
        }
        if (bufferedPage == null) {
            return null;
        }
        long bytes = bufferedPage.uncountedBytesOfNext();
        if (room != null && bytes > LARGE_ROW_BYTES) {
            admit(room, bytes);
        }
        try {
            return bufferedPage.next();
        } finally {
            check();
        }
    }

    /** The reader no longer has the batch that it took last. */
    public void letGo() {
        BufferedPage first;
        synchronized (this) {
            giveBackLargeRow();
            first = pages.peek();
        }
        if (first != null && !first.hasNext()) {
            first.close();
            synchronized (this) {
                pages.poll();
                readBytes += first.sizeBytes();
                creditBytes = Math.min(creditBytes + first.sizeBytes(), MAX_HEAP_BYTES);
                notifyAll();
            }
        }
    }

    public synchronized void end() {
        ended = true;
        notifyAll();
    }

    /** The first failure stands. */
    public void fail(TidewaterException cause) {
        List<BufferedPage> unread;
        synchronized (this) {
            stop(cause);
            giveBackLargeRow();
            unread = new ArrayList<>(pages);
            pages.clear();
        }
        unread.forEach(BufferedPage::close);
    }

    boolean isForClient() {
        return room != null;
    }

    public boolean hasFailed() {
        return failure != null;
    }

    /** Throws its failure, if it has one. */
    public void check() {
        TidewaterException cause = failure;
        if (cause != null) {
            throw cause;
        }
    }

    /** Waits for its turn holding nothing that is waited for, or fails with OVERLOADED. */
    private void admit(Room room, long bytes) {
        MemoryPool.Reservation turn = room.largeRows().forRequest(bytes, patience(), this::check);
        room.inHand().take(bytes);
        synchronized (this) {
            endOfLargeRow = () -> {
                turn.close();
                room.inHand().giveBack(bytes);
            };
            if (failure != null) {
                giveBackLargeRow();
            }
        }
    }

    private void giveBackLargeRow() {
        if (endOfLargeRow != null) {
            endOfLargeRow.run();
            endOfLargeRow = null;
        }
    }

    private Deadline patience() {
        return deadline.atMostMillis(Math.min(MAX_WAIT_MILLIS, deadline.remainingMillis() * 3L / 4));
    }

    /** Waits with a page in hand. Too many huge ones fail with OVERLOADED, since the wait may be long. */
    private void awaitHolding(Room room, long bytes, Runnable beforeWaiting, BooleanSupplier condition) {
        synchronized (this) {
            if (condition.getAsBoolean()) {
                return;
            }
        }
        try (MemoryPool.Reservation _ = bytes > HUGE_BYTES ? room.homeless().forRequest(bytes) : null) {
            beforeWaiting.run();
            await(condition);
        }
    }

    private synchronized void spendCredit(long bytes) {
        creditBytes -= bytes;
    }

    private synchronized void await(BooleanSupplier condition) {
        while (failure == null && !condition.getAsBoolean()) {
            pause();
        }
        check();
    }

    private void pause() {
        try {
            if (deadline.hasPassed()) {
                stop(QueryErrors.timedOut());
            } else {
                TimeUnit.MILLISECONDS.timedWait(this, deadline.remainingMillis());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            stop(QueryErrors.cancelled());
        }
    }

    private void stop(TidewaterException cause) {
        if (failure == null) {
            failure = cause;
        }
        notifyAll();
    }
}
