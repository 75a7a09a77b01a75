package io.tidewater.sql.statement;

import io.tidewater.sql.statement.SqlTokenizer.Kind;
import io.tidewater.sql.statement.SqlTokenizer.Span;
import io.tidewater.sql.statement.SqlTokenizer.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Finds where a query's text may stand for columns without a star. Only the parser can tell these keywords from labels. */
public final class Shorthands {
    private static final Set<String> AFTER_A_RELATION =
            Set.of(("NATURAL JOIN INNER LEFT RIGHT FULL CROSS ON USING WHERE GROUP HAVING WINDOW QUALIFY"
                            + " ORDER LIMIT OFFSET FETCH UNION INTERSECT EXCEPT")
                    .split(" ", -1));

    private Shorthands() {}

    /** Each word TABLE, from the last to the first. */
    public static List<Span> tablesIn(String sql) {
        return words("TABLE", sql);
    }

    /** Each word NATURAL, from the last to the first. */
    public static List<Span> naturalsIn(String sql) {
        return words("NATURAL", sql);
    }

    /** Where the right side ends of the join with which the text starts. */
    public static int endOfJoin(String sql) {
        SqlTokenizer tokens = new SqlTokenizer(sql);
        int end = 0;
        int depth = 0;
        boolean isRight = false;
        while (tokens.peek().kind() != Kind.END) {
            boolean closes = tokens.isAt(")");
            if (isRight
                    && depth == 0
                    && (closes
                            || tokens.isAt(",")
                            || tokens.isAt(";")
                            || AFTER_A_RELATION.contains(tokens.keyword()))) {
                break;
            }
            depth += tokens.isAt("(") ? 1 : closes ? -1 : 0;
            isRight |= tokens.isAt("JOIN");
            end = tokens.take().end();
        }
        return end;
    }

    private static List<Span> words(String word, String sql) {
        List<Span> spans = new ArrayList<>();
        for (SqlTokenizer tokens = new SqlTokenizer(sql); tokens.peek().kind() != Kind.END; ) {
            boolean found = tokens.isAt(word);
            Token token = tokens.take();
            if (found) {
                spans.add(new Span(token.start(), token.end()));
            }
        }
        return spans.reversed();
    }
}
