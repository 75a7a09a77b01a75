package io.tidewater.derived.piece;

import io.tidewater.spi.lake.ColumnFilter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A selection's conditions on whole numbers, dates and times, as ranges of values, by which pieces, blocks and rows are
 * skipped.
 */
public final class RangeFilter {
    /**
     * The wanted values of one column.
     *
     * @param anyOf in order; if not empty, the value is one of these
     */
    record Span(int fieldId, long low, long high, long[] anyOf, boolean keepsNulls) {
        boolean overlaps(long least, long greatest) {
            long from = Math.max(low, least);
            long to = Math.min(high, greatest);
            if (from > to) {
                return false;
            }
            int found = anyOf.length <= 1 ? 0 : Arrays.binarySearch(anyOf, from);
            return found >= 0 || (~found < anyOf.length && anyOf[~found] <= to);
        }

        boolean mayMatch(RowBounds bounds) {
            return overlaps(bounds.low(fieldId), bounds.high(fieldId)) || (keepsNulls && bounds.mayHaveNulls(fieldId));
        }

        boolean keepsAll(RowBounds bounds) {
            return anyOf.length <= 1
                    && low <= bounds.low(fieldId)
                    && bounds.high(fieldId) <= high
                    && (keepsNulls || !bounds.mayHaveNulls(fieldId));
        }
    }

    /** Those that name values come first, since they leave the fewest rows. */
    final List<Span> spans = new ArrayList<>();

    /** The filters that are not on such columns. */
    final List<ColumnFilter> others = new ArrayList<>();

    public RangeFilter(PieceSelection selection) {
        for (ColumnFilter filter : selection.filters()) {
            Span span = spanOf(filter);
            if (span == null) {
                others.add(filter);
            } else {
                spans.add(span.anyOf.length > 0 ? 0 : spans.size(), span);
            }
        }
        PieceExpiry expiry = selection.expiry();
        if (!expiry.equals(PieceExpiry.NONE)) {
            spans.add(new Span(expiry.fieldId(), expiry.lowestKept(), Long.MAX_VALUE, new long[0], true));
        }
    }

    private static @Nullable Span spanOf(ColumnFilter filter) {
        long low = filter.lower() instanceof Long lower ? lower : Long.MIN_VALUE;
        long high = filter.upper() instanceof Long upper ? upper : Long.MAX_VALUE;
        long[] anyOf = new long[filter.anyOf().size()];
        if (anyOf.length == 0) {
            boolean isWhole = filter.lower() instanceof Long || filter.upper() instanceof Long;
            return isWhole ? new Span(filter.fieldId(), low, high, anyOf, false) : null;
        }
        for (int index = 0; index < anyOf.length; index++) {
            if (!(filter.anyOf().get(index) instanceof Long value)) {
                return null;
            }
            anyOf[index] = value;
        }
        Arrays.sort(anyOf);
        return new Span(
                filter.fieldId(), Math.max(low, anyOf[0]), Math.min(high, anyOf[anyOf.length - 1]), anyOf, false);
    }

    public boolean keepsAll(RowBounds bounds) {
        return others.isEmpty() && spans.stream().allMatch(span -> span.keepsAll(bounds));
    }

    /** Whether every value that a column has within the bounds is wanted, and none is null. */
    boolean keepsAllOf(int fieldId, RowBounds bounds) {
        for (Span span : spans) {
            if (span.fieldId == fieldId && !span.keepsAll(bounds)) {
                return false;
            }
        }
        for (ColumnFilter other : others) {
            if (other.fieldId() == fieldId) {
                return false;
            }
        }
        return !bounds.mayHaveNulls(fieldId);
    }

    /** False only if no row within the bounds is wanted. */
    public boolean mayMatch(RowBounds bounds) {
        for (Span span : spans) {
            if (!span.mayMatch(bounds)) {
                return false;
            }
        }
        return true;
    }
}
