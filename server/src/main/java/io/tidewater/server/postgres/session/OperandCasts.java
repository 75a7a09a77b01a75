package io.tidewater.server.postgres.session;

import io.tidewater.core.schema.Identifiers;
import io.tidewater.server.format.TimeWords;
import io.tidewater.server.postgres.statement.Lexeme;
import io.tidewater.server.postgres.statement.Lexer;
import io.tidewater.spi.sql.MetType;
import io.tidewater.spi.sql.Untyped;
import io.tidewater.spi.sql.WordedText;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the casts of columns and expressions their meanings in PostgreSQL. DuckDB drops a text's PM, misreads {@code \x0102}, and keeps
 * three places in a bare {@code numeric}. Only a cast whose operand has such a type is changed, so the SQL service finds those types.
 */
final class OperandCasts {
    private static final Pattern MAY_HAVE_ANY =
            Pattern.compile("(?i)(::|\\bas\\s)\\s*+(pg_catalog\\.)?(numeric|decimal|bytea|time|datetime)");
    private static final Pattern DECIMAL = Pattern.compile("DECIMAL\\(\\d++, ?(\\d++)\\)");
    private static final Set<String> CONSTANT_WORDS =
            Set.of("(", ")", "::", "+", "-", "cast", "as", "null", "from_hex");

    private static final String AS_BYTES = "CASE WHEN regexp_full_match(%1$s, '\\\\x([[:xdigit:]]{2})*')"
            + " THEN from_hex(substr(%1$s, 3)) ELSE %1$s::BLOB END";

    private static final int PLACES = 15;

    private enum Target {
        NUMERIC,
        BYTES,
        LOCAL_TIME,
        ZONED_TIME
    }

    /** The operand lies from {@code first} to {@code last}, and {@code type} is the type's name. */
    private record Cast(int first, int last, int type, Target target) {}

    /**
     * @param operand what the operand's SQL becomes
     * @param type what stands for the type's name, if that changes
     */
    private record Change(
            UnaryOperator<String> operand, @Nullable String type) {}

    private final Unrolled statement;
    private final List<Lexeme> lexemes;
    /** Each comes after those in its operand. */
    private final List<Cast> casts = new ArrayList<>();

    private OperandCasts(Unrolled statement) {
        this.statement = statement;
        lexemes = Lexer.all(statement.sql());
        // A product has the places of all its factors, among 38 digits, and any reader of a view may multiply its
        // columns.
        boolean mayOverflow =
                is(0, "create") || IntStream.range(0, lexemes.size()).anyMatch(this::multiplies);
        for (int at = 0; at < lexemes.size(); at++) {
            Cast cast = castTo(at);
            if (cast != null && !isOfConstant(cast) && !(mayOverflow && cast.target() == Target.NUMERIC)) {
                casts.add(cast);
            }
        }
    }

    static Unrolled convert(Unrolled statement, UntypedValues.Finder finder) {
        return MAY_HAVE_ANY.matcher(statement.sql()).find() ? new OperandCasts(statement).convert(finder) : statement;
    }

    private Unrolled convert(UntypedValues.Finder finder) {
        if (casts.isEmpty()) {
            return statement;
        }
        // The mark meets the operand's type. A cast of a cast sees that it may get more places.
        Map<Cast, Change> marks = new HashMap<>();
        for (Cast cast : casts) {
            String mark = UntypedValues.mark(marks.size());
            String type = cast.target() == Target.NUMERIC ? decimal(Casts.BARE_SCALE + 1) : null;
            marks.put(cast, new Change(operand -> "nullif(%s, %s)".formatted(operand, mark), type));
        }
        String marked = with(marks::get);
        List<Untyped> untyped = Collections.nCopies(casts.size(), new Untyped(null, "", false));
        // The planner makes a number of a fraction's text where that would not bind.
        List<@Nullable Object> numbers = new ArrayList<>(statement.values());
        numbers.replaceAll(value ->
                value instanceof String text && Casts.scaleOf(text) > 0 ? new BigDecimal(text.strip()) : value);
        Map<Cast, String> types = new HashMap<>();
        Optional<List<MetType>> found = Stream.of(statement.values(), numbers)
                .distinct()
                .flatMap(values -> finder.findTypes(marked, values, untyped, signatureOf(values)).stream())
                .findFirst();
        if (found.isEmpty()) {
            return statement;
        }
        // COLUMNS can make one cast of several types.
        for (MetType met : found.get()) {
            types.put(
                    casts.get(met.index()),
                    met.types().size() == 1 ? met.types().getFirst() : "");
        }
        if (!addTwins(types)) {
            return statement;
        }
        boolean leavesTimes = passesOnAWordedParameter();
        return statement.withSql(with(cast -> {
            String type = types.getOrDefault(cast, "");
            return switch (cast.target()) {
                case NUMERIC -> toNumeric(cast, type);
                case BYTES -> type.equals("TEXT") ? copying(AS_BYTES::formatted) : null;
                case LOCAL_TIME, ZONED_TIME ->
                    type.equals("TEXT") && !leavesTimes
                            ? copying(operand -> TimeWords.sqlAsInPostgres(operand, cast.target() == Target.ZONED_TIME))
                            : null;
            };
        }));
    }

    /**
     * DuckDB binds equal keys and aggregates once, however their columns are spelled, and they must stay equal. False if a type stays
     * unknown, unless a parameter's NULL explains that.
     */
    private boolean addTwins(Map<Cast, String> types) {
        Map<List<String>, Set<String>> byWords = new HashMap<>();
        types.forEach((cast, type) ->
                byWords.computeIfAbsent(wordsOf(cast), _ -> new HashSet<>()).add(type));
        for (Cast cast : casts) {
            Set<String> ofTwins = byWords.getOrDefault(wordsOf(cast), Set.of());
            if (ofTwins.size() == 1) {
                types.putIfAbsent(cast, ofTwins.iterator().next());
            } else if (!types.containsKey(cast) && !(ofTwins.isEmpty() && hasParameter(cast))) {
                return false;
            }
        }
        return true;
    }

    /** Its operand's, without qualifiers, parentheses and case. */
    private List<String> wordsOf(Cast cast) {
        return IntStream.rangeClosed(cast.first(), cast.last())
                .filter(at -> !is(at, "(", ")", ".") && !is(at + 1, "."))
                .mapToObj(at -> Identifiers.fold(lexemes.get(at).value()))
                .toList();
    }

    private static Change copying(UnaryOperator<String> sql) {
        return new Change(
                operand -> operand.length() > Dialect.MAX_COPIED_CHARS ? operand : sql.apply("(" + operand + ")"),
                null);
    }

    /** The planner follows such a value to its cast, and refuses it if its text is read on the way. */
    private boolean passesOnAWordedParameter() {
        Places.Place[] places = Places.of(lexemes);
        return IntStream.range(0, lexemes.size()).anyMatch(at -> {
            int index = lexemes.get(at).kind() == Lexeme.Kind.PARAMETER
                    ? lexemes.get(at).parameterNumber() - 1
                    : -1;
            return index >= 0
                    && index < statement.values().size()
                    && statement.values().get(index) instanceof WordedText(String given, String meant)
                    && !given.equals(meant)
                    && places[at] == Places.Place.OTHER
                    && !is(at - 1, "+", "-", "like", "ilike")
                    && !is(at + 1, "+", "-", "=");
        });
    }

    private @Nullable Change toNumeric(Cast cast, String type) {
        if (type.equals("DOUBLE")) {
            String format = Casts.formatOfDouble(written(cast.first(), cast.last()));
            return new Change(operand -> "printf('%s', %s)".formatted(format, operand), decimal(PLACES));
        }
        if (type.equals("REAL")) {
            return new Change(copying(Casts::textOfReal).operand(), decimal(PLACES));
        }
        Matcher decimal = DECIMAL.matcher(type);
        int scale = decimal.matches() ? Integer.parseInt(decimal.group(1)) : 0;
        // A parameter's value brings its own places, and so may the cast that a column comes from.
        boolean mayHaveMore = hasParameter(cast)
                || (scale > Casts.BARE_SCALE
                        && casts.stream().anyMatch(other -> !other.equals(cast) && other.target() == Target.NUMERIC));
        if (mayHaveMore || List.of("TEXT", "JSON", "").contains(type)) {
            return new Change(UnaryOperator.identity(), decimal(Math.max(scale, PLACES)));
        }
        return scale > Casts.BARE_SCALE ? new Change(UnaryOperator.identity(), decimal(scale)) : null;
    }

    private static String decimal(int scale) {
        return "DECIMAL(38,%d)".formatted(scale);
    }

    private static String signatureOf(List<@Nullable Object> values) {
        return values.stream()
                .map(value -> value instanceof BigDecimal number
                        ? String.valueOf(number.scale())
                        : value == null ? "null" : value.getClass().getSimpleName())
                .collect(Collectors.joining(" ", "casts ", ""));
    }

    /** Null unless the lexeme names a cast's type that DuckDB may treat otherwise. */
    private @Nullable Cast castTo(int at) {
        if (lexemes.get(at).kind() != Lexeme.Kind.WORD) {
            return null;
        }
        int end = is(at + 1, "(") && is(at + 3, ")") ? at + 4 : at + 1;
        boolean hasWords = is(end + 1, "time") && is(end + 2, "zone") && is(end, "with", "without");
        Target target = switch (lexemes.get(at).value()) {
            case "numeric", "decimal" -> is(at + 1, "(") ? null : Target.NUMERIC;
            case "bytea" -> Target.BYTES;
            case "time", "timestamp", "datetime" -> hasWords && is(end, "with") ? Target.ZONED_TIME : Target.LOCAL_TIME;
            case "timetz", "timestamptz" -> Target.ZONED_TIME;
            default -> null;
        };
        end += hasWords ? 3 : 0;
        if (target == null || is(end, "[", "array")) {
            return null;
        }
        int link = is(at - 1, ".") && is(at - 2, "pg_catalog") ? at - 3 : at - 1;
        // The text of bytes has DuckDB's spelling, so what it is made of decides.
        int last =
                target == Target.BYTES && is(link - 2, "::") && is(link - 1, "text", "varchar") ? link - 3 : link - 1;
        if (is(link, "as") && is(end, ")")) {
            int open = Casts.opening(lexemes, end, "(", ")");
            return is(open - 1, "cast") && open < last ? new Cast(open + 1, last, at, target) : null;
        }
        int first = is(link, "::") ? Casts.operandBefore(lexemes, link) : -1;
        return first < 0 || first > last ? null : new Cast(first, last, at, target);
    }

    /** {@link Casts} and {@link UntypedValues} have seen to those, but not to a number that was first cast to another type. */
    private boolean isOfConstant(Cast cast) {
        return IntStream.rangeClosed(cast.first(), cast.last()).allMatch(at -> switch (lexemes.get(at)
                .kind()) {
            case STRING, NUMBER, PARAMETER -> true;
            case WORD, SYMBOL ->
                is(at - 1, "::", "as")
                        ? cast.target() != Target.NUMERIC
                        : CONSTANT_WORDS.contains(lexemes.get(at).value()) && (at == cast.first() || isSigned(at));
            default -> false;
        });
    }

    /** False for the operator of a sum or a difference. */
    private boolean isSigned(int at) {
        return !is(at, "+", "-") || is(at - 1, "(");
    }

    private boolean multiplies(int at) {
        return is(at, "multiply") || (is(at, "*") && !is(at - 1, "(", ",", ".", "select", "distinct"));
    }

    private boolean hasParameter(Cast cast) {
        return lexemes.subList(cast.first(), cast.last() + 1).stream()
                .anyMatch(lexeme -> lexeme.kind() == Lexeme.Kind.PARAMETER);
    }

    private String with(Function<Cast, @Nullable Change> changes) {
        String sql = statement.sql();
        // By lexeme, its text with the space before it.
        String[] texts = new String[lexemes.size()];
        Arrays.setAll(
                texts,
                at -> sql.substring(
                        at == 0 ? 0 : lexemes.get(at - 1).end(), lexemes.get(at).end()));
        BitSet changed = new BitSet();
        for (Cast cast : casts) {
            Change change = changes.apply(cast);
            if (change == null) {
                continue;
            }
            changed.set(cast.first());
            String operand = String.join("", Arrays.asList(texts).subList(cast.first(), cast.last() + 1));
            Arrays.fill(texts, cast.first(), cast.last() + 1, "");
            texts[cast.first()] = " " + change.operand().apply(operand);
            if (change.type() != null) {
                Arrays.fill(texts, cast.last() + 2, cast.type(), "");
                texts[cast.type()] = " " + change.type();
            }
        }
        for (Labels.Item item : Labels.unnamedItems(lexemes)) {
            if (!changed.get(item.first(), item.last() + 1).isEmpty()) {
                texts[item.last()] += " AS " + Identifiers.quote(written(item.first(), item.last())) + " ";
            }
        }
        return String.join("", texts);
    }

    private String written(int first, int last) {
        return statement
                .sql()
                .substring(lexemes.get(first).start(), lexemes.get(last).end());
    }

    private boolean is(int at, String... texts) {
        return at >= 0 && at < lexemes.size() && Stream.of(texts).anyMatch(lexemes.get(at)::is);
    }
}
