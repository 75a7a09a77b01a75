package io.tidewater.columns.parquet;

import io.tidewater.core.batch.BatchPacker;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.Packing;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Groups a seal's packed batches into <i>tiles</i>, which are sorted one at a time. It goes by the bounds in the batches' heads, and
 * cuts where their keys part. So if producers have keys of their own, a tile fits a core's cache and a lookup needs one row group.
 */
final class Tiles {
    /** A tile of several days has half of this for each. */
    private static final int WANTED_ROWS = 1 << 17;

    /** A guess at a row's heap, beside one and a half times its packed bytes. */
    private static final int ROW_BYTES = 56;

    /** @param number its place in the seal, which is in order of partition and position */
    private record Entry(int number, HotBatch rows, long leastKey, long greatestKey) {}

    /** The batches that are in no tile, in their order. */
    final List<HotBatch> rest = new ArrayList<>();

    private final List<Entry> old = new ArrayList<>();
    private final List<Entry> recent = new ArrayList<>();

    /**
     * @param recentMicros batches that start after this time share no tile with the others
     * @param fields gets those that the tiles have
     */
    Tiles(TableDefinition table, List<HotBatch> batches, long recentMicros, BitSet fields) {
        Column time = table.timeColumn().orElse(null);
        Column key = table.keyColumn().orElse(time);
        long recentTime = time != null && time.type().equals(ColumnType.DATE)
                ? TimeUnit.MICROSECONDS.toDays(recentMicros)
                : recentMicros;
        for (HotBatch rows : batches) {
            if (rows.rowCount() < BatchPacker.MIN_ROWS || !rows.batch().isPacked()) {
                rest.add(rows);
                continue;
            }
            for (int index = 0, count = rows.batch().columnCount(); index < count; index++) {
                fields.set(rows.batch().fieldId(index));
            }
            Packing keys = packingOf(rows.batch(), key);
            Packing times = packingOf(rows.batch(), time);
            int number = old.size() + recent.size();
            (times == null || times.least() >= recentTime ? recent : old)
                    .add(
                            keys == null
                                    ? new Entry(number, rows, Long.MIN_VALUE, Long.MAX_VALUE)
                                    : new Entry(number, rows, keys.least(), keys.greatest()));
        }
    }

    private static @Nullable Packing packingOf(ColumnBatch batch, @Nullable Column column) {
        int index = column == null ? -1 : batch.indexOf(column.fieldId());
        return index < 0 ? null : batch.column(index).packing();
    }

    /** Each is in order of partition and position, and takes about so much heap at most. */
    List<List<HotBatch>> cut(int dayCount, long maxBytes) {
        List<List<HotBatch>> tiles = new ArrayList<>();
        cut(old, Math.max(WANTED_ROWS, (long) dayCount * WANTED_ROWS / 2), maxBytes, tiles);
        cut(recent, WANTED_ROWS, maxBytes, tiles);
        return tiles;
    }

    private static void cut(List<Entry> entries, long wantedRows, long maxBytes, List<List<HotBatch>> tiles) {
        entries.sort(Comparator.comparingLong(Entry::leastKey));
        long leftRows =
                entries.stream().mapToLong(entry -> entry.rows().rowCount()).sum();
        long limitBytes =
                Slice.evenLimit(entries.stream().mapToLong(Tiles::heapBytes).sum(), maxBytes);
        for (int start = 0, end = 0; start < entries.size(); start = end) {
            long rows = 0;
            long bytes = 0;
            boolean isEnough = false;
            while (end < entries.size()
                    && !isEnough
                    && (end == start || bytes + heapBytes(entries.get(end)) <= limitBytes)) {
                Entry last = entries.get(end++);
                rows += last.rows().rowCount();
                bytes += heapBytes(last);
                isEnough = rows >= wantedRows && leftRows - rows >= wantedRows / 2 && keysPart(last, entries.get(end));
            }
            leftRows -= rows;
            tiles.add(entries.subList(start, end).stream()
                    .sorted(Comparator.comparingInt(Entry::number))
                    .map(Entry::rows)
                    .toList());
        }
    }

    /** Whether the next batch starts beyond the middle of the last one's keys. */
    private static boolean keysPart(Entry last, Entry next) {
        return next.leastKey() > (last.leastKey() >> 1) + (last.greatestKey() >> 1) + 1;
    }

    private static long heapBytes(Entry entry) {
        ColumnBatch batch = entry.rows().batch();
        return (ROW_BYTES + 3L * batch.sizeBytes() / batch.rowCount() / 2)
                * entry.rows().rowCount();
    }
}
