package io.tidewater.query.stage;

import io.tidewater.spi.lake.ColumnFilter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** A selection's conditions on whole numbers, dates and times, made ready to test pieces, blocks and rows. */
final class Sieve {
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

        boolean mayMatch(Bounds bounds) {
            return overlaps(bounds.low(fieldId), bounds.high(fieldId)) || (keepsNulls && bounds.mayHaveNulls(fieldId));
        }

        boolean keepsAll(Bounds bounds) {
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

    Sieve(Selection selection) {
        for (ColumnFilter filter : selection.filters()) {
            List<Object> values = new ArrayList<>(filter.anyOf());
            Stream.of(filter.lower(), filter.upper()).filter(Objects::nonNull).forEach(values::add);
            if (values.isEmpty() || !values.stream().allMatch(Long.class::isInstance)) {
                others.add(filter);
                continue;
            }
            long[] anyOf =
                    filter.anyOf().stream().mapToLong(Long.class::cast).sorted().toArray();
            long low = filter.lower() instanceof Long lower ? lower : Long.MIN_VALUE;
            long high = filter.upper() instanceof Long upper ? upper : Long.MAX_VALUE;
            if (anyOf.length > 0) {
                low = Math.max(low, anyOf[0]);
                high = Math.min(high, anyOf[anyOf.length - 1]);
            }
            spans.add(anyOf.length > 0 ? 0 : spans.size(), new Span(filter.fieldId(), low, high, anyOf, false));
        }
        Expiry expiry = selection.expiry();
        if (!expiry.equals(Expiry.NONE)) {
            spans.add(new Span(expiry.fieldId(), expiry.lowestKept(), Long.MAX_VALUE, new long[0], true));
        }
    }

    /** False only if no row within the bounds is wanted. */
    boolean mayMatch(Bounds bounds) {
        for (Span span : spans) {
            if (!span.mayMatch(bounds)) {
                return false;
            }
        }
        return true;
    }
}
