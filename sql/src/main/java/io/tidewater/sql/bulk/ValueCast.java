package io.tidewater.sql.bulk;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.StoredTypes;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The SQL that brings the values of a file's column to a table's type.
 *
 * @param converted for a time of either kind it may have the other, since they hold the same microseconds in UTC
 * @param isKept true where the value is null or stays the same. Null if all do
 */
record ValueCast(String converted, @Nullable String isKept) {
    private static final Pattern NESTED = Pattern.compile("(?s)(STRUCT|MAP|UNION|VARIANT).*|.*]");

    /** @param from the type as DuckDB names it */
    static ValueCast of(String value, String from, Column to, boolean cutsNanoseconds) {
        ColumnType type = to.type();
        boolean isText = from.matches("VARCHAR|TEXT|JSON");
        boolean isTime = type.equals(ColumnType.TIMESTAMP) || type.equals(ColumnType.TIMESTAMPTZ);
        if (StoredTypes.named(from).filter(type::equals).isPresent()
                && from.matches("(?!TIMESTAMP_).*")
                && to.syntax() == null) {
            return new ValueCast(value, null);
        }
        if (type.equals(ColumnType.TEXT)) {
            return from.equals("BLOB")
                    ? checked(value, "TRY(decode(%s))".formatted(value), "true")
                    : new ValueCast(asText(value, from, to), null);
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
            return ofText(value, type, isTime, cutsNanoseconds);
        }
        if (NESTED.matcher(from).matches() || type.equals(ColumnType.BLOB)) {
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

    /** JSON's text stays as it is. Any other value is spelled as JSON if it is nested, or its column is of JSON. */
    private static String asText(String value, String from, Column to) {
        boolean spells = NESTED.matcher(from).matches() || (to.syntax() != null && !from.matches("VARCHAR|TEXT|JSON"));
        return (spells ? "to_json(" + value + ")" : value) + "::TEXT";
    }

    /** Text has many spellings of one value, so it is also read as the widest type of its kind. */
    private static ValueCast ofText(String value, ColumnType type, boolean isTime, boolean cutsNanoseconds) {
        if (type.equals(ColumnType.BLOB)) {
            return new ValueCast("encode(%s::TEXT)".formatted(value), null);
        }
        String text = value + "::TEXT";
        // DuckDB would take 25/12/26 for a day of the year 25.
        String hasYear = "regexp_matches(%s, '^\\s*\\d{4}\\D')".formatted(text);
        String converted = cast(text, isTime ? "TIMESTAMPTZ" : type.toString());
        return checked(
                value,
                converted,
                switch (type.kind()) {
                    case INTEGER, BIGINT -> "regexp_full_match(%s, '\\s*[-+]?\\d+(\\.0*)?\\s*')".formatted(text);
                    case DECIMAL ->
                        "regexp_full_match(%s, '\\s*[-+]?\\d*(\\.\\d{0,%s}0*)?\\s*')".formatted(text, type.scale());
                    case DATE -> "%s AND %s::TIMESTAMPTZ = %s".formatted(hasYear, converted, cast(text, "TIMESTAMPTZ"));
                    case TIMESTAMP, TIMESTAMPTZ ->
                        cutsNanoseconds
                                ? hasYear
                                : "%s AND NOT regexp_matches(%s, '\\.\\d{6}0*[1-9]')".formatted(hasYear, text);
                    case REAL, DOUBLE ->
                        "CASE WHEN regexp_full_match(%s, '\\s*[-+]?\\d+\\s*') THEN %s = %s ELSE isfinite(%s) OR NOT regexp_matches(%1$s, '\\d') END"
                                .formatted(text, cast(converted, "HUGEINT"), cast(text, "HUGEINT"), converted);
                    case BOOLEAN, UUID, TEXT, BLOB -> "true";
                });
    }

    private static ValueCast checked(String value, String converted, String same) {
        return new ValueCast(
                converted, "%s IS NULL OR coalesce(%s IS NOT NULL AND (%s), false)".formatted(value, converted, same));
    }

    private static String cast(String value, String type) {
        return "TRY_CAST(%s AS %s)".formatted(value, type);
    }
}
