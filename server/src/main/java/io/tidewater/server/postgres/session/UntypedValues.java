package io.tidewater.server.postgres.session;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.server.format.TextValues;
import io.tidewater.server.format.TimeWords;
import io.tidewater.server.postgres.session.LexicalContext.Place;
import io.tidewater.server.postgres.statement.Lexeme;
import io.tidewater.server.postgres.statement.Lexer;
import io.tidewater.server.postgres.types.BindParameters;
import io.tidewater.server.postgres.types.LiteralParser;
import io.tidewater.server.postgres.types.PostgresType;
import io.tidewater.server.postgres.wire.SqlState;
import io.tidewater.spi.sql.MetType;
import io.tidewater.spi.sql.MetType.How;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.spi.sql.SqlService;
import io.tidewater.spi.sql.TimeText;
import io.tidewater.spi.sql.Untyped;
import io.tidewater.spi.sql.WordedText;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a statement's strings and untyped parameters their meanings in PostgreSQL. The SQL service finds the type that each meets, and
 * each becomes a value of that type. One that meets none, or does not spell such a value, stays as it is. One that is text before it
 * meets a type loses nothing of what it says.
 */
final class UntypedValues {
    /** See {@link io.tidewater.spi.sql.SqlService#findTypes}. */
    interface Finder {
        /** @param signature with the SQL, all that the answer depends on but the tables */
        Optional<List<MetType>> findTypes(
                String sql, List<@Nullable Object> values, List<Untyped> untyped, String signature);

        /** Throws the statement's own error, if it has one. */
        void requireValid(String sql);
    }

    private static final List<String> DAYS = List.of("DATE", "TIMESTAMP", "TIMESTAMPTZ");
    private static final List<String> FLOATS = List.of("REAL", "DOUBLE");
    /** A time of day that PostgreSQL may carry into the next day. */
    private static final Pattern END_OF_DAY = Pattern.compile("(?i)[ T](24:0|(11|23):59:(60|59\\.999999[5-9]))");

    private static final List<String> ARITHMETIC = List.of("+", "-", "*", "/", "%");
    private static final Pattern WHOLE_TYPE = Pattern.compile("(SMALL|BIG)INT|INTEGER");
    private static final Pattern IN_UTC = Pattern.compile("[\\d-]++[T ]\\d\\d:\\d\\d:[\\d.]++\\+00(:00)?");

    /**
     * One string, or one use of a parameter.
     *
     * @param at its lexeme's index
     * @param parameter its index, or negative for a string
     * @param text null if the statement is only described
     */
    private record Use(int at, int parameter, @Nullable String text, LiteralParser spelling, boolean isText) {
        boolean isMisread() {
            return text != null && spelling.isMisread(text);
        }

        /** Left to itself, the planner would keep its offset. */
        boolean isZonedParameter() {
            return parameter >= 0 && text != null && spelling == LiteralParser.MOMENT && !spelling.isPlain(text);
        }
    }

    private final UnrolledStatement statement;
    private final List<Lexeme> lexemes;
    private final @Nullable Place[] places;
    private final @Nullable ValueRows rows;
    private final boolean isPostgres;
    private final List<Use> uses = new ArrayList<>();
    /** By a parameter's index, how often the statement names it. */
    private final Map<Integer, Long> counts;

    /** @param given the values as the client sent them, before their arrays were unrolled. There are none if it is only described */
    UntypedValues(UnrolledStatement statement, List<@Nullable Object> given, boolean isDescribed) {
        this.statement = statement;
        isPostgres = SqlDialect.of(statement.sql()) == SqlDialect.POSTGRES;
        boolean mayHaveAny = statement.sql().contains("'")
                || statement.sql().contains("$$")
                || isDescribed
                || given.stream().anyMatch(value -> textOf(value) != null)
                || statement.values().stream().anyMatch(this::isFraction);
        lexemes = mayHaveAny ? Lexer.all(statement.sql()) : List.of();
        places = LexicalContext.of(lexemes);
        rows = !lexemes.isEmpty() && lexemes.getFirst().is("insert") ? ValueRows.of(lexemes) : null;
        counts = lexemes.stream()
                .filter(lexeme -> lexeme.kind() == Lexeme.Kind.PARAMETER)
                .collect(Collectors.groupingBy(lexeme -> lexeme.parameterNumber() - 1, Collectors.counting()));
        for (int at = 0; at < lexemes.size(); at++) {
            Lexeme lexeme = lexemes.get(at);
            if (lexeme.kind() == Lexeme.Kind.STRING && isPostgres) {
                consider(new Use(at, -1, lexeme.value(), LiteralParser.of(lexeme.value()), false), false);
            } else if (lexeme.kind() == Lexeme.Kind.PARAMETER && lexeme.parameterNumber() > 0) {
                int index = lexeme.parameterNumber() - 1;
                int oid = index < statement.declaredOids().size()
                        ? statement.declaredOids().get(index)
                        : BindParameters.UNSPECIFIED;
                String text = index < given.size() ? textOf(given.get(index)) : null;
                if (text == null && places[at] != Place.COMPARED && isFractionInArray(index, oid)) {
                    text = textOf(statement.values().get(index));
                }
                if (isDescribed && oid == BindParameters.UNSPECIFIED && columnOf(at) < 0) {
                    uses.add(new Use(at, index, null, LiteralParser.OTHER, false));
                } else if (text != null && BindParameters.castFor(oid).isEmpty()) {
                    consider(
                            new Use(at, index, text, LiteralParser.of(text), oid != BindParameters.UNSPECIFIED),
                            counts.getOrDefault(index, 0L) > 1);
                }
            }
        }
    }

    /** DuckDB would round such a text where it casts it to an integer. */
    private boolean isFraction(@Nullable Object value) {
        return isPostgres && value instanceof String text && LiteralParser.of(text) == LiteralParser.FRACTION;
    }

    /** In arithmetic with an integer, a parameter is not cast to its type. */
    private boolean keepsFraction(Use use) {
        return use.parameter() >= 0
                && places[use.at()] != Place.CAST
                && IntStream.of(use.at() - 1, use.at() + 1)
                        .filter(at -> at >= 0 && at < lexemes.size())
                        .anyMatch(at -> ARITHMETIC.stream().anyMatch(lexemes.get(at)::is));
    }

    private boolean isFractionInArray(int index, int oid) {
        return oid != PostgresType.NUMERIC.oid()
                && index < statement.values().size()
                && isFraction(statement.values().get(index));
    }

    /** The statement with values of their types. */
    UnrolledStatement convert(Finder finder) {
        if (uses.isEmpty()) {
            return statement;
        }
        List<@Nullable Object> values = new ArrayList<>(statement.values());
        Map<Integer, Constant> constants = constants(find(finder));
        // A parameter whose uses have different values becomes several.
        Map<Integer, Map<Object, Integer>> numbers = new HashMap<>();
        String sql = replace(at -> {
            Lexeme lexeme = lexemes.get(at);
            Constant constant = constants.get(at);
            int index = lexeme.kind() == Lexeme.Kind.PARAMETER ? lexeme.parameterNumber() - 1 : -1;
            if (index < 0 || index >= statement.values().size()) {
                return constant == null ? null : constant.around(constant.literal());
            }
            Map<Object, Integer> own = numbers.computeIfAbsent(index, _ -> new HashMap<>());
            Object key = constant == null ? Optional.empty() : constant.literal();
            if (!own.containsKey(key)) {
                Object value = constant == null ? statement.values().get(index) : constant.value();
                if (own.isEmpty()) {
                    values.set(index, value);
                } else {
                    values.add(value);
                }
                own.put(key, own.isEmpty() ? index + 1 : values.size());
            }
            String name = "$" + own.get(key);
            String use = constant == null ? name : constant.around(name);
            return use.equals(lexeme.value()) ? null : use;
        });
        return new UnrolledStatement(sql, statement.declaredOids(), values, statement.compared());
    }

    /** Gives each open parameter the type of its first use, if all its uses have one and none is text. A translation's own choice holds. */
    SqlService.Description withParameterTypes(SqlService.Description described, Finder finder) {
        Map<Integer, String> types =
                firstTypes(find(finder), (_, met) -> !met.types().contains("TEXT"));
        List<ResultColumn> parameters = new ArrayList<>(described.parameters());
        types.forEach((index, type) -> {
            if (index < parameters.size()
                    && (!isPostgres || BindParameters.oidOf(parameters.get(index)) == PostgresType.TEXT.oid())
                    && (rows != null || parameters.get(index).postgresType() == null)
                    && PostgresType.withSqlName(type) != PostgresType.TEXT) {
                parameters.set(index, new ResultColumn(parameters.get(index).name(), type, ColumnType.TEXT, false));
            }
        });
        return new SqlService.Description(parameters, described.columns());
    }

    /** Leaves out what DuckDB reads rightly whatever its type turns out to be. */
    private void consider(Use use, boolean isRepeated) {
        String text = Objects.requireNonNull(use.text());
        LiteralParser spelling = use.spelling();
        Place place = places[use.at()];
        if (isPostgres
                && use.parameter() >= 0
                && !use.isText()
                && use.at() > 1
                && lexemes.get(use.at() - 2).is("date")
                && lexemes.get(use.at() - 1).is("(")
                && Casts.of(lexemes, use.at()) == null) {
            requireSameDayInUtc(use, text);
        }
        boolean needsType;
        if (isPostgres && spelling == LiteralParser.FRACTION) {
            needsType = place != Place.FIXED;
        } else if (place == Place.FIXED
                || (use.isText()
                        && spelling != LiteralParser.BYTES
                        && spelling != LiteralParser.MOMENT
                        && !use.isMisread())) {
            needsType = false;
        } else if (use.isMisread() || (isRepeated && spelling == LiteralParser.MOMENT)) {
            // DuckDB's own name for the type asks for its own spelling of bytes.
            Casts.Cast cast =
                    use.parameter() < 0 && spelling == LiteralParser.BYTES ? Casts.of(lexemes, use.at()) : null;
            needsType = cast == null || !List.of("blob", "binary", "varbinary").contains(cast.type());
        } else if (place == Place.CAST || columnOf(use.at()) >= 0) {
            needsType = !spelling.isCastRightly(text) || use.isZonedParameter();
        } else if (place == Place.COMPARED) {
            needsType = !spelling.isPlain(text)
                    || (isPostgres && use.parameter() >= 0 && !use.isText() && spelling.hasTimeOfDay(text));
        } else {
            needsType = spelling != LiteralParser.OTHER || (place == Place.FIELD && !text.isBlank());
        }
        if (needsType) {
            uses.add(use);
        }
    }

    /** DuckDB reads {@code date($1)} as a cast, which ignores an offset. PostgreSQL takes the instant's day. */
    private static void requireSameDayInUtc(Use use, String text) {
        Object instant = TextValues.asParameter(
                use.spelling().valueAs("TIMESTAMPTZ", text).orElse(text));
        if (END_OF_DAY.matcher(text).find()
                || (instant instanceof TimeText(String given, String inUtc)
                        && (inUtc == null || !inUtc.regionMatches(0, given, 0, "YYYY-MM-DD".length())))) {
            throw SqlState.SYNTAX_ERROR.error(
                    "date($%s) could be the day that is written or the day in UTC; write $%<s::date or $%<s::timestamptz::date"
                            .formatted(use.parameter() + 1));
        }
    }

    /** In the order in which PostgreSQL comes to the uses. */
    private Map<Use, MetType> find(Finder finder) {
        Map<Use, MetType> found = new LinkedHashMap<>();
        List<Use> stored = uses.stream().filter(use -> columnOf(use.at()) >= 0).toList();
        if (rows != null && !stored.isEmpty()) {
            // A long VALUES is too much to bind, and one row tells its columns' types.
            Map<Integer, MetType> columns = finder
                    .findTypes(
                            rows.withOneRow(statement.sql(), UntypedValues::mark),
                            List.of(),
                            Collections.nCopies(rows.width(), new Untyped(null, "", false)),
                            "")
                    .orElse(List.of())
                    .stream()
                    .collect(Collectors.toMap(MetType::index, met -> met));
            stored.forEach(
                    use -> Optional.ofNullable(columns.get(columnOf(use.at()))).ifPresent(met -> found.put(use, met)));
        }
        List<Use> rest = uses.stream().filter(use -> columnOf(use.at()) < 0).toList();
        if (rest.isEmpty()) {
            return found;
        }
        Map<Integer, String> marks = new HashMap<>();
        rest.forEach(use -> marks.put(use.at(), mark(marks.size())));
        List<Untyped> untyped = rest.stream()
                .map(use -> new Untyped(use.text(), use.spelling().ownType(), use.isText()))
                .toList();
        Optional<List<MetType>> met =
                finder.findTypes(replace(marks::get), statement.values(), untyped, signature(rest, marks));
        if (met.isEmpty()
                && rest.stream().anyMatch(use -> use.isMisread() || use.isZonedParameter())
                && rest.stream().allMatch(use -> use.text() != null)) {
            finder.requireValid(statement.sql());
            throw ambiguous();
        }
        met.orElse(List.of()).forEach(each -> found.put(rest.get(each.index()), each));
        return found;
    }

    /** A text that is not just compared can choose a function's type, as a format does. */
    private String signature(List<Use> marked, Map<Integer, String> marks) {
        StringBuilder signature = new StringBuilder();
        marked.forEach(use -> signature
                .append(use.text() == null ? "?" : use.spelling().name())
                .append(use.isText() ? '!' : ' '));
        for (int at = 0; at < lexemes.size(); at++) {
            int index = lexemes.get(at).kind() == Lexeme.Kind.PARAMETER
                    ? lexemes.get(at).parameterNumber() - 1
                    : -1;
            if (index >= 0 && index < statement.values().size() && !marks.containsKey(at)) {
                Object value = statement.values().get(index);
                signature.append(
                        value instanceof String text && places[at] == Place.OTHER
                                ? Lexer.quote(text)
                                : value == null ? "null" : value.getClass().getSimpleName());
            }
        }
        return signature.toString();
    }

    /** By lexeme. */
    private Map<Integer, Constant> constants(Map<Use, MetType> found) {
        Map<Integer, Constant> constants = new HashMap<>();
        Map<Integer, String> firstTypes = firstTypes(
                found,
                (use, met) -> use.text() != null
                        && !use.isText()
                        && DAYS.contains(met.types().getFirst())
                        && typeFor(use, use.text(), met).equals(met.types().getFirst()));
        found.forEach((use, met) -> {
            String text = use.text();
            if (text == null) {
                return;
            }
            String own = typeFor(use, text, met);
            String type = firstTypes.getOrDefault(use.parameter(), own);
            constantFor(use, text, met, type, !type.equals(own))
                    .ifPresent(constant -> constants.put(use.at(), constant));
        });
        return constants;
    }

    /**
     * By its index, the type of a parameter's first use. In PostgreSQL that holds for the others, but not if a function or an INSERT's
     * column takes the parameter. So each use must be compared, united or cast where it stands, and pass the test.
     */
    private Map<Integer, String> firstTypes(Map<Use, MetType> found, BiPredicate<Use, MetType> test) {
        Map<Integer, String> types = new HashMap<>();
        Map<Integer, Long> passed = new HashMap<>();
        found.forEach((use, met) -> {
            boolean isPlain = met.how() == How.OPERAND
                    || met.how() == How.ALTERNATIVE
                    || (met.how() == How.CAST && places[use.at()] == Place.CAST);
            if (use.parameter() >= 0 && met.isDirect() && isPlain && test.test(use, met)) {
                types.putIfAbsent(use.parameter(), met.types().getFirst());
                passed.merge(use.parameter(), 1L, Long::sum);
            }
        });
        types.keySet().removeIf(index -> !Objects.equals(passed.get(index), counts.get(index)));
        return types;
    }

    /** In DuckDB's dialect, a parameter that is compared with a date keeps its time of day. So does one that was sent as text. */
    private String typeFor(Use use, String text, MetType met) {
        String type = met.types().getFirst();
        boolean isCompared = met.how() == How.OPERAND || met.how() == How.ARGUMENT;
        return type.equals("DATE")
                        && (!isPostgres || use.isText())
                        && isCompared
                        && use.parameter() >= 0
                        && use.spelling().hasTimeOfDay(text)
                ? "TIMESTAMP"
                : type;
    }

    private Optional<Constant> constantFor(Use use, String text, MetType met, String type, boolean isOfEarlierUse) {
        LiteralParser spelling = use.spelling();
        Place place = places[use.at()];
        boolean isCast = met.how() == How.CAST || met.how() == How.CAST_AS_TEXT;
        if (isCast && isFraction(text)) {
            if (WHOLE_TYPE.matcher(type).matches() && !keepsFraction(use)) {
                throw SqlState.INVALID_TEXT.error(
                        "The text '%s' is no integer; cast it to numeric first".formatted(text.strip()));
            }
            return Optional.empty();
        }
        Object value = spelling.valueAs(type, text).orElse(null);
        if (value == null) {
            // In a row DuckDB would make text of the other side.
            boolean needsCast = place == Place.FIELD
                    && met.isDirect()
                    && met.how() == How.OPERAND
                    && PostgresType.withSqlName(type) != PostgresType.TEXT;
            return needsCast ? Optional.of(new Constant(text, type)) : Optional.empty();
        }
        // The planner would count the offset of a parameter that is only ever compared with times without a zone.
        boolean isLocal = use.isZonedParameter()
                && !use.isText()
                && (met.how() == How.OPERAND || met.how() == How.ALTERNATIVE)
                && List.of(List.of("TIMESTAMP"), List.of("DATE")).contains(met.types());
        if (!met.isDirect() && spelling != LiteralParser.BYTES) {
            if (!isLocal) {
                return whole(use, text, met);
            }
            return spelling.hasTimeOfDay(text)
                    ? spelling.valueAs("TIMESTAMP", text).map(local -> new Constant(local, ""))
                    : Optional.of(new Constant(value, type));
        }
        // One string cannot be spelled for several types, as in '...' BETWEEN day AND tz.
        if (use.parameter() < 0 && met.types().stream().filter(DAYS::contains).count() > 1) {
            if (spelling.isPlain(text)
                    || !met.types().containsAll(List.of("TIMESTAMP", "TIMESTAMPTZ"))
                    || IN_UTC.matcher(text).matches()) {
                return whole(use, text, met);
            }
            throw ambiguous();
        }
        if (value instanceof byte[] bytes) {
            return Optional.of(new Constant(
                    met.how() == How.CAST_AS_TEXT
                            ? HexFormat.of().withPrefix("\\x").formatHex(bytes)
                            : bytes,
                    ""));
        }
        // As in '0.1' IN (real_column, 0.2), where the translator gives the string each type in turn.
        if (use.parameter() < 0
                && (place != Place.FIELD || met.how() == How.OPERAND)
                && met.types().size() > 1
                && met.types().stream().anyMatch(FLOATS::contains)) {
            return Optional.empty();
        }
        if (value instanceof Number) {
            return isCast || met.how() == How.ARGUMENT ? Optional.empty() : Optional.of(new Constant(value, ""));
        }
        boolean isConverted = isCast || met.how() == How.ARGUMENT || place == Place.COMPARED;
        return Optional.of(new Constant(value, isConverted && !isOfEarlierUse ? "" : type));
    }

    /** A text with all that it says, in words that DuckDB reads rightly. The planner sees to a parameter's words and zone. */
    private static Optional<Constant> whole(Use use, String text, MetType met) {
        String unworded = TimeWords.asInPostgres(text);
        if (!use.isMisread() || (use.parameter() >= 0 && unworded != null)) {
            return Optional.empty();
        }
        if (met.how() == How.ALSO_TEXT) {
            throw ambiguous();
        }
        String type = met.types().getFirst();
        return Optional.<Object>ofNullable(unworded)
                .or(() -> use.spelling().valueAs(DAYS.contains(type) ? "TIMESTAMPTZ" : type, text))
                .map(value -> new Constant(value, ""));
    }

    /** @param type what the value is cast to, or empty */
    private record Constant(Object value, String type) {
        String literal() {
            return switch (value) {
                case byte[] bytes -> "from_hex('%s')".formatted(HexFormat.of().formatHex(bytes));
                case BigDecimal number -> "(%s)".formatted(number.toPlainString());
                case Double number -> "CAST('%s' AS DOUBLE)".formatted(number);
                case Number number -> "(%s)".formatted(number);
                default -> Lexer.quote(value.toString());
            };
        }

        String around(String operand) {
            return type.isEmpty() ? operand : "CAST(%s AS %s)".formatted(operand, type);
        }
    }

    private static RuntimeException ambiguous() {
        return SqlState.SYNTAX_ERROR.error(
                "A string with bytes, a zone or a word such as PM could have several types here; cast it to the one that you mean");
    }

    private int columnOf(int at) {
        return rows == null ? -1 : rows.columnOf(at);
    }

    private static String mark(int index) {
        return Lexer.quote(Untyped.MARK + index);
    }

    private static @Nullable String textOf(@Nullable Object value) {
        return value instanceof String || value instanceof WordedText ? value.toString() : null;
    }

    /** A lexeme stays as it is if its replacement is null. */
    private String replace(IntFunction<@Nullable String> replacements) {
        String sql = statement.sql();
        StringBuilder result = new StringBuilder();
        int copied = 0;
        for (int at = 0; at < lexemes.size(); at++) {
            String replacement = replacements.apply(at);
            if (replacement != null) {
                result.append(sql, copied, lexemes.get(at).start())
                        .append(at > 0 && lexemes.get(at - 1).is("(") ? "" : " ")
                        .append(replacement)
                        .append(' ');
                copied = lexemes.get(at).end();
            }
        }
        return result.append(sql, copied, sql.length()).toString();
    }
}
