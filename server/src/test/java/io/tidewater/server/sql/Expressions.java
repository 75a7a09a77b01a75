package io.tidewater.server.sql;

import java.math.BigDecimal;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Draws well-typed expressions that cannot fail on any row, so that the order of evaluation cannot matter. */
final class Expressions {
    enum Family {
        WHOLE,
        DECIMAL,
        FLOAT,
        TEXT,
        TIME,
        DATE,
        BOOLEAN,
        /** Compared, counted and grouped, but not computed with. */
        OPAQUE
    }

    record Value(String sql, Family type) {}

    /** Stands on both sides of the number of a parameter's value. */
    static final String MARK = "\u0001";

    private final Random random;
    private final List<Object> parameters;
    private final List<Value> columns;

    Expressions(Random random, List<Object> parameters, List<Value> columns) {
        this.random = random;
        this.parameters = parameters;
        this.columns = columns;
    }

    Expressions plus(Expressions other) {
        List<Value> both = new ArrayList<>(columns);
        both.addAll(other.columns);
        return new Expressions(random, parameters, both);
    }

    /** A GROUP BY of bare columns under conditions on bare columns, which a scan can compute by itself. */
    String plainGrouping(String from) {
        List<String> items = new ArrayList<>();
        for (int key = random.nextInt(3); key > 0; key--) {
            Value value = wholeColumn();
            items.add(
                    value.type() == Family.TIME
                            ? "date_trunc('%s', %s)"
                                    .formatted(pick(List.of("second", "minute", "hour", "day")), value.sql())
                            : value.sql());
        }
        for (int measure = random.nextInt(1, 4); measure > 0; measure--) {
            Value value = column();
            items.add(pick(isNumber(value)
                            ? List.of("sum(%s)", "avg(%s)", "min(%s)", "max(%s)")
                            : List.of("count(%s)", "max(%s)", "count(*)"))
                    .formatted(value.sql()));
        }
        String where = Stream.generate(() -> comparison(random.nextInt(4) == 0 ? column() : wholeColumn()))
                .limit(random.nextInt(3))
                .collect(Collectors.joining(" AND "));
        return "SELECT %s FROM %s%s GROUP BY ALL"
                .formatted(String.join(", ", items), from, where.isEmpty() ? "" : " WHERE " + where);
    }

    private Value wholeColumn() {
        return pick(columns.stream()
                .filter(column ->
                        List.of(Family.WHOLE, Family.TIME, Family.DATE).contains(column.type()))
                .toList());
    }

    Value column() {
        return pick(columns);
    }

    Value value() {
        Value column = column();
        return column.type() == Family.OPAQUE || random.nextBoolean()
                ? column
                : new Value(derive(column), column.type());
    }

    /** A value of any type. Some have types that no table can store. */
    Value key() {
        Value value = value();
        String sql = value.sql();
        return switch (random.nextInt(4) == 0 ? value.type() : Family.OPAQUE) {
            case TIME -> new Value(pick(List.of("hour(%s)", "dayofweek(%s)")).formatted(sql), Family.WHOLE);
            case DATE -> new Value("strftime(%s, '%%a')".formatted(sql), Family.TEXT);
            case TEXT -> new Value("length(%s)".formatted(sql), Family.WHOLE);
            case DECIMAL, FLOAT ->
                new Value(pick(List.of("sign(%s)", "CAST(%s %% 9 AS SMALLINT)")).formatted(sql), Family.OPAQUE);
            case WHOLE -> new Value("CAST(%s AS HUGEINT)".formatted(sql), Family.OPAQUE);
            default -> value;
        };
    }

    String condition() {
        return switch (random.nextInt(12)) {
            case 0, 1, 2 -> comparison() + " AND " + condition();
            case 3 -> "(%s OR %s)".formatted(condition(), comparison());
            case 4 -> "NOT (%s)".formatted(comparison());
            case 5 -> "(%s AND %s OR %s AND %s)".formatted(comparison(), comparison(), comparison(), comparison());
            default -> comparison();
        };
    }

    /** An aggregate whose value is the same in whatever order the rows come. */
    Value exactAggregate(String uniqueRank) {
        Value value = value();
        String sql = value.sql();
        boolean number = isNumber(value);
        Value call = switch (random.nextInt(12)) {
            case 0, 1 -> new Value("count(*)", Family.WHOLE);
            case 2 -> new Value("count(%s)".formatted(sql), Family.WHOLE);
            case 3 -> new Value("count(DISTINCT %s)".formatted(key().sql()), Family.WHOLE);
            case 4, 5, 6 -> new Value((number ? "sum(%s)" : "max(%s)").formatted(sql), value.type());
            case 7 -> new Value((number ? "sum(DISTINCT %s)" : "min(%s)").formatted(sql), value.type());
            case 8 ->
                new Value(
                        "%s(%s)".formatted(pick(List.of("bool_and", "bool_or", "count_if")), comparison()),
                        Family.OPAQUE);
            case 9 ->
                uniqueRank.isEmpty()
                        ? new Value("min(%s)".formatted(sql), value.type())
                        : new Value(
                                "%s(%s, %s)".formatted(pick(List.of("arg_min", "max_by")), sql, uniqueRank),
                                value.type());
            default -> new Value("%s(%s)".formatted(pick(List.of("min", "max")), sql), value.type());
        };
        return new Value(call.sql() + maybe(5, () -> " FILTER (WHERE " + comparison() + ")"), call.type());
    }

    /** It may differ in its last digits. Some of these cannot be split, and two are macros that hide an aggregate. */
    String inexactAggregate() {
        Value value = value();
        if (!isNumber(value)) {
            return "avg(length(CAST(%s AS TEXT)))".formatted(value.sql());
        }
        List<String> forms = List.of(
                "avg(%s)",
                "avg(%s)",
                "avg(DISTINCT %s)",
                "var_samp(%s)",
                "var_pop(%s)",
                "stddev(%s)",
                "stddev_pop(%s)",
                "median(%s)",
                "geomean(abs(%s) + 1)",
                "wavg(%s, 2)",
                "sum(%s) / count(*)");
        String form = pick(forms);
        // Positions lie close together far from zero, where DuckDB's own variance keeps only seven digits.
        boolean illConditioned =
                value.sql().contains("_position") && (form.startsWith("var") || form.startsWith("stddev"));
        return form.formatted(illConditioned ? "(%s) %% 1000".formatted(value.sql()) : value.sql());
    }

    String maybe(int oneIn, Supplier<String> text) {
        return random.nextInt(oneIn) == 0 ? text.get() : "";
    }

    <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private String comparison() {
        return comparison(random.nextInt(3) == 0 ? value() : column());
    }

    private String comparison(Value value) {
        String sql = value.sql();
        Family type = value.type();
        if (type == Family.OPAQUE || random.nextInt(12) == 0) {
            return sql + pick(List.of(" IS NULL", " IS NOT NULL", " IS NOT NULL"));
        }
        String operator = pick(List.of("=", "=", "<", "<=", ">", ">=", "<>", "IS DISTINCT FROM"));
        Value other = value();
        return switch (random.nextInt(10)) {
            case 0 -> "%s BETWEEN %s AND %s".formatted(sql, constant(type), constant(type));
            case 1 ->
                "%s %sIN (%s, %s%s)"
                        .formatted(
                                sql, maybe(4, () -> "NOT "), constant(type), constant(type), maybe(5, () -> ", NULL"));
            case 2 -> "(%s %s %s)".formatted(constant(type), operator, sql);
            case 3 -> "(%s = %s OR %s = %s)".formatted(sql, constant(type), sql, constant(type));
            case 4 -> type == Family.TEXT ? sql + " ILIKE '%o%'" : "(%s >= %s)".formatted(sql, constant(type));
            default -> "(%s %s %s)".formatted(sql, operator, other.type() == type ? other.sql() : constant(type));
        };
    }

    private String derive(Value column) {
        List<String> forms = switch (column.type()) {
            case WHOLE ->
                List.of("(%s %% 3)", "(%s + 1)", "abs(%s)", "(-%s)", "coalesce(%s, 0)", "(%s // 4)", "nullif(%s, 2)");
            case DECIMAL -> List.of("round(%s)", "(%s * 1.5)", "(%s - 0.25)", "coalesce(%s, 1)");
            case FLOAT -> List.of("(%s * 2)", "floor(%s)", "greatest(%s, 0)");
            case TEXT ->
                List.of(
                        "lower(%s)",
                        "(%s || '!')", "left(%s, 1)", "coalesce(%s, 'none')", "repeat(%s, 2)", "(%s)[1:2]");
            case TIME ->
                List.of(
                        "date_trunc('day', %s)",
                        "date_trunc('hour', %s)",
                        "time_bucket(INTERVAL 6 HOUR, %s)",
                        "(%s + INTERVAL 90 MINUTE)",
                        "date_trunc('day', %s AT TIME ZONE 'Europe/Berlin')");
            case DATE -> List.of("(%s + 1)", "last_day(%s)");
            case BOOLEAN -> List.of("(NOT %s)", "coalesce(%s, false)");
            case OPAQUE -> List.of("%s");
        };
        return random.nextInt(8) == 0
                ? "CASE WHEN %s THEN %s END".formatted(comparison(), column.sql())
                : pick(forms).formatted(column.sql());
    }

    private String constant(Family type) {
        return switch (type) {
            case WHOLE ->
                switch (random.nextInt(10)) {
                    case 0 -> random.nextInt(20) + ".5";
                    case 1 -> "(2 * %d - 1)".formatted(random.nextInt(8));
                    case 2 -> "CAST(%d AS DOUBLE)".formatted(random.nextInt(9));
                    default -> given((long) random.nextInt(random.nextInt(5) == 0 ? 900 : 12) - 1);
                };
            case DECIMAL, FLOAT -> given(BigDecimal.valueOf(random.nextInt(200) * 25L - 1_000, 2));
            case TEXT -> given(pick(SampleTables.WORDS));
            case TIME, DATE -> time();
            case BOOLEAN -> given(random.nextBoolean());
            case OPAQUE -> "NULL";
        };
    }

    private String time() {
        String text = SampleTables.START
                .plusMinutes(random.nextBoolean() ? 60L * random.nextInt(90) : 5L * random.nextInt(1_000))
                .format(DateTimeFormatter.ISO_LOCAL_DATE_TIME);
        return switch (random.nextInt(10)) {
            case 0 -> "TIMESTAMP '%s' - INTERVAL %d HOUR".formatted(text, random.nextInt(30));
            case 1 -> "CAST(%s AS TIMESTAMP) + INTERVAL '%d minutes'".formatted(given(text), random.nextInt(300));
            case 2 -> "DATE '%s'".formatted(text.substring(0, 10));
            case 3 -> "TIMESTAMPTZ '%s+02:00'".formatted(text);
            case 4 -> "date_trunc('day', TIMESTAMP '%s')".formatted(text);
            case 5 -> given(text + pick(List.of("Z", "+02:00", ".000001")));
            case 6 -> given(text.substring(0, 10));
            default -> given(text);
        };
    }

    /** A value that may reach Tidewater as a parameter. */
    private String given(Object value) {
        parameters.add(value);
        return MARK + (parameters.size() - 1) + MARK;
    }

    private static boolean isNumber(Value value) {
        return value.type() == Family.WHOLE || value.type() == Family.DECIMAL || value.type() == Family.FLOAT;
    }
}
