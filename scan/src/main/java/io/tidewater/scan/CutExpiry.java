package io.tidewater.scan;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.Cut;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.lake.ColumnFilter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Tells whether retention has overtaken a cut. */
public final class CutExpiry {
    private CutExpiry() {}

    /** Fails if the {@code committed} floors remove a row of these ranges that the cut keeps and the filters may pass. */
    public static void check(
            Cut cut, Floors committed, PositionRanges ranges, @Nullable Column time, List<ColumnFilter> filters) {
        long micros = removedBefore(cut.floors(), committed, ranges, time, filters);
        if (micros != Floors.NO_TIME) {
            throw new TidewaterException(
                    ErrorCode.CUT_EXPIRED,
                    "Retention has removed rows of this cut from before %s. To read its other rows, ask for 'without_expired'"
                            .formatted(Instant.EPOCH.plus(micros, ChronoUnit.MICROS)));
        }
    }

    /**
     * The time in microseconds before which the later floors remove rows of these ranges that the earlier ones keep and the
     * filters may pass, or {@link Floors#NO_TIME}.
     */
    public static long removedBefore(
            Floors earlier, Floors later, PositionRanges ranges, @Nullable Column time, List<ColumnFilter> filters) {
        if (time == null) {
            return Floors.NO_TIME;
        }
        LongUnaryOperator unit = micros -> RowFilter.floorOf(time.type(), micros);
        long kept = later.inUnit(unit).highestBeyond(earlier.inUnit(unit), ranges);
        if (kept == Floors.NO_TIME
                || filters.stream().anyMatch(filter -> filter.fieldId() == time.fieldId() && startsAt(filter, kept))) {
            return Floors.NO_TIME;
        }
        return time.type().kind() == ColumnType.Kind.DATE ? TimeUnit.DAYS.toMicros(kept) : kept;
    }

    /** Whether the filter passes no value below this one. */
    public static boolean startsAt(ColumnFilter filter, long least) {
        return (filter.lower() instanceof Long lower && lower >= least)
                || (!filter.anyOf().isEmpty()
                        && filter.anyOf().stream().allMatch(value -> value instanceof Long time && time >= least));
    }
}
