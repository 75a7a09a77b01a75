package io.tidewater.derived.view;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.sql.plan.StateKind;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One group of a view: the states of all its rows, and those of the dead ones among them. One thread uses it. */
final class GroupDifference {
    private final List<StateKind> kinds;
    /** These two say where its keys are. */
    private final ColumnVector[] keys;

    private final int keyRow;
    private final int keyCount;
    private final @Nullable Object[] written;
    private final @Nullable Object[] dead;
    private boolean isWritten;

    GroupDifference(List<StateKind> kinds, ColumnVector[] partials, int row) {
        this.kinds = kinds;
        this.keys = partials;
        this.keyRow = row;
        this.keyCount = partials.length - kinds.size();
        written = new Object[kinds.size()];
        dead = new Object[kinds.size()];
    }

    void addDead(ColumnVector[] partials, int row) {
        merge(dead, partials, row);
    }

    void addWritten(ColumnVector[] partials, int row) {
        isWritten = true;
        merge(written, partials, row);
    }

    void addKeyTo(int index, ColumnBuilder out) {
        out.addRows(keys[index], keyRow, keyRow + 1);
    }

    /** Adds the partial row of its live rows, if it has any. Returns false, and adds nothing, if the states do not tell. */
    boolean addTo(BatchBuilder out) {
        if (!isWritten) {
            // The read's filters have left the group out.
            return true;
        }
        @Nullable Object[] left = new Object[kinds.size()];
        for (int index = 0; index < left.length; index++) {
            left[index] = switch (kinds.get(index).aggregate()) {
                case ROWS, COUNT -> countOf(written[index]) - countOf(dead[index]);
                case EXACT_SUM ->
                    written[index] instanceof BigDecimal all && dead[index] instanceof BigDecimal gone
                            ? all.subtract(gone)
                            : written[index];
                case MIN, MAX, OTHER -> written[index];
            };
        }
        boolean hasLiveRows = false;
        boolean isKnown = true;
        for (int index = 0; index < left.length; index++) {
            StateKind kind = kinds.get(index);
            switch (kind.aggregate()) {
                case ROWS, COUNT -> {
                    if (kind.aggregate() == StateKind.Aggregate.ROWS && countOf(left[index]) == 0) {
                        return true;
                    }
                    hasLiveRows |= countOf(left[index]) > 0;
                }
                case EXACT_SUM -> {
                    // A sum of no values is null, which only their count tells from 0.
                    if (dead[index] != null && left[index] instanceof BigDecimal sum && sum.signum() == 0) {
                        isKnown &= kind.countIndex() >= 0;
                        left[index] = kind.countIndex() >= 0 && countOf(left[kind.countIndex()]) > 0 ? sum : null;
                    }
                    hasLiveRows |= left[index] != null;
                }
                case MIN, MAX -> {
                    isKnown &= dead[index] == null || !Objects.equals(dead[index], written[index]);
                    hasLiveRows |= left[index] != null;
                }
                case OTHER -> isKnown = false;
            }
        }
        if (!isKnown || !hasLiveRows) {
            return false;
        }
        for (int index = 0; index < keyCount; index++) {
            addKeyTo(index, out.column(index));
        }
        for (int index = 0; index < left.length; index++) {
            ColumnBuilder column = out.column(keyCount + index);
            switch (left[index]) {
                case Long number -> column.addLong(number);
                case Integer number -> column.addInt(number);
                case Double number -> column.addDouble(number);
                case Float number -> column.addFloat(number);
                case null, default -> column.add(left[index]);
            }
        }
        return true;
    }

    /** Dates and times stay numbers, since Java's own classes lack their infinities. A zero loses its sign, which SQL ignores. */
    static @Nullable Object valueAt(ColumnVector vector, int row) {
        if (vector.isNull(row) || !ColumnValues.isIntegral(vector.type())) {
            return switch (vector.valueAt(row)) {
                case Double number -> Double.valueOf(number + 0.0);
                case Float number -> Float.valueOf(number + 0.0f);
                case null -> null;
                case Object other -> other;
            };
        }
        if (vector.type().widthBytes() == Integer.BYTES) {
            return vector.intAt(row);
        }
        return vector.longAt(row);
    }

    private void merge(@Nullable Object[] into, ColumnVector[] partials, int row) {
        for (int index = 0; index < into.length; index++) {
            StateKind.Aggregate aggregate = kinds.get(index).aggregate();
            Object known = into[index];
            Object value = aggregate == StateKind.Aggregate.OTHER ? null : valueAt(partials[keyCount + index], row);
            if (value != null) {
                into[index] = known == null
                        ? value
                        : switch (aggregate) {
                            case ROWS, COUNT -> countOf(known) + countOf(value);
                            case EXACT_SUM -> ((BigDecimal) known).add((BigDecimal) value);
                            case MIN -> compare(value, known) < 0 ? value : known;
                            case MAX, OTHER -> compare(value, known) > 0 ? value : known;
                        };
            }
        }
    }

    private static long countOf(@Nullable Object state) {
        return state == null ? 0 : (Long) state;
    }

    @SuppressWarnings("unchecked") // Both are values of one column.
    private static int compare(Object left, Object right) {
        return ((Comparable<Object>) left).compareTo(right);
    }
}
