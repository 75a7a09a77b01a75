package io.tidewater.scan.engine;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.spi.node.SpareMemory;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Batches on the heap while the node's budget allows, and the rest in a file, each after its length. */
final class FileSpool implements Engine.Spool {
    private static final long MAX_HEAP_BYTES = 16 << 20;
    private static final int BUFFER_BYTES = 64 << 10;

    /** The JDK keeps a native buffer for each thread, as large as its largest read or write. */
    private static final int PART_BYTES = 256 << 10;

    /** The bytes that all of a node's spools may take, of which {@code diskBytes} are left. */
    record Budget(Path directory, SpareMemory heap, long maxDiskBytes, AtomicLong diskBytes) {
        Budget(Path directory, SpareMemory heap, long maxDiskBytes) {
            this(directory, heap, maxDiskBytes, new AtomicLong(maxDiskBytes));
        }
    }

    private final Budget budget;
    private final List<ResultColumn> columns;
    private final long maxHeapBytes;
    private final List<ColumnBatch> held = new ArrayList<>();
    private final AtomicLong heapBytes = new AtomicLong();
    private final AtomicLong diskBytes = new AtomicLong();
    private @Nullable Path file;
    private long spilledBatches;
    private long rowCount;

    FileSpool(Budget budget, List<ResultColumn> columns, long maxHeapBytes) {
        this.maxHeapBytes = maxHeapBytes;
        this.budget = budget;
        this.columns = columns;
    }

    static FileSpool of(BatchStream stream, Budget budget) {
        try (stream) {
            FileSpool spool = new FileSpool(budget, stream.columns(), MAX_HEAP_BYTES);
            try {
                for (ColumnBatch batch = stream.next(); batch != null; batch = stream.next()) {
                    if (!spool.add(batch)) {
                        throw QueryErrors.noSpillSpace(
                                spool.diskBytes.get() + batch.sizeBytes() > budget.maxDiskBytes());
                    }
                }
                return spool;
            } catch (RuntimeException e) {
                spool.close();
                throw e;
            }
        }
    }

    @Override
    public boolean add(ColumnBatch batch) {
        if (file == null && heapBytes.get() < maxHeapBytes && budget.heap().tryTake(batch.sizeBytes())) {
            heapBytes.addAndGet(batch.sizeBytes());
            held.add(batch);
        } else if (claimDisk(batch)) {
            spill(batch);
        } else {
            return false;
        }
        rowCount += batch.rowCount();
        return true;
    }

    @Override
    public BatchStream read() {
        return new Pass();
    }

    @Override
    public Input input() {
        return file == null ? new Input.Batches(columns, held) : new Input.Reopened(columns, this::read, rowCount);
    }

    @Override
    public long rowCount() {
        return rowCount;
    }

    @Override
    public void close() {
        budget.heap().giveBack(heapBytes.getAndSet(0));
        budget.diskBytes().addAndGet(diskBytes.getAndSet(0));
        try {
            if (file != null) {
                Files.deleteIfExists(file);
            }
        } catch (IOException e) {
            throw diskFailure(e);
        }
    }

    long diskBytes() {
        return diskBytes.get();
    }

    private void spill(ColumnBatch batch) {
        try {
            if (file == null) {
                file = Files.createTempFile(budget.directory(), "spool", "");
            }
            try (var out = new DataOutputStream(Files.newOutputStream(file, StandardOpenOption.APPEND))) {
                out.writeInt(batch.sizeBytes());
                byte[] bytes = batch.asArray();
                for (int offset = 0; offset < bytes.length; offset += PART_BYTES) {
                    out.write(bytes, offset, Math.min(PART_BYTES, bytes.length - offset));
                }
            }
            spilledBatches++;
        } catch (IOException e) {
            throw diskFailure(e);
        }
    }

    private boolean claimDisk(ColumnBatch batch) {
        int size = batch.sizeBytes();
        boolean fits = budget.diskBytes().getAndUpdate(left -> left >= size ? left - size : left) >= size;
        diskBytes.addAndGet(fits ? size : 0);
        return fits;
    }

    private static TidewaterException diskFailure(Exception cause) {
        return QueryErrors.of(ErrorCode.UNAVAILABLE, "Cannot use the spill folder: " + cause);
    }

    private final class Pass implements BatchStream {
        private final Iterator<ColumnBatch> first = held.iterator();
        private final DataInputStream in;
        private long batchesLeft = spilledBatches;

        Pass() {
            try {
                InputStream bytes = file == null ? InputStream.nullInputStream() : Files.newInputStream(file);
                in = new DataInputStream(new BufferedInputStream(bytes, BUFFER_BYTES));
            } catch (IOException e) {
                throw diskFailure(e);
            }
        }

        @Override
        public List<ResultColumn> columns() {
            return columns;
        }

        @Override
        public @Nullable ColumnBatch next() {
            if (first.hasNext()) {
                return first.next();
            }
            if (batchesLeft == 0) {
                close();
                return null;
            }
            try {
                byte[] bytes = new byte[in.readInt()];
                for (int offset = 0; offset < bytes.length; offset += PART_BYTES) {
                    in.readFully(bytes, offset, Math.min(PART_BYTES, bytes.length - offset));
                }
                batchesLeft--;
                return ColumnBatch.of(bytes);
            } catch (IOException e) {
                throw diskFailure(e);
            }
        }

        @Override
        public void close() {
            try {
                in.close();
            } catch (IOException e) {
                throw diskFailure(e);
            }
        }
    }
}
