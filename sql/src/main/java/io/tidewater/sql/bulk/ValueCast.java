package io.tidewater.sql.bulk;

import io.tidewater.columns.parquet.OldCalendar;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.StoredTypes;
import io.tidewater.scan.engine.SqlType;
import org.jspecify.annotations.Nullable;

/**
 * The SQL that brings the values of a file's column to a table's type.
 *
 * @param converted for a time of either kind it may have the other, since they hold the same microseconds in UTC
 * @param isKept true where the value is null or stays the same. Null if all do
 * @param isSpelled whether it gives strings instead, which {@link SpelledValues} converts
 */
public record ValueCast(String converted, @Nullable String isKept, boolean isSpelled) {
    private ValueCast(String converted, @Nullable String isKept) {
        this(converted, isKept, false);
    }

    /** @param from the type as DuckDB names it */
    static ValueCast of(String value, String from, Column to, boolean cutsNanoseconds) {
        ColumnType type = to.type();
        boolean isText = from.matches("VARCHAR|TEXT|JSON");
        SqlType shape = SqlType.parse(from);
        boolean isNested = shape.kind() != SqlType.Kind.LEAF || from.equals("VARIANT");
        boolean isTime = type.equals(ColumnType.TIMESTAMP) || type.equals(ColumnType.TIMESTAMPTZ);
        if (StoredTypes.named(from).filter(type::equals).isPresent()
                && from.matches("(?!TIMESTAMP_).*")
                && to.syntax() == null) {
            return new ValueCast(value, null);
        }
        if (type.equals(ColumnType.TEXT)) {
            // JSON's text stays as it is. Any other value is spelled as JSON if it is nested, or its column is of JSON.
            boolean asJson = isNested || (to.syntax() != null && !isText);
            return from.equals("BLOB")
                    ? checked(value, "TRY(decode(%s))".formatted(value), "true")
                    : new ValueCast(asJson ? shape.jsonOf(value) : value + "::TEXT", null);
        }
        if (isTime && from.matches("TIMESTAMP(TZ| WITH TIME ZONE)?")) {
            return new ValueCast(value, null);
        }
        if (isTime && from.matches("TIMESTAMP(TZ)?_NS")) {
            // A cast would round.
            String rest = "epoch_ns(%s) %% 1000".formatted(value);
            return checked(
                    value,
                    "make_timestamp(epoch_ns(%s) // 1000 - (%s < 0)::INTEGER)".formatted(value, rest),
                    cutsNanoseconds ? "true" : rest + " = 0");
        }
        if (isText) {
            return type.equals(ColumnType.BLOB)
                    ? new ValueCast("encode(%s::TEXT)".formatted(value), null)
                    : new ValueCast(value + "::TEXT", null, true);
        }
        if (isNested || type.equals(ColumnType.BLOB)) {
            return checked(value, "NULL::" + type, "false");
        }
        boolean isFloat = from.matches("FLOAT|DOUBLE");
        boolean toFloat = type.equals(ColumnType.REAL) || type.equals(ColumnType.DOUBLE);
        boolean isFraction = from.startsWith("DECIMAL");
        // Between floats and decimals a value goes by its digits, since DuckDB's arithmetic would add noise.
        boolean byDigits = (isFloat && type.kind() == ColumnType.Kind.DECIMAL) || (isFraction && toFloat);
        String converted = cast(byDigits ? value + "::TEXT" : value, isTime ? "TIMESTAMP" : type.toString());
        String same = "%s = %s".formatted(cast(byDigits ? converted + "::TEXT" : converted, from), value);
        if (from.equals("DOUBLE") && type.equals(ColumnType.REAL)) {
            same = "CASE WHEN %s THEN true ELSE %s = %s END".formatted(same, cast(converted + "::TEXT", from), value);
        }
        return checked(value, converted, same);
    }

    /** The SQL for whether a value has no date or time that the {@link OldCalendar} has shifted. */
    public static String isInBothCalendars(String value, String type) {
        return "NOT "
                + SqlType.parse(type)
                        .anyLeaf(
                                value,
                                leaf -> leaf.equals("DATE")
                                        ? "%%s < DATE '%s'".formatted(OldCalendar.FIRST_SURE_DATE)
                                        : leaf.startsWith("TIMESTAMP")
                                                ? "%%s < TIMESTAMP '%s'".formatted(OldCalendar.FIRST_SURE_INSTANT)
                                                : "false");
    }

    private static ValueCast checked(String value, String converted, String same) {
        return new ValueCast(
                converted, "%s IS NULL OR coalesce(%s IS NOT NULL AND (%s), false)".formatted(value, converted, same));
    }

    private static String cast(String value, String type) {
        return "TRY_CAST(%s AS %s)".formatted(value, type);
    }
}
