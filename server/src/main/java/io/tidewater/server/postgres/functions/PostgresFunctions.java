package io.tidewater.server.postgres.functions;

import static io.tidewater.core.schema.ColumnType.BIGINT;
import static io.tidewater.core.schema.ColumnType.BLOB;
import static io.tidewater.core.schema.ColumnType.DOUBLE;
import static io.tidewater.core.schema.ColumnType.INTEGER;
import static io.tidewater.core.schema.ColumnType.REAL;
import static io.tidewater.core.schema.ColumnType.TEXT;
import static io.tidewater.core.schema.ColumnType.TIMESTAMP;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.server.format.TimeWords;
import io.tidewater.server.postgres.types.LiteralParser;
import io.tidewater.server.postgres.types.PostgresType;
import io.tidewater.server.postgres.types.TextFormat;
import io.tidewater.spi.sql.RegexSpaces;
import io.tidewater.spi.sql.RegexUse;
import io.tidewater.spi.sql.ScalarFunction;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The functions that {@code io.tidewater.sql.postgres} translates into. Each gives NULL if an argument is NULL. */
public final class PostgresFunctions implements ScalarFunction.Library {
    private static final int REMEMBERED_PATTERNS = 256;
    private static final int MAX_REMEMBERED_CHARS = 2_000;
    private static final Pattern ISO_TIME = Pattern.compile("\\d{4}-\\d\\d-\\d\\d(?:[T ]\\d\\d:\\d\\d:[\\d.]{2,9})?");
    private static final Pattern SHORT_YEAR = Pattern.compile("\\s*+\\d\\d?[-/]");
    private static final Pattern POSIX_ZONE = Pattern.compile("(?:[A-Z]{3,6})?([-+]?)(\\d\\d?)(?::(\\d\\d))?");

    private interface Row {
        @Nullable
        Object apply(ColumnBatch arguments, int row);
    }

    @Override
    public List<ScalarFunction> functions() {
        return List.of(
                // As bytes, so that the planner does not take the result for a parameter's own text.
                function(
                        "pg_input",
                        List.of(TEXT, TEXT),
                        BLOB,
                        (all, row) ->
                                input(text(all, 0, row), text(all, 1, row)).getBytes(UTF_8)),
                function(
                        "pg_jsonb",
                        List.of(TEXT, TEXT, TEXT),
                        TEXT,
                        (all, row) -> JsonbOperations.apply(text(all, 0, row), text(all, 1, row), text(all, 2, row))),
                function(
                        "pg_from_char",
                        List.of(TEXT, TEXT, TEXT),
                        TIMESTAMP,
                        (all, row) -> FromChar.read(
                                text(all, 0, row),
                                text(all, 1, row),
                                text(all, 2, row).isEmpty())),
                ofText("pg_initcap", PostgresFunctions::withCapitals),
                function(
                        "pg_width_bucket",
                        List.of(DOUBLE, DOUBLE, DOUBLE, INTEGER),
                        INTEGER,
                        (all, row) -> Buckets.of(
                                all.column(0).doubleAt(row),
                                all.column(1).doubleAt(row),
                                all.column(2).doubleAt(row),
                                all.column(3).intAt(row))),
                function(
                        "pg_width_bucket",
                        List.of(TEXT, TEXT, TEXT, INTEGER),
                        INTEGER,
                        (all, row) -> Buckets.of(
                                new BigDecimal(text(all, 0, row)),
                                new BigDecimal(text(all, 1, row)),
                                new BigDecimal(text(all, 2, row)),
                                all.column(3).intAt(row))),
                function("pg_whole", List.of(TEXT), TEXT, (all, row) -> WholeText.require(text(all, 0, row))),
                function("pg_bytea", List.of(TEXT), BLOB, (all, row) -> TextFormat.parseBytes(text(all, 0, row))),
                function("pg_text", List.of(REAL), TEXT, (all, row) -> output(PostgresType.FLOAT4, all, row)),
                function("pg_text", List.of(DOUBLE), TEXT, (all, row) -> output(PostgresType.FLOAT8, all, row)),
                ofText("pg_interval_text", TextFormat::interval),
                function(
                        "pg_interval_quotient",
                        List.of(TEXT, DOUBLE),
                        TEXT,
                        (all, row) -> IntervalQuotients.of(
                                text(all, 0, row), all.column(1).doubleAt(row))),
                ofText("pg_regexp", pattern -> Patterns.regexp(pattern, false)),
                function(
                        "pg_regexp_for",
                        List.of(TEXT, TEXT, TEXT),
                        TEXT,
                        (all, row) -> prepared(all, row, RegexSpaces.UNICODE)),
                function(
                        "pg_regexp_for",
                        List.of(TEXT, TEXT, TEXT, TEXT),
                        TEXT,
                        (all, row) -> prepared(all, row, RegexSpaces.valueOf(text(all, 3, row)))),
                ofText("pg_regexp_longest", remembered(pattern -> Patterns.regexp(pattern, true))),
                ofText("pg_regexp_group", remembered(Patterns::withGroup)),
                ofText("pg_replacement", Patterns::replacement),
                function(
                        "pg_similar",
                        List.of(TEXT, TEXT),
                        TEXT,
                        (all, row) -> Patterns.similar(text(all, 0, row), text(all, 1, row))),
                ofText("pg_zone", zone -> secondsEast(zone) == null ? zone : "UTC"),
                function(
                        "pg_zone_shift",
                        List.of(TEXT),
                        BIGINT,
                        (all, row) -> Objects.requireNonNullElse(secondsEast(text(all, 0, row)), 0)),
                function(
                        "pg_to_char",
                        List.of(TIMESTAMP, TEXT, TEXT),
                        TEXT,
                        (all, row) -> Math.abs(all.column(0).longAt(row)) == Long.MAX_VALUE
                                ? null
                                : ToChar.time(
                                        (LocalDateTime) Objects.requireNonNull(
                                                all.column(0).valueAt(row)),
                                        text(all, 1, row),
                                        text(all, 2, row))),
                function(
                        "pg_to_char",
                        List.of(TEXT, TEXT),
                        TEXT,
                        (all, row) -> ToChar.number(new BigDecimal(text(all, 0, row)), text(all, 1, row))));
    }

    private static String withCapitals(String text) {
        StringBuilder result = new StringBuilder(text.length());
        boolean isInWord = false;
        for (int next : text.codePoints().toArray()) {
            result.appendCodePoint(isInWord ? Character.toLowerCase(next) : Character.toUpperCase(next));
            isInWord = Character.isAlphabetic(next) || (next >= '0' && next <= '9');
        }
        return result.toString();
    }

    private static String prepared(ColumnBatch arguments, int row, RegexSpaces spaces) {
        return RegexUse.valueOf(text(arguments, 1, row))
                .prepare(text(arguments, 0, row), text(arguments, 2, row), spaces);
    }

    /** The text that DuckDB casts to the value that PostgreSQL reads. */
    private static String input(String text, String type) {
        if (!type.equals("INTERVAL") && SHORT_YEAR.matcher(text).lookingAt()) {
            throw new IllegalArgumentException(
                    "a date that does not start with its year is not supported; use strptime");
        }
        return ISO_TIME.matcher(text).matches()
                ? text
                : LiteralParser.of(text).valueAs(type, text).orElse(text).toString();
    }

    private static String output(PostgresType type, ColumnBatch arguments, int row) {
        ByteBuf text = Unpooled.buffer(32);
        TextFormat.write(type, arguments.column(0), row, text);
        return text.toString(US_ASCII);
    }

    /** Null for the name of a place. An abbreviation has one offset all year, and a number counts westward, as in POSIX. */
    private static @Nullable Integer secondsEast(String zone) {
        String name = zone.toUpperCase(Locale.ROOT);
        String known = TimeWords.offsetOfAny(name);
        if (known == null && (name.contains("/") || TimeWords.isPlace(name)) && !name.equals("GMT0")) {
            return null;
        }
        Matcher parts = POSIX_ZONE.matcher(known == null ? name : known);
        if (name.equals("Z")) {
            return 0;
        }
        if (!parts.matches()) {
            throw new IllegalArgumentException(
                    "the time zone %s is not supported; name a place, such as Europe/Paris".formatted(zone));
        }
        int seconds =
                Integer.parseInt(parts.group(2)) * 3_600 + Integer.parseInt(Objects.toString(parts.group(3), "0")) * 60;
        return parts.group(1).equals("-") == (known == null) ? seconds : -seconds;
    }

    private static String text(ColumnBatch arguments, int column, int row) {
        return arguments.column(column).textAt(row);
    }

    /** Checking a pattern can take a millisecond, which is too long for each row. */
    private static UnaryOperator<String> remembered(UnaryOperator<String> body) {
        Map<String, String> known = new ConcurrentHashMap<>();
        return pattern -> {
            if (known.size() > REMEMBERED_PATTERNS) {
                known.clear();
            }
            return pattern.length() > MAX_REMEMBERED_CHARS ? body.apply(pattern) : known.computeIfAbsent(pattern, body);
        };
    }

    private static ScalarFunction ofText(String name, UnaryOperator<String> body) {
        return function(name, List.of(TEXT), TEXT, (all, row) -> body.apply(text(all, 0, row)));
    }

    private static ScalarFunction function(String name, List<ColumnType> takes, ColumnType gives, Row body) {
        return new ScalarFunction(name, takes, gives, (arguments, results) -> {
            for (int row = 0; row < arguments.rowCount(); row++) {
                boolean hasNull = false;
                for (int column = 0; column < takes.size(); column++) {
                    hasNull |= arguments.column(column).isNull(row);
                }
                try {
                    results.add(hasNull ? null : body.apply(arguments, row));
                } catch (IllegalArgumentException e) {
                    throw new TidewaterException(ErrorCode.INVALID_SQL, "Invalid Input Error: " + e.getMessage(), e);
                }
            }
        });
    }
}
