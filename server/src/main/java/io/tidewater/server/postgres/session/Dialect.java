package io.tidewater.server.postgres.session;

import io.tidewater.server.postgres.catalog.CatalogRewriter;
import io.tidewater.server.postgres.statement.Lexeme;
import io.tidewater.server.postgres.statement.Lexer;
import io.tidewater.server.postgres.types.Parameters;
import io.tidewater.server.postgres.types.PostgresType;
import io.tidewater.spi.cluster.Cluster;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The few changes by which what PostgreSQL's drivers write means the same to the SQL service. */
final class Dialect implements CatalogRewriter.Context {
    private static final Pattern HEX_BYTES = Pattern.compile("\\\\x\\p{XDigit}*+");
    private static final Pattern DECIMAL = Pattern.compile("-?\\d{1,38}(\\.\\d{1,38})?([eE][-+]?\\d\\d?)?");
    private static final int CAST_LEXEMES = 3;

    private final Session session;
    private final Cluster cluster;
    private boolean consulted;

    Dialect(Session session, Cluster cluster) {
        this.session = session;
        this.cluster = cluster;
    }

    /** Casts the parameters whose types the client has given, and supplies PostgreSQL's catalog. */
    String query(String sql, List<Integer> declaredOids) {
        consulted = false;
        boolean mayChange = !declaredOids.isEmpty() || sql.contains("::");
        return CatalogRewriter.rewrite(
                mayChange ? respell(sql, Lexer.all(sql), declaredOids, new BitSet()) : sql, this);
    }

    /** Whether the last {@link #query} depended on its arguments alone. */
    boolean wasTimeless() {
        return !consulted;
    }

    /** An INSERT's parameters have their declared types as a query's do. There are no values if it is only described. */
    String change(Unrolled statement) {
        String sql = statement.sql();
        if (statement.declaredOids().isEmpty() && !sql.contains("::")) {
            return sql;
        }
        List<Lexeme> lexemes = Lexer.all(sql);
        return respell(sql, lexemes, statement.declaredOids(), storedAsTheyAre(lexemes, statement));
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
    public boolean isUserRelation(String name) {
        consulted = true;
        return cluster.state().findTable(name).isPresent()
                || cluster.state().findTableOfView(name).isPresent();
    }

    /**
     * The places of the parameters that are a whole value in a row of VALUES, and so are converted straight to their columns' types.
     * A cast would change nothing for them, and would make a long INSERT slow.
     */
    private static BitSet storedAsTheyAre(List<Lexeme> lexemes, Unrolled statement) {
        BitSet places = new BitSet();
        boolean inRows = false;
        int depth = 0;
        for (int at = 0; at < lexemes.size(); at++) {
            Lexeme lexeme = lexemes.get(at);
            if (lexeme.is("(") || lexeme.is("[") || lexeme.is("{")) {
                depth++;
            } else if (lexeme.is(")") || lexeme.is("]") || lexeme.is("}")) {
                depth--;
            } else if (depth == 0 && !lexeme.is(",") && !lexeme.is(";")) {
                if (inRows || lexeme.is("select") || lexeme.is("from")) {
                    return new BitSet();
                }
                inRows = lexeme.is("values");
            } else if (inRows && depth == 1 && lexeme.kind() == Lexeme.Kind.PARAMETER && at + 1 < lexemes.size()) {
                Lexeme before = lexemes.get(at - 1);
                Lexeme after = lexemes.get(at + 1);
                places.set(
                        at,
                        (before.is("(") || before.is(","))
                                && (after.is(")") || after.is(","))
                                && !mayHaveOffset(statement, lexeme.parameterNumber() - 1));
            }
        }
        return places;
    }

    /** Only its type says that the offset in the text of a {@code timestamptz} counts. */
    private static boolean mayHaveOffset(Unrolled statement, int index) {
        return index >= 0
                && index < statement.values().size()
                && statement.declaredOids().get(index) == PostgresType.TIMESTAMPTZ.oid()
                && statement.values().get(index) instanceof String text
                && !text.endsWith("+00");
    }

    private static String respell(String sql, List<Lexeme> lexemes, List<Integer> declaredOids, BitSet uncast) {
        StringBuilder result = new StringBuilder();
        int copied = 0;
        for (int index = 0; index < lexemes.size(); index++) {
            Lexeme lexeme = lexemes.get(index);
            Optional<String> replacement = lexeme.kind() == Lexeme.Kind.PARAMETER
                    ? typed(lexeme, uncast.get(index) ? List.of() : declaredOids)
                    : literal(lexemes.subList(index, lexemes.size()));
            if (replacement.isPresent()) {
                result.append(sql, copied, lexeme.start()).append(' ').append(replacement.get());
                copied = lexemes.get(lexeme.kind() == Lexeme.Kind.STRING ? index + CAST_LEXEMES - 1 : index)
                        .end();
            }
        }
        return result.append(sql, copied, sql.length()).toString();
    }

    private static Optional<String> typed(Lexeme parameter, List<Integer> declaredOids) {
        int index = parameter.parameterNumber() - 1;
        return index < 0 || index >= declaredOids.size()
                ? Optional.empty()
                : Parameters.castFor(declaredOids.get(index))
                        .map(type -> "CAST(%s AS %s)".formatted(parameter.value(), type));
    }

    /**
     * Drivers spell values as strings with casts, three of which DuckDB would misread: <code>'{a}'::text[]</code> as no list,
     * {@code '\x0102'::bytea} as one byte
     * and two digits, and {@code '0.0001'::numeric} as a decimal with three places.
     */
    private static Optional<String> literal(List<Lexeme> rest) {
        if (rest.size() < CAST_LEXEMES
                || rest.getFirst().kind() != Lexeme.Kind.STRING
                || !rest.get(1).is("::")
                || (rest.size() > CAST_LEXEMES && rest.get(CAST_LEXEMES).is("("))) {
            return Optional.empty();
        }
        String text = rest.getFirst().value();
        if (text.startsWith("{")
                && rest.get(2).kind() == Lexeme.Kind.WORD
                && rest.size() > CAST_LEXEMES
                && rest.get(CAST_LEXEMES).is("[")) {
            return Optional.of(Parameters.elementsOf(text).stream()
                    .map(element -> element == null ? "NULL" : Lexer.quote(element.toString()))
                    .collect(Collectors.joining(", ", "[", "]::" + rest.get(2).value())));
        }
        if (rest.get(2).is("bytea") && HEX_BYTES.matcher(text).matches()) {
            return Optional.of("from_hex('%s')".formatted(text.substring(2)));
        }
        return rest.get(2).is("numeric") && DECIMAL.matcher(text).matches()
                ? Optional.of("(%s)".formatted(new BigDecimal(text).toPlainString()))
                : Optional.empty();
    }
}
