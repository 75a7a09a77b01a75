package io.tidewater.server.postgres.session;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.server.postgres.statement.Lexeme;
import io.tidewater.server.postgres.statement.Lexer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A statement's strings such as {@code '\x0102'} that have no cast. They are PostgreSQL's bytes wherever they become or meet a BLOB. */
final class BareBytes {
    /** A string after one of these has its type, and no parameter could stand there. */
    private static final List<String> TYPES = List.of("blob", "binary", "varbinary", "text", "varchar", "string");

    private final String sql;
    private final List<Lexeme> lexemes;
    private final int[] places;

    BareBytes(String sql) {
        this.sql = sql;
        lexemes = Lexer.all(sql);
        places = IntStream.range(0, lexemes.size())
                .filter(at -> Casts.isHex(lexemes.get(at)) && Casts.of(lexemes, at) == null)
                .filter(at -> at == 0 || TYPES.stream().noneMatch(lexemes.get(at - 1)::is))
                .toArray();
    }

    boolean isEmpty() {
        return places.length == 0;
    }

    /** There are no values if the statement is only described. */
    String respell(List<@Nullable Object> values, Backend backend) {
        // A long VALUES is too much to bind, and one row tells its columns' types.
        ValueRows rows = ValueRows.of(lexemes);
        if (lexemes.getFirst().is("insert") && Arrays.stream(places).allMatch(at -> rows.columnOf(at) >= 0)) {
            Set<Integer> columns = backend.findBlobs(
                    rows.withOneOpenRow(sql), List.of(), Collections.nCopies(rows.width(), textOf(0)));
            return replace(index -> columns.contains(rows.columnOf(places[index])) ? Casts.bytes(textOf(index)) : null);
        }
        int own = lexemes.stream()
                .filter(lexeme -> lexeme.kind() == Lexeme.Kind.PARAMETER)
                .mapToInt(Lexeme::parameterNumber)
                .reduce(values.size(), Math::max);
        boolean hasValues = own == values.size();
        try {
            Set<Integer> blobs = backend.findBlobs(
                    replace(index -> "$" + (own + index + 1)),
                    hasValues ? values : Collections.nCopies(own, null),
                    IntStream.range(0, places.length).mapToObj(this::textOf).toList());
            return replace(index -> blobs.contains(index) ? Casts.bytes(textOf(index)) : null);
        } catch (TidewaterException e) {
            // It may not bind with NULLs, and is looked at again when it runs.
            if (hasValues || e.code() != ErrorCode.INVALID_SQL) {
                throw e;
            }
            return sql;
        }
    }

    private String textOf(int index) {
        return lexemes.get(places[index]).value();
    }

    /** A string stays as it is if its replacement is null. */
    private String replace(IntFunction<@Nullable String> replacements) {
        StringBuilder result = new StringBuilder();
        int copied = 0;
        for (int index = 0; index < places.length; index++) {
            Lexeme lexeme = lexemes.get(places[index]);
            String replacement = replacements.apply(index);
            if (replacement != null) {
                result.append(sql, copied, lexeme.start())
                        .append(' ')
                        .append(replacement)
                        .append(' ');
                copied = lexeme.end();
            }
        }
        return result.append(sql, copied, sql.length()).toString();
    }
}
