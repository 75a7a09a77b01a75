package io.tidewater.scan.task;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.spi.lake.ColumnFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Some values of the column by which a statement is split: those in a range whose hash also leaves a given remainder. Values that
 * are equal in SQL lie in the same part. Null counts as below all others.
 *
 * @param lower inclusive, as a {@link ColumnFilter} has it, or null for no limit
 */
public record Part(@Nullable Long lower, @Nullable Long upper, int modulus, int remainder) {
    public static final Part ALL = new Part(null, null, 1, 0);

    /** One part that starts at each of these rising values, and one below them. */
    public static List<Part> ranges(List<Long> starts) {
        List<Part> parts = new ArrayList<>();
        Long lower = null;
        for (long start : starts) {
            parts.add(new Part(lower, start - 1, 1, 0));
            lower = start;
        }
        parts.add(new Part(lower, null, 1, 0));
        return parts;
    }

    public static List<Part> hashes(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new Part(null, null, count, index))
                .toList();
    }

    /** Whether a range can start at this value. The ends of a type stand for infinity, or have nothing before them. */
    public static boolean canStartAt(long value, ColumnType type) {
        long end = type.kind() == ColumnType.Kind.DATE ? Integer.MAX_VALUE : Long.MAX_VALUE;
        return value > 1 - end && value < end;
    }

    public List<Part> halves() {
        return List.of(
                new Part(lower, upper, 2 * modulus, remainder),
                new Part(lower, upper, 2 * modulus, remainder + modulus));
    }

    public boolean mayHaveNulls() {
        return lower == null;
    }

    /** None if it has no range. No null passes a filter. */
    public List<ColumnFilter> filtersOn(Column column) {
        return lower == null && upper == null
                ? List.of()
                : List.of(new ColumnFilter(column.fieldId(), lower, upper, List.of()));
    }

    /** The SQL that picks exactly its rows. Where those have no nulls, it has the form by which DuckDB skips row groups. */
    public String conditionOn(Column column, boolean meetsNulls) {
        String name = Identifiers.quote(column.name());
        List<String> conditions = new ArrayList<>(List.of("true"));
        if (lower != null) {
            conditions.add(name + " >= " + literal(lower, column.type()));
        }
        if (upper != null) {
            String below = name + " <= " + literal(upper, column.type());
            conditions.add(meetsNulls && mayHaveNulls() ? "(%s OR %s IS NULL)".formatted(below, name) : below);
        }
        if (modulus > 1) {
            String value = column.type().equals(ColumnType.INTEGER) ? "CAST(%s AS BIGINT)".formatted(name) : name;
            // With DuckDB's own hash, a part's rows would crowd into a few slots of its hash tables.
            conditions.add("hash(hash(" + value + ")) % " + modulus + " = " + remainder);
        }
        return String.join(" AND ", conditions);
    }

    static String literal(long value, ColumnType type) {
        return switch (type.kind()) {
            case DATE -> "make_date(" + value + ")";
            case TIMESTAMP -> "make_timestamp(" + value + ")";
            case TIMESTAMPTZ -> "make_timestamptz(" + value + ")";
            case BOOLEAN, INTEGER, BIGINT, REAL, DOUBLE, DECIMAL, TEXT, BLOB, UUID -> Long.toString(value);
        };
    }
}
