package io.tidewater.spi.lake;

import io.tidewater.core.PositionRanges;
import io.tidewater.spi.table.Erasure.Footprint;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;

/** Compares a read with where an ERASE's rows lay. */
public final class Footprints {
    private Footprints() {}

    /** Whether a read of these positions may want one of those rows. Only a filter on the time rules out rows without one. */
    public static boolean mayMeet(
            Footprint erased, TableDefinition table, PositionRanges wanted, List<ColumnFilter> filters) {
        ColumnFilter times = new ColumnFilter(table.timeFieldId(), erased.firstTime(), erased.lastTime(), List.of());
        return !erased.rows().intersect(wanted).isEmpty() && filters.stream().noneMatch(times::excludes);
    }
}
