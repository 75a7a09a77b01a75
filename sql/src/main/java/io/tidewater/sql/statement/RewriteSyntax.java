package io.tidewater.sql.statement;

import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.sql.statement.SqlTokenizer.Token;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Reads UPDATE and REPLACE WHERE. DuckDB's parser gives a tree only for a SELECT, so their text is respelled as one. Everything that is kept
 * stays in its place, and so an error's position holds for the user's text.
 */
final class RewriteSyntax {
    private final SqlTokenizer tokens;
    private final StringBuilder text;

    RewriteSyntax(String sql, SqlTokenizer tokens) {
        this.tokens = tokens;
        this.text = new StringBuilder(SqlDialect.unmarked(sql));
    }

    /** The tokens stand after the table's name. {@code UPDATE t SET a = 1, b = 2 WHERE c} becomes {@code SELECT 1, 2 WHERE c}. */
    ParsedCommand.Update update(Token keyword, String table) {
        String alias = tokens.accept("AS") || !tokens.isAt("SET") ? tokens.name("SET") : table;
        tokens.expect("SET");
        text.replace(keyword.start(), keyword.end(), "SELECT");
        List<String> columns = new ArrayList<>();
        int from = keyword.end();
        do {
            columns.add(tokens.name("a column's name"));
            tokens.expect("=");
            blank(from, tokens.peek().start());
            skipUntil(last -> tokens.isAt(",") || tokens.isAt("WHERE") || isAtFrom(last));
            from = tokens.peek().end();
        } while (tokens.accept(","));
        if (tokens.hasAhead("RETURNING")) {
            throw SqlErrors.invalid("RETURNING is not supported; read the rows at the statement's token");
        }
        return new ParsedCommand.Update(table, alias, List.copyOf(columns), text.toString());
    }

    /**
     * The tokens stand at REPLACE, and afterwards at the query of the new rows. {@code INSERT INTO t (a) REPLACE WHERE c} becomes
     * {@code FROM t WHERE c}.
     */
    String replacedRows(Token into, int afterTable) {
        tokens.expect("REPLACE");
        blank(afterTable, tokens.peek().start());
        tokens.expect("WHERE");
        blank(0, into.start());
        text.replace(into.start(), into.end(), "FROM");
        skipUntil(last -> !last.text().equals(".")
                && (tokens.isAt("SELECT")
                        || tokens.isAt("VALUES")
                        || tokens.isAt("TABLE")
                        || (tokens.isAt("WITH") && !tokens.isAt("WITH TIME ZONE"))
                        || isAtFrom(last)));
        if (tokens.peek().kind() == SqlTokenizer.Kind.END) {
            throw tokens.expected("the new rows after the condition: a SELECT or VALUES, without parentheses");
        }
        return text.substring(0, tokens.peek().start());
    }

    private boolean isAtFrom(Token last) {
        return tokens.isAt("FROM")
                && !(last.kind() == SqlTokenizer.Kind.WORD && last.text().equalsIgnoreCase("DISTINCT"));
    }

    /** Takes at least one token, and then all up to one outside all brackets at which the test holds. That gets the token before. */
    private void skipUntil(Predicate<Token> isAtEnd) {
        int depth = 0;
        Token last;
        do {
            last = tokens.take();
            if (last.kind() == SqlTokenizer.Kind.SYMBOL) {
                depth += "([{".contains(last.text()) ? 1 : ")]}".contains(last.text()) ? -1 : 0;
            }
        } while (tokens.peek().kind() != SqlTokenizer.Kind.END && (depth > 0 || !isAtEnd.test(last)));
    }

    private void blank(int from, int to) {
        for (int index = from; index < Math.min(to, text.length()); index++) {
            text.setCharAt(index, ' ');
        }
    }
}
