package io.tidewater.server.postgres.session;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.server.format.TimeWords;
import io.tidewater.server.postgres.statement.Lexeme;
import io.tidewater.server.postgres.statement.Lexer;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A statement's strings whose meaning in PostgreSQL depends on what they become or meet: {@code '\x0102'} on a BLOB, and
 * {@code '02:00:00 PM'} on a time.
 */
final class BareStrings {
    /** A string after one of these has its type, and no parameter could stand there. */
    private static final List<String> TYPES =
            List.of("blob", "binary", "varbinary", "text", "varchar", "string", "interval");

    /** Every such string has one of these. */
    private static final Pattern SIGN = Pattern.compile("\\\\x|:\\d\\d?(?:\\.\\d++)?(?:[-+][\\d:]++)?\\s*+[A-Ya-y]");

    private final String sql;
    private final List<Lexeme> lexemes;
    private final int[] places;

    BareStrings(String sql) {
        this.sql = sql;
        lexemes = Lexer.all(sql);
        places = IntStream.range(0, lexemes.size())
                .filter(at -> Casts.isHex(lexemes.get(at))
                        ? Casts.of(lexemes, at) == null
                        : lexemes.get(at).kind() == Lexeme.Kind.STRING
                                && TimeWords.asInPostgres(lexemes.get(at).value()) != null)
                .filter(at -> at == 0 || TYPES.stream().noneMatch(lexemes.get(at - 1)::is))
                .toArray();
    }

    static boolean mayBeIn(String sql) {
        return SIGN.matcher(sql).find();
    }

    boolean isEmpty() {
        return places.length == 0;
    }

    /** There are no values if the statement is only described. */
    String respell(List<@Nullable Object> values, Backend backend) {
        // A long VALUES is too much to bind, and one row tells its columns' types.
        ValueRows rows = ValueRows.of(lexemes);
        if (lexemes.getFirst().is("insert") && Arrays.stream(places).allMatch(at -> rows.columnOf(at) >= 0)) {
            Map<Boolean, Map<Integer, String>> columns = new HashMap<>();
            IntPredicate isMisread = index -> columns.computeIfAbsent(
                            Casts.isHex(lexemes.get(places[index])),
                            _ -> backend.findMisread(
                                    rows.withOneOpenRow(sql),
                                    List.of(),
                                    Collections.nCopies(rows.width(), textOf(index))))
                    .containsKey(rows.columnOf(places[index]));
            return replace(index -> isMisread.test(index) ? meaningOf(index) : null);
        }
        int own = lexemes.stream()
                .filter(lexeme -> lexeme.kind() == Lexeme.Kind.PARAMETER)
                .mapToInt(Lexeme::parameterNumber)
                .reduce(values.size(), Math::max);
        boolean hasValues = own == values.size();
        try {
            Map<Integer, String> misread = backend.findMisread(
                    replace(index -> "$" + (own + index + 1)),
                    hasValues ? values : Collections.nCopies(own, null),
                    IntStream.range(0, places.length).mapToObj(this::textOf).toList());
            return replace(index -> misread.containsKey(index) ? cast(meaningOf(index), misread.get(index)) : null);
        } catch (TidewaterException e) {
            // It may not bind with NULLs, and is looked at again when it runs.
            if (hasValues || e.code() != ErrorCode.INVALID_SQL) {
                throw e;
            }
            return sql;
        }
    }

    private static String cast(String value, String type) {
        return type.isEmpty() ? value : "CAST(%s AS %s)".formatted(value, type);
    }

    private String meaningOf(int index) {
        return Casts.isHex(lexemes.get(places[index]))
                ? Casts.bytes(textOf(index))
                : Lexer.quote(Objects.requireNonNull(TimeWords.asInPostgres(textOf(index))));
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
