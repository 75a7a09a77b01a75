package io.tidewater.server.postgres.statement;

import io.tidewater.server.postgres.statement.Lexeme.Kind;
import io.tidewater.server.postgres.wire.PostgresException;
import io.tidewater.server.postgres.wire.SqlState;
import io.tidewater.spi.sql.SqlDialect;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** A cursor over one statement's lexemes, the last of which is its end. */
final class LexemeCursor {
    private final String source;
    private final List<Lexeme> lexemes;
    private int next;

    LexemeCursor(String source, List<Lexeme> lexemes) {
        this.source = source;
        this.lexemes = lexemes;
    }

    Lexeme peek() {
        return peek(0);
    }

    Lexeme peek(int ahead) {
        return lexemes.get(Math.min(next + ahead, lexemes.size() - 1));
    }

    Lexeme take() {
        Lexeme taken = peek();
        next++;
        return taken;
    }

    boolean atEnd() {
        return peek().kind() == Kind.END;
    }

    /** Takes the first of these phrases that comes next. A phrase has spaces between its keywords and symbols. */
    boolean accept(String... phrases) {
        for (String phrase : phrases) {
            int count = lengthOf(phrase);
            if (count > 0) {
                next += count;
                return true;
            }
        }
        return false;
    }

    /** In lexemes, or 0 if the phrase does not come next. */
    private int lengthOf(String phrase) {
        int count = 0;
        for (int start = 0, end; start < phrase.length(); start = end + 1) {
            int space = phrase.indexOf(' ', start);
            end = space < 0 ? phrase.length() : space;
            if (!peek(count++).is(phrase.substring(start, end))) {
                return 0;
            }
        }
        return count;
    }

    void expect(String phrase) {
        if (!accept(phrase)) {
            throw expected(phrase);
        }
    }

    String name() {
        if (!peek().isName() || peek().value().isEmpty()) {
            throw expected("a name");
        }
        return take().value();
    }

    <T> List<T> separated(String separator, Supplier<T> element) {
        List<T> elements = new ArrayList<>();
        do {
            elements.add(element.get());
        } while (accept(separator));
        return elements;
    }

    /** All that is left. */
    Statement.Sql rest() {
        if (atEnd()) {
            throw expected("a query");
        }
        int start = peek().start();
        next = lexemes.size() - 1;
        return new Statement.Sql(source, start, lexemes.get(next - 1).end());
    }

    /** Like {@link #rest}, but with a last comment that names the dialect, as SHOW CREATE writes it. */
    Statement.Sql restWithDialect() {
        int start = peek().start();
        Statement.Sql bare = rest();
        String whole = source.substring(start, peek().start());
        return SqlDialect.of(SqlDialect.trimmed(whole)) == SqlDialect.POSTGRES
                ? new Statement.Sql(source, start, start + whole.length())
                : bare;
    }

    /** What stands before the parenthesis that closes the one just taken. */
    Statement.Sql enclosed() {
        int start = peek().start();
        for (int depth = 1; !atEnd(); ) {
            Lexeme lexeme = take();
            depth += lexeme.is("(") ? 1 : lexeme.is(")") ? -1 : 0;
            if (depth == 0) {
                return new Statement.Sql(source, start, lexeme.start());
            }
        }
        throw expected(")");
    }

    PostgresException expected(String what) {
        return SqlState.SYNTAX_ERROR.error("Expected " + what).at(source, peek().start());
    }

    PostgresException unsupported(String message) {
        return SqlState.NOT_SUPPORTED.error(message).at(source, peek().start());
    }
}
