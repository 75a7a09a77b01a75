package io.tidewater.lake.upkeep;

import io.tidewater.core.schema.Column;
import io.tidewater.lake.format.Bounds;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.Keys;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.Root;
import io.tidewater.spi.lake.ColumnBounds;
import java.util.concurrent.TimeUnit;

/** Decides what retention by age removes. It does no I/O and reads no clock. */
final class Retention {
    private static final long MIN_STEP_MICROS = 1_000_000;

    private Retention() {}

    /**
     * Where the floor should be. Each rise expires the cuts below it, so it moves in steps: whole days, which remove
     * whole files, or quarters of a retention shorter than four days.
     */
    static long targetMicros(Root root, long wallClockMillis) {
        if (root.table().retentionMillis() <= 0) {
            return root.floor().micros();
        }
        long retentionMicros = TimeUnit.MILLISECONDS.toMicros(root.table().retentionMillis());
        long step = Math.clamp(retentionMicros / 4, MIN_STEP_MICROS, Bounds.MICROS_PER_DAY);
        long oldest = TimeUnit.MILLISECONDS.toMicros(wallClockMillis) - retentionMicros;
        return Math.max(root.floor().micros(), Math.floorDiv(oldest, step) * step);
    }

    static boolean mayReachBelow(ManifestRef ref, long floorMicros) {
        return !ref.shelf().byDay() || ref.firstDay() <= Math.floorDiv(floorMicros - 1, Bounds.MICROS_PER_DAY);
    }

    static boolean reachesBelow(FileEntry entry, Column time, long floorMicros) {
        ColumnBounds bounds = Bounds.of(entry.file(), time.fieldId());
        return (bounds == null || bounds.nullCount() != entry.file().rowCount())
                && Bounds.times(entry.file(), time).lower() < floorMicros;
    }

    /** Rows without a time never expire. */
    static boolean liesBelow(FileEntry entry, Column time, long floorMicros) {
        Bounds.Times times = Bounds.times(entry.file(), time);
        return times.upper() < floorMicros && !times.mayHaveNulls();
    }

    /** Whether a merge has already left this floor's rows out of a file. Its bounds may be too loose to show it. */
    static boolean isTrimmed(FileEntry entry, Root.Floor floor) {
        return entry.file().level() > 0 && Keys.version(entry.key()) >= floor.version();
    }
}
