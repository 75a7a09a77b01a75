package io.tidewater.server.postgres.session;

import io.tidewater.server.postgres.catalog.CatalogRewriter;
import io.tidewater.server.postgres.statement.Lexeme;
import io.tidewater.server.postgres.statement.Lexer;
import io.tidewater.server.postgres.types.Parameters;
import io.tidewater.spi.cluster.Cluster;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** The few changes by which what PostgreSQL's drivers write means the same to the SQL service. */
final class Dialect implements CatalogRewriter.Context {
    private static final Pattern HEX_BYTES = Pattern.compile("\\\\x\\p{XDigit}*+");

    private final Session session;
    private final Cluster cluster;

    Dialect(Session session, Cluster cluster) {
        this.session = session;
        this.cluster = cluster;
    }

    /** Casts the parameters whose types the client has given, and supplies PostgreSQL's catalog. */
    String query(String sql, List<Integer> declaredOids) {
        return CatalogRewriter.rewrite(respell(sql, declaredOids), this);
    }

    /** An INSERT's parameters take their columns' types, so they need no casts. */
    String change(String sql) {
        return sql.contains("\\x") ? respell(sql, List.of()) : sql;
    }

    @Override
    public Map<String, String> settings() {
        return session.settings();
    }

    @Override
    public List<String> cursors() {
        return session.portals().names();
    }

    @Override
    public boolean isUserRelation(String name) {
        return cluster.state().findTable(name).isPresent()
                || cluster.state().findTableOfView(name).isPresent();
    }

    private static String respell(String sql, List<Integer> declaredOids) {
        List<Lexeme> lexemes = Lexer.all(sql);
        StringBuilder result = new StringBuilder();
        int copied = 0;
        for (int index = 0; index < lexemes.size(); index++) {
            Lexeme lexeme = lexemes.get(index);
            Optional<String> replacement = lexeme.kind() == Lexeme.Kind.PARAMETER
                    ? typed(lexeme, declaredOids)
                    : bytes(lexemes.subList(index, lexemes.size()));
            if (replacement.isPresent()) {
                result.append(sql, copied, lexeme.start()).append(' ').append(replacement.get());
                copied = lexeme.end();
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

    /** {@code '\x0102'::bytea} is two bytes to a driver, where DuckDB would read one byte and two digits. */
    private static Optional<String> bytes(List<Lexeme> rest) {
        boolean found = rest.size() > 2
                && rest.getFirst().kind() == Lexeme.Kind.STRING
                && rest.get(1).is("::")
                && rest.get(2).is("bytea")
                && HEX_BYTES.matcher(rest.getFirst().value()).matches();
        return found
                ? Optional.of("from_hex('%s')".formatted(rest.getFirst().value().substring(2)))
                : Optional.empty();
    }
}
