package io.tidewater.derived.resolved;

import io.tidewater.core.Position;
import io.tidewater.spi.table.AddedRanks;
import java.util.Arrays;

/** The highest row of each primary key, from some time on. It makes room by forgetting its earliest times. One thread uses it. */
final class WinnerIndex {
    static final int ABSENT = -1;

    private static final int SAMPLED_TIMES = 256;

    final PackedRows rows = new PackedRows();
    /** A hash table. A slot has the upper half of a hash and then one more than its row's start, or is 0. */
    private long[] slots = new long[8];

    private int count;
    private TimeRange held;

    WinnerIndex(TimeRange held) {
        this.held = held;
    }

    /** Whether it has all keys of this time that it was given. */
    boolean holds(long time) {
        return held.contains(time);
    }

    TimeRange held() {
        return held;
    }

    /** The slot of a row's key. It is valid until the next change. */
    int find(PackedRows others, int other, long hash) {
        int slot = (int) (hash >>> 32) & (slots.length - 1);
        while (slots[slot] != 0 && ((slots[slot] ^ hash) >>> 32 != 0 || !rows.hasKeyOf(rowAt(slot), others, other))) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    /** Its start in {@link #rows}, or {@link #ABSENT}. */
    int rowAt(int slot) {
        return (int) slots[slot] - 1;
    }

    /** Makes the row its key's winner. */
    void put(int slot, PackedRows others, int other, long hash) {
        int old = rowAt(slot);
        long log = old == ABSENT ? 0 : others.logAfter(other, rows, old);
        if (old != ABSENT && rows.length(old) == others.length(other)) {
            System.arraycopy(others.words, other, rows.words, old, others.length(other));
            rows.raiseLog(old, log);
            return;
        }
        slots[slot] = hash >>> 32 << 32 | (rows.add(others, other) + 1);
        if (old != ABSENT) {
            rows.raiseLog(rowAt(slot), log);
            rows.words[old + PackedRows.POSITION] = Position.NONE;
        } else if (++count > slots.length / 4 * 3) {
            resize(2 * slots.length);
        }
    }

    /** The same if it outranks the winner so far. */
    void offer(PackedRows others, int other, long hash, AddedRanks ranks) {
        int slot = find(others, other, hash);
        if (rowAt(slot) == ABSENT || rows.compareRank(rowAt(slot), others, other, ranks) < 0) {
            put(slot, others, other, hash);
        }
    }

    /** Makes sure that a row of so many words fits within the limit, unless the index then holds no time at all. */
    void makeRoom(int length, long maxBytes) {
        // Only after the limit has fallen.
        while (slots.length > SAMPLED_TIMES && 2L * Long.BYTES * slots.length > maxBytes) {
            while (count > slots.length / 8 * 3) {
                forgetEarliest();
            }
            resize(slots.length / 2);
        }
        int maxWords = Math.clamp(maxBytes / Long.BYTES - slots.length, 0, Integer.MAX_VALUE / 2);
        while (rows.end + length > maxWords && !held.isEmpty()) {
            forgetEarliest();
        }
        if (rows.words.length > maxWords || (rows.end + length > rows.words.length && !held.isEmpty())) {
            rows.words = Arrays.copyOf(rows.words, Math.min(maxWords, 2 * (rows.end + length)));
        }
    }

    private void resize(int slotCount) {
        long[] old = slots;
        slots = new long[slotCount];
        Arrays.stream(old).filter(entry -> entry != 0).forEach(this::place);
    }

    /** About a third of the rows go. */
    private void forgetEarliest() {
        long[] times = Arrays.stream(slots)
                .filter(entry -> entry != 0)
                .limit(SAMPLED_TIMES)
                .map(entry -> rows.time((int) entry - 1))
                .sorted()
                .toArray();
        long last = times.length == 0 ? Long.MAX_VALUE : times[times.length / 3];
        held = last == Long.MAX_VALUE ? TimeRange.NONE : TimeRange.from(last + 1);
        Arrays.fill(slots, 0);
        count = 0;
        int oldEnd = rows.end;
        rows.end = 0;
        for (int row = 0, next; row < oldEnd; row = next) {
            next = row + rows.length(row);
            if (rows.position(row) != Position.NONE && holds(rows.time(row))) {
                place(rows.hash(row) >>> 32 << 32 | (rows.add(rows, row) + 1));
                count++;
            }
        }
    }

    private void place(long entry) {
        int slot = (int) (entry >>> 32) & (slots.length - 1);
        while (slots[slot] != 0) {
            slot = (slot + 1) & (slots.length - 1);
        }
        slots[slot] = entry;
    }
}
