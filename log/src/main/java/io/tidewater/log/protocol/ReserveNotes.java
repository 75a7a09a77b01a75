package io.tidewater.log.protocol;

import static io.tidewater.core.batch.ColumnBatch.INT;

import io.tidewater.log.wal.EntryType;
import io.tidewater.log.wal.Wal;
import java.lang.foreign.MemorySegment;
import java.util.OptionalDouble;

/**
 * Keeps in the log how much of the reserve this node has admitted, since no record says how it came. A note is a little-endian
 * {@code i32}, in 1,024ths of the budget.
 */
final class ReserveNotes {
    private static final double STEPS = 1_024;
    private static final long NOWHERE = -1;

    private final Wal wal;
    private int notedSteps;
    private long location = NOWHERE;

    ReserveNotes(Wal wal) {
        this.wal = wal;
    }

    void onReplay(long at, MemorySegment note) {
        location = at;
        notedSteps = note.get(INT, 0);
    }

    OptionalDouble last() {
        return location == NOWHERE ? OptionalDouble.empty() : OptionalDouble.of(notedSteps / STEPS);
    }

    /** A node that is not in its reserve, and has admitted nothing into another's, needs no note. */
    void note(double used, boolean inReserve) {
        int steps = (int) Math.round(used * STEPS);
        boolean isMissing = location == NOWHERE || !wal.holds(location);
        if ((isMissing ? inReserve || steps > 0 : steps != notedSteps)
                && wal.hasSlack()
                && wal.makeRoom(Integer.BYTES)) {
            MemorySegment note = MemorySegment.ofArray(new byte[Integer.BYTES]);
            note.set(INT, 0, steps);
            location = wal.append(EntryType.RESERVE_NOTE, note, Wal.NO_BYTES);
            notedSteps = steps;
        }
    }
}
