package io.tidewater.server.postgres.session;

import io.tidewater.server.postgres.statement.Lexeme;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds the lexemes that are a whole value in a row of an INSERT that has nothing but VALUES. */
final class ValueRows {
    private final int[] columns;
    private int width;
    private int headEnd;

    private ValueRows(int lexemeCount) {
        columns = new int[lexemeCount];
        Arrays.fill(columns, -1);
    }

    static ValueRows of(List<Lexeme> lexemes) {
        ValueRows rows = new ValueRows(lexemes.size());
        int depth = 0;
        int column = 0;
        for (int at = 0; at < lexemes.size(); at++) {
            Lexeme lexeme = lexemes.get(at);
            boolean inRows = rows.headEnd > 0;
            if (lexeme.is("(") || lexeme.is("[") || lexeme.is("{")) {
                column = depth++ == 0 ? 0 : column;
            } else if (lexeme.is(")") || lexeme.is("]") || lexeme.is("}")) {
                depth--;
                rows.width = column + 1;
            } else if (depth == 0 && !lexeme.is(",") && !lexeme.is(";")) {
                if (inRows || lexeme.is("select") || lexeme.is("from") || lexeme.is("as")) {
                    return new ValueRows(lexemes.size());
                }
                rows.headEnd = lexeme.is("values") ? lexeme.end() : 0;
            } else if (inRows && depth == 1 && lexeme.is(",")) {
                column++;
            } else if (inRows && depth == 1 && at + 1 < lexemes.size()) {
                Lexeme before = lexemes.get(at - 1);
                Lexeme after = lexemes.get(at + 1);
                rows.columns[at] = (before.is("(") || before.is(",")) && (after.is(")") || after.is(",")) ? column : -1;
            }
        }
        return rows;
    }

    /** Negative unless the lexeme at this index is a whole value. */
    int columnOf(int at) {
        return columns[at];
    }

    int width() {
        return width;
    }

    /** The statement with a single row of these values. */
    String withOneRow(String sql, IntFunction<String> byColumn) {
        return IntStream.range(0, width)
                .mapToObj(byColumn)
                .collect(Collectors.joining(", ", sql.substring(0, headEnd) + " (", ")"));
    }
}
