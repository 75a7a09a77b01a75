package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.ColumnValues;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * Orders the rows of each of a sorted file's row groups by the hour of the day, and only then as the table does. Row groups still
 * follow one another, so a key lies in one of them, while a short time lies in a few pages of each. journal/sorted-days.md has the
 * figures. One thread uses it, for one slice.
 */
final class TimeTiles {
    /** Fewer rows have wider tiles, each of a whole number of hours. */
    private static final int[] TILES_PER_DAY = {24, 12, 8, 6, 4, 3, 2};

    private static final int MIN_TILE_ROWS = 8_192;
    private static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);

    /** The places in the order at which a page must end. */
    private final BitSet edges = new BitSet();
    /** Those at which no file may end, since the rows on both sides have the same keys. */
    private final BitSet joined = new BitSet();

    /** No tile will have rows from both sides of a change in this column, so a read of one of its values meets no others' pages. */
    void partBy(ColumnValues values, int[] order, int rows) {
        for (int place = 1; place < rows; place++) {
            if (FileCutter.differ(values, order[place - 1], order[place])) {
                edges.set(place);
            }
        }
    }

    /** Changes the order of the rows {@code order[from..to)}. */
    void arrange(ColumnValues times, int[] order, int from, int to) {
        BitSet parts = edges.get(from, to);
        edges.clear(from, to);
        for (int start = from, end; start < to; start = end) {
            int next = parts.nextSetBit(start - from + 1);
            end = next < 0 ? to : from + next;
            for (int count : TILES_PER_DAY) {
                if (end - start >= count * MIN_TILE_ROWS) {
                    tile(times, order, start, end, count);
                    break;
                }
            }
        }
    }

    private void tile(ColumnValues times, int[] order, int from, int to, int count) {
        int[] rows = Arrays.copyOfRange(order, from, to);
        byte[] tiles = new byte[rows.length];
        int[] next = new int[count + 1];
        for (int at = 0; at < rows.length; at++) {
            tiles[at] = (byte) (Math.floorMod(times.words[rows[at]], DAY_MICROS) * count / DAY_MICROS);
            next[tiles[at] + 1]++;
        }
        if (next[tiles[0] + 1] == rows.length) {
            return;
        }
        next[0] = from;
        for (int tile = 0; tile < count; tile++) {
            next[tile + 1] += next[tile];
        }
        Arrays.stream(next).forEach(edges::set);
        joined.set(from + 1, to);
        for (int at = 0; at < rows.length; at++) {
            order[next[tiles[at]]++] = rows[at];
        }
    }

    /** The end of the tile that has this place, or the limit. */
    int endOf(int place, int limit) {
        int next = edges.nextSetBit(place + 1);
        return next < 0 ? limit : Math.min(next, limit);
    }

    boolean mayEndFileAt(int place) {
        return !joined.get(place);
    }
}
