package io.tidewater.sql.tree;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Refuses, in a new statement, the rare forms that DuckDB gets wrong and that have no rewrite. Each error names a form that is right.
 * See journal/duckdb-wrong-answers.md.
 */
final class FaultySyntax {
    /** A string, a quoted name, a comment, a word or a sign. */
    private static final Pattern TOKEN = Pattern.compile(
            "(?is)e'(?:[^'\\\\]++|\\\\.|'')*+'|'[^']*+'|\"[^\"]*+\"|(\\$(?!\\d)\\w*+\\$).*?\\1|--[^\\n]*+|/\\*.*?\\*/|\\w++|\\S");

    private static final Set<String> QUERY_STARTS = Set.of("select", "with", "from", "values");
    private static final Set<String> SET_OPERATORS = Set.of("union", "except", "intersect");
    /** With one of these, a list is more than one test of a subquery. */
    private static final Set<String> CONNECTIVES = Set.of(",", "and", "or", "not", "is");

    private final List<String> tokens;
    /** For each bracket, the index of its partner. For any other token, its own. */
    private final int[] partners;

    private FaultySyntax(String sql) {
        tokens = TOKEN.matcher(sql)
                .results()
                .map(found -> found.group().toLowerCase(Locale.ROOT))
                .filter(token -> !token.startsWith("--") && !token.startsWith("/*"))
                .toList();
        partners = new int[tokens.size()];
        Deque<Integer> open = new ArrayDeque<>();
        for (int index = 0; index < partners.length; index++) {
            partners[index] = index;
            if (at(index).equals("(")) {
                open.push(index);
            } else if (at(index).equals(")") && !open.isEmpty()) {
                partners[index] = open.pop();
                partners[partners[index]] = index;
            }
        }
    }

    static void refuse(String sql, Query query) {
        // The parser has dropped a part of these, so only the text shows them.
        if (query.blocks().anyMatch(block -> !block.ctes().isEmpty())
                || query.allNodes().anyMatch(node -> node instanceof Expr.Subquery test && test.value() != null)
                || query.allNodes().anyMatch(FaultySyntax::beginsWithInversion)) {
            new FaultySyntax(sql).refuseMisread();
        }
        query.blocks().forEach(FaultySyntax::refuseIn);
    }

    private void refuseMisread() {
        for (int open = 0; open < tokens.size(); open++) {
            if (at(open).equals("~") && at(open - 1).matches("[-+*/%^]")) {
                throw SqlErrors.invalid(
                        "After an arithmetic operator, ~ would take in the & or | that follows. Write (~x)");
            }
            if (!at(open).equals("(")) {
                continue;
            }
            if (at(open - 1).equals("in") && holdsOneTestOfSubquery(open)) {
                throw SqlErrors.invalid(
                        "The only element of an IN list cannot be a test of a subquery. Write = for IN, or <> for NOT IN");
            }
            if (at(open + 1).equals("with") && isWholeQueryAfterWith(open)) {
                throw SqlErrors.invalid(
                        "A query cannot have two WITH clauses. Join them, or write SELECT * FROM (WITH ...) for the second");
            }
        }
    }

    private static boolean beginsWithInversion(Expr node) {
        return node instanceof Expr.Call call
                && call.arguments().size() == 2
                && call.name().matches("[&|<>]+")
                && call.argument(0).contains(operand -> Exprs.isCall(operand, "~"));
    }

    private boolean holdsOneTestOfSubquery(int open) {
        int close = partners[open];
        if (!at(close - 1).equals(")") || QUERY_STARTS.contains(at(open + 1))) {
            return false;
        }
        for (int index = open + 1; index < close; index = Math.max(index, partners[index]) + 1) {
            if (CONNECTIVES.contains(at(index)) || SET_OPERATORS.contains(at(index))) {
                return false;
            }
        }
        int last = partners[close - 1];
        return switch (at(last - 1)) {
            case "exists" -> last == open + 2;
            case "any", "some" -> true;
            case "in" -> QUERY_STARTS.contains(at(last + 1));
            default -> false;
        };
    }

    private boolean isWholeQueryAfterWith(int open) {
        int outer = open;
        while (at(outer - 1).equals("(") && partners[outer - 1] == partners[outer] + 1) {
            outer--;
        }
        return at(outer - 1).equals(")")
                && Set.of("as", "materialized").contains(at(partners[outer - 1] - 1))
                && !SET_OPERATORS.contains(at(partners[outer] + 1));
    }

    private String at(int index) {
        return index >= 0 && index < tokens.size() ? tokens.get(index) : "";
    }

    private static void refuseIn(Query block) {
        for (Expr node : block.expressions().stream().flatMap(Expr::nodes).toList()) {
            switch (node) {
                case Expr.Window window
                when window.call().name().matches("lead|lag")
                        && !window.call().orderBy().isEmpty()
                        && window.nulls().contains("IGNORE") ->
                    throw SqlErrors.invalid(
                            "%s cannot have both IGNORE NULLS and an ORDER BY of its own. Move the ORDER BY into OVER",
                            window.call().name());
                case Expr.Star star
                when picksByName(star) && mergesKeys(block) ->
                    throw SqlErrors.invalid(
                            "COLUMNS with a lambda cannot pick from a FULL JOIN with USING or NATURAL. Put the join in a subquery");
                default -> {}
            }
        }
    }

    private static boolean picksByName(Expr.Star star) {
        return star.pattern() != null
                && star.pattern()
                        .contains(node ->
                                Exprs.isOperation(node, Operator.LAMBDA) || Exprs.isOperation(node, Operator.ARROW));
    }

    private static boolean mergesKeys(Query block) {
        return block.body() instanceof Select select
                && select.from()
                        .nodes(Relation.Join.class)
                        .anyMatch(join -> join.type() == Relation.Join.Type.FULL
                                && (!join.using().isEmpty() || join.match() == Relation.Join.Match.NATURAL));
    }
}
