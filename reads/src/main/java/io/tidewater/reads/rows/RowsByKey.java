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
 * A subject's rows in memory, with each key's side by side in one array: packed blocks, and then the rows that have come since. An array is only ever added to or replaced, so
 * what {@link #find} gave stays as it was. One thread at a time uses it.
 */
public final class RowsByKey {
    /** Many small tables, so that growing or sweeping one is never a long pause. */
    public static final int PARTS = 256;

    /** About what unpacked rows take of their entries' bytes. A key is kept only once, and arrays have spare room. */
    public static final double UNPACKED_SHARE = 2.0 / 3;

    /** An array starts with the bytes in use, the size at which a view's is next merged or the end of a table's blocks, and its earliest time. */
    private static final int MERGE_AT = 4;

    private static final int PACKED_TO = MERGE_AT;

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
    private final @Nullable RowPacker packer;
    private final Bytes scratch = new Bytes();
    private long sizeBytes;
    private long entryBytes;

    public RowsByKey(RowLayout layout) {
        this.layout = layout;
        this.packer = layout.newPacker();
        Rollup rollup = layout.subject().rollup();
        this.merge = rollup == null
                ? null
                : PartialRowMerger.ofPartials(rollup, layout.subject().columns());
    }

    /** Those of some new entries that are of a shard. */
    public byte[] entriesOf(Subject shard, byte[] entries) {
        if (shard.shardCount() == layout.subject().shardCount()) {
            return entries;
        }
        Bytes own = new Bytes();
        for (int at = 0, size; at < entries.length; at += size) {
            size = Long.BYTES + layout.sizeAt(entries, at + Long.BYTES);
            if (shard.hasKey((long) Bytes.LONG.get(entries, at))) {
                own.write(entries, at, size);
            }
        }
        return Arrays.copyOf(own.array, own.at);
    }

    public Subject subject() {
        return layout.subject();
    }

    public long sizeBytes() {
        return sizeBytes;
    }

    /** What it takes for each byte of the entries that it holds. */
    public double bytesPerEntryByte() {
        return (double) sizeBytes / Math.max(1, entryBytes);
    }

    /** The same for a table's mirror that is yet to be loaded, going by some of its entries. */
    public static double guessBytesPerEntryByte(RowLayout layout, byte[] entries) {
        RowPacker packer = layout.newPacker();
        return packer == null ? UNPACKED_SHARE : packer.guessRowBytes(entries) * 9 / 8 / (Long.BYTES + packer.rowBytes);
    }

    /** Adds an {@link EntryExtractor}'s entries, as far as their keys lie in the first parts. */
    public void add(byte[] entries, int length, int partCount) {
        for (int at = 0; at < length; ) {
            long key = (long) Bytes.LONG.get(entries, at);
            int size = layout.sizeAt(entries, at + Long.BYTES);
            if (partNumberOf(key) < partCount) {
                append(key, entries, at + Long.BYTES, size);
                entryBytes += Long.BYTES + size;
            }
            at += Long.BYTES + size;
        }
    }

    /** One part's rows as they are now. */
    public PartReader readPart(int part) {
        return readPart(part, layout.subject());
    }

    /** Only those of a shard. */
    public PartReader readPart(int part, Subject shard) {
        PartReader reader = new PartReader(layout, part);
        for (var entry : parts.get(part).entries()) {
            long key = entry.key() * UNMIX;
            if (shard.shardCount() == layout.subject().shardCount() || shard.hasKey(key)) {
                reader.add(rowsOf(key, entry.value()));
            }
        }
        return reader;
    }

    static int partNumberOf(long key) {
        return (int) (mix(key) >>> 56);
    }

    public @Nullable KeyRows find(long key) {
        long mixed = mix(key);
        byte[] rows = partOf(mixed).get(mixed);
        return rows == null ? null : rowsOf(key, rows);
    }

    private KeyRows rowsOf(long key, byte[] rows) {
        return new KeyRows(key, packer, rows, HEADER_BYTES, packedTo(rows), used(rows));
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
        Bytes blocks = new Bytes();
        Bytes kept = new Bytes();
        for (long mixed : old) {
            byte[] rows = keys.get(mixed);
            blocks.at = 0;
            if (packer != null) {
                sweepBlocks(packer, rows, since, blocks, kept);
            }
            keepSince(since, rows, packedTo(rows), used(rows), kept);
            replace(mixed, rows, blocks, kept);
        }
    }

    private void sweepBlocks(RowPacker packing, byte[] rows, long since, Bytes blocks, Bytes kept) {
        for (int at = HEADER_BYTES, size; at < packedTo(rows); at += size) {
            size = RowPacker.sizeAt(rows, at);
            if (RowPacker.earliestAt(rows, at) >= since) {
                blocks.write(rows, at, size);
                continue;
            }
            packing.unpack(rows, at, at + size, scratch);
            keepSince(since, scratch.array, 0, scratch.at, kept);
            scratch.clear();
            if (kept.at > 0) {
                packing.pack(kept.array, 0, kept.at, blocks);
            }
        }
    }

    private void keepSince(long since, byte[] rows, int from, int to, Bytes kept) {
        kept.at = 0;
        for (int at = from, size; at < to; at += size) {
            size = layout.sizeAt(rows, at);
            if (layout.timeAt(rows, at) >= since) {
                kept.write(rows, at, size);
            } else {
                entryBytes -= Long.BYTES + size;
            }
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
            rows = withRoom(rows, size);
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
            replace(mixed, rows, new Bytes(), fewer);
        }
    }

    /** It is copied anyway, so this is when its newest rows are packed. */
    private byte[] withRoom(byte[] rows, int size) {
        int packedTo = packedTo(rows);
        int used = used(rows);
        if (packer == null || used - packedTo < RowPacker.LEAST_ROWS * size) {
            return Arrays.copyOf(rows, Math.addExact(used, used / 4 + 2 * size));
        }
        packer.pack(rows, packedTo, used, scratch);
        int end = packedTo + scratch.at;
        byte[] packed = Arrays.copyOf(rows, Math.addExact(end, end / 8 + 4 * size));
        System.arraycopy(scratch.array, 0, packed, packedTo, scratch.at);
        scratch.clear();
        Bytes.INT.set(packed, 0, end);
        Bytes.INT.set(packed, PACKED_TO, end);
        return packed;
    }

    private void replace(long mixed, byte[] old, Bytes blocks, Bytes kept) {
        sizeBytes -= KEY_BYTES + old.length;
        if (blocks.at + kept.at == 0) {
            partOf(mixed).remove(mixed);
            return;
        }
        int room = merge == null ? (blocks.at + kept.at) / 8 : kept.at / 2 + 4 * LEAST_MERGED_BYTES;
        byte[] rows = newArray(blocks.at + kept.at + room);
        if (merge != null) {
            Bytes.INT.set(rows, MERGE_AT, rows.length - LEAST_MERGED_BYTES);
        }
        for (int at = 0, size; at < blocks.at; at += size) {
            size = RowPacker.sizeAt(blocks.array, at);
            addBytes(rows, blocks.array, at, size, RowPacker.earliestAt(blocks.array, at));
            Bytes.INT.set(rows, PACKED_TO, used(rows));
        }
        for (int at = 0, size; at < kept.at; at += size) {
            size = layout.sizeAt(kept.array, at);
            addRow(rows, kept.array, at, size);
        }
        partOf(mixed).put(mixed, rows);
    }

    private byte[] newArray(int roomBytes) {
        byte[] rows = new byte[HEADER_BYTES + roomBytes];
        Bytes.INT.set(rows, 0, HEADER_BYTES);
        Bytes.INT.set(rows, MERGE_AT, merge == null ? HEADER_BYTES : LEAST_MERGED_BYTES);
        Bytes.LONG.set(rows, EARLIEST, Long.MAX_VALUE);
        sizeBytes += KEY_BYTES + rows.length;
        return rows;
    }

    private void addRow(byte[] rows, byte[] source, int offset, int size) {
        addBytes(rows, source, offset, size, layout.timeAt(source, offset));
    }

    private static void addBytes(byte[] rows, byte[] source, int offset, int size, long earliest) {
        int used = used(rows);
        System.arraycopy(source, offset, rows, used, size);
        Bytes.INT.set(rows, 0, used + size);
        Bytes.LONG.set(rows, EARLIEST, Math.min((long) Bytes.LONG.get(rows, EARLIEST), earliest));
    }

    private LongObjectHashMap<byte[]> partOf(long mixed) {
        return parts.get((int) (mixed >>> 56));
    }

    private int packedTo(byte[] rows) {
        return packer == null ? HEADER_BYTES : (int) Bytes.INT.get(rows, PACKED_TO);
    }

    private static int used(byte[] rows) {
        return (int) Bytes.INT.get(rows, 0);
    }

    /** One to one, since the factor is odd. */
    private static long mix(long key) {
        return key * ColumnValues.GOLDEN_RATIO;
    }
}
