package io.tidewater.reads.rows;

import io.netty.util.collection.LongObjectHashMap;
import io.tidewater.columns.rollup.Rollup;
import io.tidewater.columns.vector.Bytes;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.sql.direct.Frame;
import io.tidewater.sql.plan.Step;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A subject's rows in memory, with each key's side by side in one array. An array is only ever added to or replaced, so
 * what {@link #find} gave stays as it was. One thread at a time uses it.
 */
public final class RowsByKey {
    /** Many small tables, so that growing or sweeping one is never a long pause. */
    public static final int PARTS = 256;

    /** An array starts with the bytes in use, the size at which it is next merged, and its earliest time. */
    private static final int MERGE_AT = 4;

    private static final int EARLIEST = 8;
    private static final int HEADER_BYTES = 16;

    /** An array's own header, and its place in a table that is between a quarter and half full. */
    private static final int KEY_BYTES = 48;

    private static final int LEAST_MERGED_BYTES = 256;

    /** Merging this much holds up every read for a few milliseconds. */
    private static final int MOST_MERGED_BYTES = 1 << 20;

    /** Undoes {@link #mix}. */
    private static final long UNMIX = BigInteger.valueOf(ColumnValues.GOLDEN_RATIO)
            .modInverse(BigInteger.ONE.shiftLeft(64))
            .longValue();

    private final RowLayout layout;
    private final Step.@Nullable Group merge;
    private final List<LongObjectHashMap<byte[]>> parts =
            Stream.generate(LongObjectHashMap<byte[]>::new).limit(PARTS).toList();
    private long sizeBytes;

    public RowsByKey(RowLayout layout) {
        this.layout = layout;
        Rollup rollup = layout.subject().rollup();
        this.merge = rollup == null
                ? null
                : PartialRowMerger.ofPartials(rollup, layout.subject().columns());
    }

    public long sizeBytes() {
        return sizeBytes;
    }

    /** Adds an {@link EntryExtractor}'s entries, as far as their keys lie in the first parts. */
    public void add(byte[] entries, int length, int partCount) {
        for (int at = 0; at < length; ) {
            long key = (long) Bytes.LONG.get(entries, at);
            int size = layout.sizeAt(entries, at + Long.BYTES);
            if (mix(key) >>> 56 < partCount) {
                append(key, entries, at + Long.BYTES, size);
            }
            at += Long.BYTES + size;
        }
    }

    /** Gives one part's rows as entries. */
    public void writePart(int part, Bytes out) {
        for (var entry : parts.get(part).entries()) {
            byte[] rows = entry.value();
            for (int at = HEADER_BYTES, size; at < used(rows); at += size) {
                size = layout.sizeAt(rows, at);
                out.reserve(Long.BYTES);
                Bytes.LONG.set(out.array, out.at, entry.key() * UNMIX);
                out.at += Long.BYTES;
                out.write(rows, at, size);
            }
        }
    }

    public @Nullable KeyRows find(long key) {
        long mixed = mix(key);
        byte[] rows = partOf(mixed).get(mixed);
        return rows == null ? null : new KeyRows(key, rows, HEADER_BYTES, used(rows));
    }

    /** Frees one part's rows before a time. */
    public void sweep(int part, long since) {
        LongObjectHashMap<byte[]> keys = parts.get(part);
        List<Long> old = new ArrayList<>();
        for (var entry : keys.entries()) {
            if ((long) Bytes.LONG.get(entry.value(), EARLIEST) < since) {
                old.add(entry.key());
            }
        }
        Bytes kept = new Bytes();
        for (long mixed : old) {
            byte[] rows = keys.get(mixed);
            kept.at = 0;
            for (int at = HEADER_BYTES, size; at < used(rows); at += size) {
                size = layout.sizeAt(rows, at);
                if (layout.timeAt(rows, at) >= since) {
                    kept.write(rows, at, size);
                }
            }
            replace(mixed, rows, kept);
        }
    }

    private void append(long key, byte[] source, int offset, int size) {
        long mixed = mix(key);
        LongObjectHashMap<byte[]> keys = partOf(mixed);
        byte[] rows = keys.get(mixed);
        if (rows == null) {
            rows = newArray(2 * size);
            keys.put(mixed, rows);
        } else if (used(rows) + size > rows.length) {
            sizeBytes -= rows.length;
            rows = Arrays.copyOf(rows, Math.addExact(used(rows), used(rows) / 4 + 2 * size));
            sizeBytes += rows.length;
            keys.put(mixed, rows);
        }
        addRow(rows, source, offset, size);
        if (merge != null && used(rows) > (int) Bytes.INT.get(rows, MERGE_AT)) {
            List<KeyRows> all = List.of(new KeyRows(key, rows, HEADER_BYTES, used(rows)));
            Frame merged = PartialRowMerger.run(
                    merge, Objects.requireNonNull(layout.read(all, Subject.ALWAYS, Subject.ALWAYS)));
            Bytes fewer = new Bytes();
            for (int row = 0; row < merged.count(); row++) {
                layout.write(merged.columns(), row, fewer);
            }
            if (fewer.at > MOST_MERGED_BYTES) {
                throw new TidewaterException(ErrorCode.TOO_LARGE, "One group of the view has too many rows");
            }
            replace(mixed, rows, fewer);
        }
    }

    private void replace(long mixed, byte[] old, Bytes kept) {
        sizeBytes -= KEY_BYTES + old.length;
        if (kept.at == 0) {
            partOf(mixed).remove(mixed);
            return;
        }
        int room = merge == null ? kept.at / 8 : kept.at / 2 + 4 * LEAST_MERGED_BYTES;
        byte[] rows = newArray(kept.at + room);
        Bytes.INT.set(rows, MERGE_AT, rows.length - LEAST_MERGED_BYTES);
        for (int at = 0, size; at < kept.at; at += size) {
            size = layout.sizeAt(kept.array, at);
            addRow(rows, kept.array, at, size);
        }
        partOf(mixed).put(mixed, rows);
    }

    private byte[] newArray(int roomBytes) {
        byte[] rows = new byte[HEADER_BYTES + roomBytes];
        Bytes.INT.set(rows, 0, HEADER_BYTES);
        Bytes.INT.set(rows, MERGE_AT, LEAST_MERGED_BYTES);
        Bytes.LONG.set(rows, EARLIEST, Long.MAX_VALUE);
        sizeBytes += KEY_BYTES + rows.length;
        return rows;
    }

    private void addRow(byte[] rows, byte[] source, int offset, int size) {
        int used = used(rows);
        System.arraycopy(source, offset, rows, used, size);
        Bytes.INT.set(rows, 0, used + size);
        Bytes.LONG.set(rows, EARLIEST, Math.min((long) Bytes.LONG.get(rows, EARLIEST), layout.timeAt(source, offset)));
    }

    private LongObjectHashMap<byte[]> partOf(long mixed) {
        return parts.get((int) (mixed >>> 56));
    }

    private static int used(byte[] rows) {
        return (int) Bytes.INT.get(rows, 0);
    }

    /** One to one, since the factor is odd. */
    private static long mix(long key) {
        return key * ColumnValues.GOLDEN_RATIO;
    }
}
