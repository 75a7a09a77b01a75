package io.tidewater.lake.upkeep;

import io.tidewater.core.Floors;
import io.tidewater.core.schema.Column;
import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.format.FileBounds;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import io.tidewater.spi.lake.ColumnBounds;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides what retention by age does to one version of a table. It does no I/O and reads no clock.
 *
 * @param targetMicros where a new floor would be, or {@link Floors#NO_TIME} if none is to be set
 */
record Retention(Root root, Column time, long targetMicros) {
    private static final long MIN_STEP_MICROS = 1_000_000;

    enum Need {
        NOTHING,
        /** It may have rows that are past their age and under no floor. */
        FLOOR,
        /** All its rows lie under a floor. */
        REMOVAL,
        /** Some may. */
        REWRITE
    }

    /**
     * Where the floor should be at some time. Each new floor expires the cuts before it, so it moves in steps: whole days,
     * which remove whole files, or quarters of a retention shorter than four days.
     */
    static long targetMicros(Root root, long wallClockMillis) {
        if (root.table().retentionMillis() <= 0) {
            return Floors.NO_TIME;
        }
        long retentionMicros = TimeUnit.MILLISECONDS.toMicros(root.table().retentionMillis());
        long step = Math.clamp(retentionMicros / 4, MIN_STEP_MICROS, FileBounds.MICROS_PER_DAY);
        long target = Math.floorDiv(TimeUnit.MILLISECONDS.toMicros(wallClockMillis) - retentionMicros, step) * step;
        // A full list waits until time has passed its lowest floor. Joining two would remove rows early or bring some
        // back.
        boolean fits =
                root.floors().stream().filter(floor -> floor.micros() > target).count() < Floors.MAX_COUNT;
        return fits ? target : Floors.NO_TIME;
    }

    /** The latest time that a majority of {@code asked} clocks have reached. A majority must have answered. */
    static long agreedMillis(List<Long> answers, int asked) {
        return answers.stream().sorted(Comparator.reverseOrder()).toList().get(asked / 2);
    }

    TableUpdate.ProposeFloor newFloor() {
        return new TableUpdate.ProposeFloor(
                targetMicros, root.extent(), root.version(), root.table().retentionMillis());
    }

    boolean mayConcern(ManifestRef ref) {
        long highest = root.floors().stream().mapToLong(Root.Floor::micros).reduce(targetMicros, Math::max);
        return highest != Floors.NO_TIME && ref.mayHaveTimesBefore(highest);
    }

    Need needOf(FileEntry entry) {
        ColumnBounds bounds = FileBounds.of(entry.file(), time.fieldId());
        if (bounds != null && bounds.nullCount() == entry.file().rowCount()) {
            // Rows without a time never expire.
            return Need.NOTHING;
        }
        FileBounds.Times times = FileBounds.times(entry.file(), time);
        boolean lacksFloor = times.lower() < targetMicros;
        boolean straddles = false;
        for (Root.Floor floor : root.floors()) {
            boolean isWithin = entry.sourceVersion() <= floor.basis();
            if (isWithin && times.upper() < floor.micros() && !times.mayHaveNulls()) {
                return Need.REMOVAL;
            }
            lacksFloor &= !isWithin || floor.micros() < targetMicros;
            // A merge that was planned under the floor has left its rows out, though the bounds may be too loose to
            // show it.
            boolean mayHoldRows =
                    entry.file().level() == 0 ? isWithin : ObjectKeys.version(entry.key()) < floor.version();
            straddles |= mayHoldRows && times.lower() < floor.micros();
        }
        if (straddles) {
            return Need.REWRITE;
        }
        return lacksFloor ? Need.FLOOR : Need.NOTHING;
    }
}
