package io.tidewater.server.postgres.session;

import io.tidewater.server.postgres.catalog.CatalogRewriter;
import io.tidewater.server.postgres.statement.Lexeme;
import io.tidewater.server.postgres.statement.Lexer;
import io.tidewater.server.postgres.types.BindParameters;
import io.tidewater.server.postgres.types.PostgresType;
import io.tidewater.server.postgres.types.UsualSpellings;
import io.tidewater.server.postgres.wire.SqlState;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.sql.SqlDialect;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Hands a statement to the SQL service with its dialect, its parameters' types, and the constants whose text only this port can read.
 * The service gives its expressions their meanings.
 */
final class Dialect implements CatalogRewriter.Context {
    private static final Pattern MAY_CHANGE = Pattern.compile("(?i)::|[$?#]|\\bat\\b|\\\\|float|tablesample|\\[]|'\\{"
            + "|:\\d\\d?(?:\\.\\d++)?(?:[-+][\\d:]++)?\\s*+[a-y]|\\.\\d{7}|[-/:.]\\d++\\s++[a-z]");
    private static final Pattern NEEDS_DIALECT =
            Pattern.compile("(?i)insert|update|delete|erase|copy|view|char|\\bas\\b");
    private static final Pattern DEFINITION = Pattern.compile("(?i)create|alter");
    private static final Pattern NUMERIC_OR_ARRAY = Pattern.compile("(?i)numeric|decimal|\\[]");
    private static final Pattern DATE_OF_PARAMETER = Pattern.compile("(?i)date\\s*+\\(\\s*+\\$");
    private static final int MAX_PRECISION = 38;

    private final PostgresSession session;
    private final Cluster cluster;
    private boolean consulted;

    Dialect(PostgresSession session, Cluster cluster) {
        this.session = session;
        this.cluster = cluster;
    }

    /** Casts the parameters whose types the client has given, and supplies PostgreSQL's catalog. */
    String query(UnrolledStatement statement) {
        String sql = statement.sql();
        consulted = false;
        String respelled = mayChange(sql) ? respell(statement, Lexer.all(sql), new BitSet()) : sql;
        return marked(CatalogRewriter.rewrite(respelled, this));
    }

    private String marked(String written) {
        String sql = SqlDialect.trimmed(written);
        SqlDialect dialect = session.variables().dialect();
        return dialect.mark(dialect == SqlDialect.POSTGRES ? QuotedNames.setApart(sql) : sql);
    }

    private static boolean mayChange(String sql) {
        return MAY_CHANGE.matcher(sql).find();
    }

    /** Whether the last {@link #query} depended on its text and declared types alone. */
    boolean wasTimeless() {
        return !consulted;
    }

    /** An INSERT's parameters have their declared types as a query's do. There are no values if it is only described. */
    String change(UnrolledStatement statement) {
        String sql = statement.sql();
        if (mayChange(sql) || DEFINITION.matcher(sql).lookingAt()) {
            List<Lexeme> lexemes = Lexer.all(sql);
            sql = respell(statement, lexemes, storedAsTheyAre(lexemes, statement));
        }
        if (session.variables().dialect() == SqlDialect.POSTGRES) {
            sql = DeclaredColumns.withFoldedNames(sql);
        }
        return NEEDS_DIALECT.matcher(sql).find() ? marked(sql) : sql;
    }

    @Override
    public Map<String, String> settings() {
        consulted = true;
        return session.settings();
    }

    @Override
    public List<String> cursors() {
        consulted = true;
        return session.portals().names();
    }

    @Override
    public int processId() {
        consulted = true;
        return session.processId();
    }

    @Override
    public boolean isUserRelation(String name) {
        consulted = true;
        return cluster.state().findTable(name).isPresent()
                || cluster.state().findTableOfView(name).isPresent();
    }

    /**
     * The places of the parameters that are a whole value in a row of VALUES, and so are converted straight to their columns' types.
     * A cast would change nothing for them, and would make a long INSERT slow.
     */
    private static BitSet storedAsTheyAre(List<Lexeme> lexemes, UnrolledStatement statement) {
        ValueRows rows = ValueRows.of(lexemes);
        BitSet places = new BitSet();
        for (int at = 0; at < lexemes.size(); at++) {
            Lexeme lexeme = lexemes.get(at);
            places.set(
                    at,
                    rows.columnOf(at) >= 0
                            && lexeme.kind() == Lexeme.Kind.PARAMETER
                            && !needsItsType(statement, lexeme.parameterNumber() - 1));
        }
        return places;
    }

    /** Only its type says that an offset counts, or that a text column takes another spelling than the one that was sent. */
    private static boolean needsItsType(UnrolledStatement statement, int index) {
        return index >= 0
                && index < statement.values().size()
                && statement.values().get(index) instanceof String text
                && PostgresType.withOid(statement.declaredOids().get(index))
                        .filter(type -> !UsualSpellings.isUsual(type, text))
                        .isPresent();
    }

    /** Only DuckDB reserves the word. */
    private static boolean isColumnNamedAt(List<Lexeme> lexemes, int index) {
        Lexeme next = lexemes.get(Math.min(index + 1, lexemes.size() - 1));
        return lexemes.get(index).is("at") && !next.is("time") && !next.is("local") && !next.is("(");
    }

    private String respell(UnrolledStatement statement, List<Lexeme> lexemes, BitSet uncast) {
        String sql = statement.sql();
        StringBuilder result = new StringBuilder();
        BitSet united = SetOperationParameters.placesIn(lexemes);
        int copied = 0;
        boolean isPostgres = session.variables().dialect() == SqlDialect.POSTGRES;
        for (int index = 0; index < lexemes.size(); index++) {
            Lexeme lexeme = lexemes.get(index);
            if (!isPostgres && lexeme.kind() != Lexeme.Kind.PARAMETER) {
                continue;
            }
            Casts.Cast cast = Casts.of(lexemes, index);
            Optional<String> whole = cast == null || lexemes.get(cast.first()).start() < copied
                    ? Optional.empty()
                    : respell(lexeme, cast, statement);
            Casts.Span span = cast != null && whole.isPresent()
                    ? new Casts.Span(cast.first(), cast.last(), whole.get())
                    : Casts.membership(lexemes, index);
            span = span == null ? JsonbOperators.at(lexemes, index) : span;
            if (span != null) {
                result.append(sql, copied, lexemes.get(span.first()).start())
                        .append(' ')
                        .append(span.sql())
                        .append(' ');
                index = span.last();
                copied = lexemes.get(index).end();
                continue;
            }
            int at = index;
            Optional<String> replacement = switch (lexeme.kind()) {
                case PARAMETER ->
                    typed(lexeme, uncast.get(index) ? List.of() : statement.declaredOids())
                            .or(() -> isPostgres && !uncast.get(at)
                                    ? asDeclaredNumeric(lexeme, statement.declaredOids())
                                    : Optional.empty())
                            .or(() -> united.get(at)
                                    ? asDeclaredText(lexeme, statement.declaredOids())
                                    : Optional.empty())
                            // The space before it tells the user's cast from the port's, which gives no label.
                            .or(() -> Optional.of(lexeme.value()).filter(_ -> isPostgres && cast != null));
                case STRING ->
                    Casts.typedTime(lexemes, index)
                            .or(() -> Casts.withCodePoints(sql.substring(lexeme.start(), lexeme.end())));
                case NUMBER ->
                    isSampleSize(lexemes, index) ? Optional.of(lexeme.value() + " PERCENT") : Optional.empty();
                default ->
                    isColumnNamedAt(lexemes, index) ? Optional.of("\"at\"") : DeclaredColumns.respell(lexemes, index);
            };
            if (replacement.isPresent()) {
                result.append(sql, copied, lexeme.start()).append(' ').append(replacement.get());
                copied = lexeme.end();
            }
        }
        return result.append(sql, copied, sql.length()).toString();
    }

    /** DuckDB's bare {@code numeric} has three places. A decimal needs no cast, but only some decimal type for when it is described. */
    private Optional<String> respell(Lexeme operand, Casts.Cast cast, UnrolledStatement statement) {
        if (operand.kind() != Lexeme.Kind.PARAMETER) {
            return Casts.respell(operand, cast);
        }
        int index = operand.parameterNumber() - 1;
        if (index < 0
                || cast.isArray()
                || !cast.isToBareNumeric()
                || typed(operand, statement.declaredOids()).isPresent()) {
            return Optional.empty();
        }
        if (asDeclaredNumeric(operand, statement.declaredOids()).isPresent()) {
            return Optional.of("coalesce(%s, NULL::DECIMAL(1,0))".formatted(operand.value()));
        }
        consulted = true;
        // A client that was told the type of another use sends a number.
        Object value = index < statement.values().size() ? statement.values().get(index) : null;
        if (value instanceof Double || value instanceof Float) {
            throw SqlState.SYNTAX_ERROR.error(
                    "%s is both a float and a numeric here; write %<s::float8::numeric".formatted(operand.value()));
        }
        int scale = Casts.scaleOf(String.valueOf(value));
        return Optional.of("CAST( %s AS DECIMAL(%s,%s))"
                .formatted(operand.value(), MAX_PRECISION, Math.clamp(scale, 0, MAX_PRECISION)));
    }

    /** Gives a parameter without a type that of its casts: an array if any use is cast to one, and {@code numeric} if all are, and one has no scale. */
    static List<Integer> withTypesOfCasts(String sql, List<Integer> declaredOids) {
        if (!sql.contains("$") || !NUMERIC_OR_ARRAY.matcher(sql).find()) {
            return declaredOids;
        }
        List<Lexeme> lexemes = Lexer.all(sql);
        Map<Integer, Integer> found = new HashMap<>();
        Set<Integer> numerics = new HashSet<>();
        Set<Integer> others = new HashSet<>();
        for (int at = 0; at < lexemes.size(); at++) {
            int index = lexemes.get(at).kind() == Lexeme.Kind.PARAMETER
                    ? lexemes.get(at).parameterNumber() - 1
                    : -1;
            Casts.Cast cast = index < 0 ? null : Casts.of(lexemes, at);
            if (cast != null && cast.isArray() && (cast.first() == at || cast.isToNumeric())) {
                PostgresType.withName(cast.name()).ifPresent(type -> found.putIfAbsent(index, type.arrayOid()));
            } else if (cast == null || cast.isArray() || !cast.isToNumeric()) {
                others.add(index);
            } else if (cast.isToBareNumeric()) {
                numerics.add(index);
            }
        }
        numerics.removeAll(others);
        numerics.forEach(index -> found.putIfAbsent(index, PostgresType.NUMERIC.oid()));
        return withOpenTypes(declaredOids, found);
    }

    /** A parameter without a type whose first use is {@code date($1)} is an instant. DuckDB's parser reads that call as a cast. */
    static List<Integer> withInstantsOfDates(String sql, List<Integer> declaredOids) {
        List<Lexeme> lexemes = DATE_OF_PARAMETER.matcher(sql).find() ? Lexer.all(sql) : List.of();
        Set<Integer> seen = new HashSet<>();
        Map<Integer, Integer> found = new HashMap<>();
        for (int at = 0; at < lexemes.size() - 1; at++) {
            int index = lexemes.get(at).kind() == Lexeme.Kind.PARAMETER
                    ? lexemes.get(at).parameterNumber() - 1
                    : -1;
            if (index >= 0
                    && seen.add(index)
                    && at > 1
                    && lexemes.get(at - 2).is("date")
                    && lexemes.get(at - 1).is("(")
                    && lexemes.get(at + 1).is(")")) {
                found.put(index, PostgresType.TIMESTAMPTZ.oid());
            }
        }
        return withOpenTypes(declaredOids, found);
    }

    private static List<Integer> withOpenTypes(List<Integer> declaredOids, Map<Integer, Integer> found) {
        List<Integer> oids = new ArrayList<>(declaredOids);
        found.forEach((index, oid) -> {
            oids.addAll(Collections.nCopies(Math.max(0, index + 1 - oids.size()), BindParameters.UNSPECIFIED));
            oids.set(index, oids.get(index) == BindParameters.UNSPECIFIED ? oid : oids.get(index));
        });
        return oids;
    }

    /** DuckDB's parser would take it for a number of rows, and round it. */
    private static boolean isSampleSize(List<Lexeme> lexemes, int at) {
        return at >= 3
                && at + 1 < lexemes.size()
                && lexemes.get(at - 3).is("tablesample")
                && (lexemes.get(at - 2).is("system") || lexemes.get(at - 2).is("bernoulli"))
                && lexemes.get(at + 1).is(")");
    }

    /** The cast changes no value. It tells that {@code 7 / $1} has a fraction, even if the value is whole. */
    private static Optional<String> asDeclaredNumeric(Lexeme parameter, List<Integer> declaredOids) {
        int index = parameter.parameterNumber() - 1;
        return index >= 0 && index < declaredOids.size() && declaredOids.get(index) == PostgresType.NUMERIC.oid()
                ? Optional.of("CAST(%s AS numeric)".formatted(parameter.value()))
                : Optional.empty();
    }

    /** Without the cast it would be described with the type of the other sides' column. */
    private static Optional<String> asDeclaredText(Lexeme parameter, List<Integer> declaredOids) {
        int index = parameter.parameterNumber() - 1;
        int oid = index < 0 || index >= declaredOids.size() ? BindParameters.UNSPECIFIED : declaredOids.get(index);
        return oid == BindParameters.UNSPECIFIED || oid == PostgresType.NUMERIC.oid()
                ? Optional.empty()
                : Optional.of("CAST(%s AS TEXT)".formatted(parameter.value()));
    }

    private static Optional<String> typed(Lexeme parameter, List<Integer> declaredOids) {
        int index = parameter.parameterNumber() - 1;
        return index < 0 || index >= declaredOids.size()
                ? Optional.empty()
                : BindParameters.castFor(declaredOids.get(index))
                        .map(type -> "CAST(%s AS %s)".formatted(parameter.value(), type));
    }
}
