package io.tidewater.columns.rollup;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.columns.vector.Columns;
import io.tidewater.columns.vector.ValueRange;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBuilder;
import java.util.Arrays;
import java.util.List;

/** The running state of a {@link Rollup} whose groups are found by hashing, a column at a time. One thread uses it. */
public final class Groups {
    /** Beyond this the tables leave the cache, and partial rows may as well be merged by whoever gets them. */
    private static final int MAX_GROUPS = 1 << 17;
    /** Nor do they take more than about this, however many keys and measures they have. */
    private static final long MAX_BYTES = 8 << 20;

    /** For each key and measure of a group, with the room that its arrays keep for growing. */
    private static final int STATE_BYTES = 64;

    /** Each half of a sum has 31 spare bits. */
    private static final long MAX_ROWS = 1 << 30;

    private final Rollup rollup;
    private final List<Level> levels;
    private final Measures measures;
    /** For each selected row, its group. */
    private int[] groupOf = new int[0];

    private long rowCount;

    public Groups(Rollup rollup) {
        this.rollup = rollup;
        levels = rollup.keys().stream().map(_ -> new Level()).toList();
        measures = new Measures(rollup.measures());
    }

    public <E extends Exception> void add(Columns<E> columns, int[] rows, int count) throws E {
        groupOf = groupOf.length < count ? new int[rows.length] : groupOf;
        Arrays.fill(groupOf, 0, count, 0);
        for (int key = 0; key < levels.size(); key++) {
            Rollup.Key by = rollup.keys().get(key);
            ColumnValues column = columns.load(by.column());
            if (key > 0 || !levels.get(key).startDensely(column, by.step(), rows, groupOf, count)) {
                levels.get(key).refine(column, by.step(), rows, groupOf, count);
            }
        }
        rowCount += count;
        measures.add(columns, rows, groupOf, count, size());
    }

    /** Whether a sum of wide decimals may have passed 38 digits, if at most {@link SortedRollup#MAX_ROWS} were added. */
    public boolean mayHaveOverflowed() {
        return measures.mayHaveOverflowed();
    }

    public long bytesPerGroup() {
        return (long) STATE_BYTES
                * Math.max(1, levels.size() + rollup.measures().size());
    }

    public boolean isFull() {
        return size() >= MAX_GROUPS || size() * bytesPerGroup() >= MAX_BYTES || rowCount >= MAX_ROWS;
    }

    /** Adds a row for each group, running {@code afterRows} now and then, and starts afresh. */
    public void drainTo(BatchBuilder out, Runnable afterRows) {
        for (int from = 0; from < size(); from += Measures.MAX_TAKEN) {
            int to = Math.min(size(), from + Measures.MAX_TAKEN);
            for (int group = from; group < to; group++) {
                for (int key = levels.size() - 1, entry = group; key >= 0; key--) {
                    entry = levels.get(key).write(entry, rollup.keys().get(key).step(), out.column(key));
                }
            }
            measures.take(from, to, out, levels.size());
            afterRows.run();
        }
        levels.forEach(Level::clear);
        rowCount = 0;
    }

    public int size() {
        return levels.isEmpty() ? Long.signum(rowCount) : levels.getLast().size;
    }

    /** Numbers the pairs of a group by the earlier keys and a value of one more key. */
    private static final class Level {
        private static final double MAX_EXACT_SPAN = 1L << 46;
        /** Up to here, a double is within a few hundred of the whole number that it stands for. */
        private static final double MAX_DENSE_VALUE = 1L << 60;

        /** An entry's number plus one, or 0. At most a quarter are taken. */
        private int[] slots = new int[64];

        private long[] words = new long[16];
        /** The earlier group, doubled, plus one if the value is null. */
        private int[] parents = new int[16];

        private int size;

        /** Like {@link #refine} for a first key whose values lie close together, with no division or hash for each row. */
        boolean startDensely(ColumnValues column, long step, int[] rows, int[] groupOf, int count) {
            long[] values = column.words;
            if (column.hasNulls
                    || !(ValueRange.of(column, values, 0, column.size)
                            instanceof ValueRange.Numbers(long least, long greatest))) {
                return false;
            }
            long first = Math.floorDiv(least, step);
            double span = (double) greatest - (double) least + step;
            if (span > Math.min((double) step * count, MAX_EXACT_SPAN) || Math.abs((double) least) > MAX_DENSE_VALUE) {
                return false;
            }
            int[] entries = new int[(int) (Math.floorDiv(greatest, step) - first) + 1];
            long base = first * step;
            double perStep = 1.0 / step;
            for (int index = 0; index < count; index++) {
                // The half keeps the product clear of whole numbers, by far more than its rounding error.
                int bucket = (int) ((values[rows[index]] - base + 0.5) * perStep);
                if (entries[bucket] == 0) {
                    entries[bucket] = entryOf(0, first + bucket) + 1;
                }
                groupOf[index] = entries[bucket] - 1;
            }
            return true;
        }

        void refine(ColumnValues column, long step, int[] rows, int[] groupOf, int count) {
            long[] values = column.words;
            boolean[] nulls = column.nulls;
            boolean hasNulls = column.hasNulls;
            for (int index = 0; index < count; index++) {
                int row = rows[index];
                long word = step == 1 ? values[row] : Math.floorDiv(values[row], step);
                groupOf[index] = entryOf(2 * groupOf[index] + (hasNulls && nulls[row] ? 1 : 0), word);
            }
        }

        private int entryOf(int parent, long word) {
            for (int slot = slotOf(parent, word); ; slot = (slot + 1) & (slots.length - 1)) {
                int entry = slots[slot] - 1;
                if (entry < 0) {
                    return insert(slot, parent, word);
                }
                if (words[entry] == word && parents[entry] == parent) {
                    return entry;
                }
            }
        }

        private int insert(int slot, int parent, long word) {
            words[size] = word;
            parents[size] = parent;
            slots[slot] = ++size;
            if (size == words.length) {
                words = Arrays.copyOf(words, 2 * size);
                parents = Arrays.copyOf(parents, 2 * size);
                slots = new int[2 * slots.length];
                for (int entry = 0; entry < size; entry++) {
                    int free = slotOf(parents[entry], words[entry]);
                    while (slots[free] != 0) {
                        free = (free + 1) & (slots.length - 1);
                    }
                    slots[free] = entry + 1;
                }
            }
            return size - 1;
        }

        private int slotOf(int parent, long word) {
            long hash = (word + parent * 0xC2B2AE3D27D4EB4FL) * ColumnValues.GOLDEN_RATIO;
            return (int) (hash >>> (Long.numberOfLeadingZeros(slots.length) + 1));
        }

        /** Returns the entry of the level before. */
        int write(int entry, long step, ColumnBuilder out) {
            if ((parents[entry] & 1) == 1) {
                out.addNull();
            } else if (out.column().type().widthBytes() == 4) {
                out.addInt(Math.toIntExact(words[entry] * step));
            } else {
                out.addLong(words[entry] * step);
            }
            return parents[entry] >>> 1;
        }

        void clear() {
            if (size > 0) {
                Arrays.fill(slots, 0);
                size = 0;
            }
        }
    }
}
