package io.tidewater.server.postgres.session;

import io.tidewater.server.postgres.statement.Lexeme;
import io.tidewater.server.postgres.statement.Lexer;
import io.tidewater.server.postgres.types.BindParameters;
import io.tidewater.spi.sql.SqlDialect;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The {@code numeric} parameters that no DECIMAL holds, such as the 55 digits that asyncpg sends for the float 0.1. */
final class LongNumerics {
    private LongNumerics() {}

    static boolean areAmong(List<@Nullable Object> values) {
        for (Object value : values) {
            if (BindParameters.exceedsDecimal(value)) {
                return true;
            }
        }
        return false;
    }

    /** Makes each a constant, which has any number of digits. One that a column or a cast will round is text. */
    static UnrolledStatement spellOut(UnrolledStatement statement, SqlDialect dialect) {
        if (!areAmong(statement.values())) {
            return statement;
        }
        List<Lexeme> lexemes = Lexer.all(statement.sql());
        Set<Integer> stored = storedNumbers(lexemes);
        List<@Nullable Object> values = new ArrayList<>();
        List<Integer> oids = new ArrayList<>();
        Map<Integer, String> replacements = new HashMap<>();
        for (int index = 0; index < statement.values().size(); index++) {
            Object value = statement.values().get(index);
            String digits = value instanceof BigDecimal number && BindParameters.exceedsDecimal(number)
                    ? number.toPlainString()
                    : null;
            if (digits != null && dialect != SqlDialect.POSTGRES) {
                throw BindParameters.tooManyDigits();
            }
            if (digits == null || stored.contains(index + 1)) {
                values.add(digits == null ? value : digits);
                oids.add(statement.declaredOids().get(index));
                replacements.put(index + 1, "$" + values.size());
            } else {
                replacements.put(index + 1, digits);
            }
        }
        StringBuilder sql = new StringBuilder();
        int copied = 0;
        for (int at = 0; at < lexemes.size(); at++) {
            Lexeme lexeme = lexemes.get(at);
            if (lexeme.kind() == Lexeme.Kind.PARAMETER) {
                String text = replacements.getOrDefault(lexeme.parameterNumber(), lexeme.value());
                Casts.Cast cast = Casts.of(lexemes, at);
                // Dialect writes coalesce for such a cast, and the column must keep the label that was described.
                String constant =
                        cast != null && cast.isToBareNumeric() ? " coalesce(%s, NULL::DECIMAL(1,0))" : " (%s)";
                sql.append(statement.sql(), copied, lexeme.start())
                        .append(text.startsWith("$") ? text : constant.formatted(text));
                UnrolledStatement.requireRoom(sql.length());
                copied = lexeme.end();
            }
        }
        sql.append(statement.sql(), copied, statement.sql().length());
        return new UnrolledStatement(sql.toString(), oids, values, Set.of());
    }

    /** The numbers of the parameters that are only used as whole values of an INSERT, or cast to a scale. */
    private static Set<Integer> storedNumbers(List<Lexeme> lexemes) {
        ValueRows rows = ValueRows.of(lexemes);
        Map<Integer, Boolean> isStored = new HashMap<>();
        for (int at = 0; at < lexemes.size(); at++) {
            if (lexemes.get(at).kind() == Lexeme.Kind.PARAMETER) {
                Casts.Cast cast = Casts.of(lexemes, at);
                boolean isCast = cast != null && cast.isToNumeric() && !cast.isToBareNumeric();
                boolean isValue = lexemes.getFirst().is("insert") && rows.columnOf(at) >= 0;
                isStored.merge(lexemes.get(at).parameterNumber(), isCast || isValue, Boolean::logicalAnd);
            }
        }
        isStored.values().removeIf(always -> !always);
        return isStored.keySet();
    }
}
