package io.tidewater.scan.engine;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * Checksums of the rows that a task has already passed to its reader, so that it can still be retried if it fails. If
 * the new run begins with the same rows in the same order, and only its others are passed on, the reader gets just what
 * that run gave. One thread at a time may call.
 */
public final class DeliveredRows {
    private final Digest given = new Digest();
    private Digest repeated = given;

    public long rowCount() {
        return given.rowCount;
    }

    /** These rows have been passed on. */
    public void add(List<ColumnBatch> page) {
        page.forEach(batch -> given.add(batch, batch.rowCount()));
    }

    /** A new run begins. */
    public void startOver() {
        repeated = given.rowCount == 0 ? given : new Digest();
    }

    /** The rows of the run's next page that the reader has not had. It fails with UNAVAILABLE if the run has begun otherwise. */
    public List<ColumnBatch> newOf(List<ColumnBatch> page) {
        List<ColumnBatch> fresh = new ArrayList<>();
        for (ColumnBatch batch : page) {
            int known = (int) Math.min(batch.rowCount(), given.rowCount - repeated.rowCount);
            if (known == 0) {
                fresh.add(batch);
                continue;
            }
            repeated.add(batch, known);
            if (repeated.rowCount == given.rowCount) {
                if (!repeated.sums().equals(given.sums())) {
                    throw diverged();
                }
                repeated = given;
            }
            if (known < batch.rowCount()) {
                fresh.add(Results.rowsOf(batch, known, batch.rowCount()));
            }
        }
        return fresh;
    }

    /** The run has ended. It fails with UNAVAILABLE if that was too soon. */
    public void requireRepeated() {
        if (repeated.rowCount < given.rowCount) {
            throw diverged();
        }
    }

    private static TidewaterException diverged() {
        return QueryErrors.of(
                ErrorCode.UNAVAILABLE,
                "The query was interrupted, and gave its rows in another order when it ran again");
    }

    /** It does not depend on where batches end. */
    private static final class Digest {
        private final List<ColumnDigest> columns = new ArrayList<>();
        private long rowCount;

        void add(ColumnBatch batch, int rows) {
            for (int index = 0; index < batch.columnCount(); index++) {
                if (index == columns.size()) {
                    columns.add(new ColumnDigest());
                }
                columns.get(index).add(batch.column(index), rows, rowCount);
            }
            rowCount += rows;
        }

        List<List<Long>> sums() {
            return columns.stream().map(ColumnDigest::sums).toList();
        }
    }

    /** Two polynomials make 64 bits, at the speed of a copy. */
    private static final class ColumnDigest {
        private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

        private final CRC32 first = new CRC32();
        private final CRC32C second = new CRC32C();
        private long ofNulls;
        private long ofLengths;

        void add(ColumnVector column, int rows, long rowsBefore) {
            boolean hasLengths = column.type().hasVariableLength();
            for (int from = 0, to; from < rows; from = to + 1) {
                to = Math.min(rows, column.nextNull(from));
                if (to < rows) {
                    ofNulls = mix(ofNulls, rowsBefore + to);
                }
                for (int row = from; hasLengths && row < to; row++) {
                    ofLengths = mix(ofLengths, column.lengthAt(row));
                }
                if (to > from) {
                    add(column.slice(from, to - from));
                }
            }
        }

        List<Long> sums() {
            return List.of(first.getValue(), second.getValue(), ofNulls, ofLengths);
        }

        private void add(MemorySegment values) {
            first.update(values.asByteBuffer());
            second.update(values.asByteBuffer());
        }

        private static long mix(long sum, long value) {
            return Long.rotateLeft((sum + value + 1) * MULTIPLIER, 29);
        }
    }
}
