package io.tidewater.server.parameters;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.server.format.TextValues;
import io.tidewater.server.postgres.session.UnrolledStatement;
import io.tidewater.server.postgres.statement.Lexeme;
import io.tidewater.server.postgres.statement.Lexer;
import io.tidewater.server.postgres.wire.PostgresException;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns the parameters of the native and HTTP ports into those of the SQL service. That takes single values, and tells their types
 * by their classes. So a statement's text changes only for a list, or for a type that no class stands for.
 */
public final class ClientParameters {
    /** A value whose class does not say its type, such as a NULL, or a string that must stay TEXT. */
    public record Cast(@Nullable Object value, String sqlType) {}

    /** A list that has no element to tell its type. */
    public record EmptyList(String elementType) {}

    private ClientParameters() {}

    public static QueryRequest bind(QueryRequest given) {
        given.after().forEach(Token::requireHistory);
        given.at().forEach(Token::requireHistory);
        given.since().forEach(Token::requireHistory);
        QueryRequest request = given.mapParams(ClientParameters::marked);
        try {
            if (!UnrolledStatement.isFlat(List.of(), request.params())) {
                UnrolledStatement flat =
                        UnrolledStatement.ofArraysOnly(request.sql(), request.params(), ClientParameters::isNull);
                List<@Nullable Object> values = new ArrayList<>(flat.values());
                for (int index = 0; index < given.params().size(); index++) {
                    if (given.params().get(index) instanceof EmptyList(String elementType)) {
                        values.set(index, new Cast(null, elementType));
                    }
                }
                request = request.withStatement(flat.sql(), values);
            }
            for (Object value : request.params()) {
                if (value instanceof Cast) {
                    return withCasts(request);
                }
            }
            return request;
        } catch (PostgresException e) {
            throw new TidewaterException(ErrorCode.INVALID_SQL, e.text(), e);
        }
    }

    private static boolean isNull(@Nullable Object value) {
        return (value instanceof Cast cast ? cast.value() : value) == null;
    }

    private static @Nullable Object marked(@Nullable Object value) {
        if (value instanceof EmptyList) {
            return List.of();
        }
        if (value instanceof List<?> list) {
            List<@Nullable Object> elements = new ArrayList<>(list);
            elements.replaceAll(ClientParameters::marked);
            return elements;
        }
        return value instanceof LocalTime time
                ? new Cast(time.truncatedTo(ChronoUnit.MICROS).toString(), "TIME")
                : TextValues.asParameter(value);
    }

    private static QueryRequest withCasts(QueryRequest request) {
        String sql = request.sql();
        List<@Nullable Object> values = request.params();
        StringBuilder text = new StringBuilder();
        int copied = 0;
        UnrolledStatement.requireRoom(sql.length());
        for (Lexeme lexeme : Lexer.all(sql)) {
            int index = lexeme.kind() == Lexeme.Kind.PARAMETER ? lexeme.parameterNumber() - 1 : -1;
            if (index >= 0 && index < values.size() && values.get(index) instanceof Cast cast) {
                // After IN, parentheses would make a list of the list.
                String form = cast.sqlType().endsWith("[]") ? " CAST(%s AS %s)" : " (%s::%s)";
                text.append(sql, copied, lexeme.start()).append(form.formatted(lexeme.value(), cast.sqlType()));
                copied = lexeme.end();
                UnrolledStatement.requireRoom(text.length());
            }
        }
        return request.withStatement(text.append(sql, copied, sql.length()).toString(), values)
                .mapParams(value -> value instanceof Cast cast ? cast.value() : value);
    }
}
