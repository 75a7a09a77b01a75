package io.tidewater.spi.lake;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A condition that every wanted row meets, by which files and hot rows may be skipped. It never replaces the query's
 * own filter. Values are Long for whole numbers, days and microseconds, and String for TEXT.
 *
 * @param lower inclusive, or null for no limit
 * @param anyOf if not empty, the value is one of these
 * @param onlyNulls whether the value is null. Such a filter names no values, and only files are skipped by it
 */
public record ColumnFilter(
        int fieldId, @Nullable Object lower, @Nullable Object upper, List<Object> anyOf, boolean onlyNulls) {
    public ColumnFilter {
        lower = lower == null ? null : widen(lower);
        upper = upper == null ? null : widen(upper);
        Object[] values = anyOf.toArray();
        for (int index = 0; index < values.length; index++) {
            values[index] = widen(values[index]);
        }
        anyOf = List.of(values);
    }

    public ColumnFilter(int fieldId, @Nullable Object lower, @Nullable Object upper, List<Object> anyOf) {
        this(fieldId, lower, upper, anyOf, false);
    }

    public static ColumnFilter ofNulls(int fieldId) {
        return new ColumnFilter(fieldId, null, null, List.of(), true);
    }

    /** Whether it lets only some listed values pass, or just one. */
    public boolean namesValues() {
        return !anyOf.isEmpty() || (lower != null && lower.equals(upper));
    }

    /** Whether it is known that no row passes both. */
    public boolean excludes(ColumnFilter other) {
        return fieldId == other.fieldId && (rulesOut(other) || other.rulesOut(this));
    }

    private boolean rulesOut(ColumnFilter other) {
        if (other.anyOf.isEmpty()) {
            return isBelow(upper, other.lower);
        }
        Set<Object> own = Set.copyOf(anyOf);
        return other.anyOf.stream()
                .allMatch(value ->
                        isBelow(value, lower) || isBelow(upper, value) || !(own.isEmpty() || own.contains(value)));
    }

    private static boolean isBelow(@Nullable Object first, @Nullable Object second) {
        return first instanceof Long one && second instanceof Long other && one < other;
    }

    /** Small numbers come off the wire as Integer. */
    private static Object widen(Object value) {
        return value instanceof Integer small ? Long.valueOf(small) : value;
    }
}
