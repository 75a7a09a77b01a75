package io.tidewater.server.postgres.session;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.server.postgres.statement.Lexeme;
import io.tidewater.server.postgres.statement.Lexer;
import io.tidewater.server.postgres.types.Parameters;
import io.tidewater.server.postgres.types.PostgresType;
import io.tidewater.spi.sql.SqlService;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A statement in which each element of an array is a parameter of its own. {@code = ANY($1)} becomes {@code IN ($1, $2)},
 * so that the elements take the other side's type, and a list of keys is looked up and not scanned for.
 *
 * @param compared the indexes of the parameters that stood in such a comparison
 */
record Unrolled(String sql, List<Integer> declaredOids, List<@Nullable Object> values, Set<Integer> compared) {
    /** The lexemes before the parameter in {@code = ANY($1)}. */
    private static final int LEAD = 3;

    /** With no values, as when a statement is only described, every array has one element. */
    static Unrolled of(String sql, List<Integer> declaredOids, List<@Nullable Object> values) {
        List<Integer> oids = new ArrayList<>(declaredOids);
        oids.replaceAll(
                oid -> PostgresType.withArrayOid(oid).map(PostgresType::oid).orElse(oid));
        oids.addAll(Collections.nCopies(Math.max(0, values.size() - oids.size()), Parameters.UNSPECIFIED));
        List<@Nullable Object> flat = new ArrayList<>(values);
        Set<Integer> compared = new HashSet<>();
        List<Lexeme> lexemes = sql.contains("$") ? Lexer.all(sql) : List.of();
        StringBuilder result = new StringBuilder();
        int copied = 0;
        for (int at = 0; at < lexemes.size(); at++) {
            Lexeme lexeme = lexemes.get(at);
            int index = lexeme.kind() == Lexeme.Kind.PARAMETER ? lexeme.parameterNumber() - 1 : -1;
            if (index < 0) {
                continue;
            }
            List<?> array = index < values.size() && values.get(index) instanceof List<?> list ? list : null;
            StringBuilder elements = new StringBuilder(lexeme.value());
            if (array != null) {
                flat.set(index, array.isEmpty() ? null : array.getFirst());
                for (int element = 1; element < array.size(); element++) {
                    flat.add(array.get(element));
                    oids.add(oids.get(index));
                    elements.append(", $").append(flat.size());
                }
            }
            boolean empty = array != null && array.isEmpty();
            boolean declared = index < declaredOids.size() && !oids.get(index).equals(declaredOids.get(index));
            Optional<String> membership = membership(lexemes, at);
            if (membership.isPresent()) {
                compared.add(index);
                result.append(sql, copied, lexemes.get(at - LEAD).start())
                        .append(membership.get())
                        .append(empty ? "SELECT " + elements + " WHERE false" : elements);
                copied = lexeme.end();
            } else if (array != null || declared) {
                boolean isNull = array == null && !values.isEmpty();
                String list = "[" + elements + (empty ? "][1:0]" : "]");
                result.append(sql, copied, lexeme.start())
                        .append(isNull ? " CASE WHEN false THEN " + list + " END " : " (" + list + ")");
                copied = lexeme.end();
            }
        }
        return new Unrolled(result.append(sql, copied, sql.length()).toString(), oids, flat, compared);
    }

    /** Whether the values have no bearing on the unrolled text, as there are no arrays among them. */
    static boolean isFlat(List<Integer> declaredOids, List<@Nullable Object> values) {
        for (Object value : values) {
            if (value instanceof List) {
                return false;
            }
        }
        return !values.isEmpty() || declaredOids.isEmpty();
    }

    /** The parameters' types as the client sees them. */
    SqlService.Description rollUp(SqlService.Description found) {
        List<ResultColumn> parameters = new ArrayList<>(found.parameters());
        for (int index : compared) {
            ResultColumn element = parameters.get(index);
            parameters.set(index, new ResultColumn(element.name(), element.sqlType() + "[]", ColumnType.TEXT, true));
        }
        return new SqlService.Description(parameters, found.columns());
    }

    private static Optional<String> membership(List<Lexeme> lexemes, int at) {
        if (at < LEAD
                || at + 1 == lexemes.size()
                || !lexemes.get(at - 1).is("(")
                || !lexemes.get(at + 1).is(")")) {
            return Optional.empty();
        }
        Lexeme operator = lexemes.get(at - LEAD);
        if (operator.is("=") && lexemes.get(at - 2).is("any")) {
            return Optional.of(" IN (");
        }
        return (operator.is("<>") || operator.is("!=")) && lexemes.get(at - 2).is("all")
                ? Optional.of(" NOT IN (")
                : Optional.empty();
    }
}
