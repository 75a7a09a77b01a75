package io.tidewater.server.postgres.session;

import io.tidewater.server.postgres.statement.Lexeme;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;

/** Finds the parameters that are a whole item of the outermost SELECT, or of any in a statement with a set operation. There DuckDB would give them other types. */
final class SetOperationParameters {
    private static final List<String> BEFORE_ITEM = List.of("select", "distinct", "all", ",");

    private SetOperationParameters() {}

    /** Their places among the lexemes. */
    static BitSet placesIn(List<Lexeme> lexemes) {
        BitSet places = new BitSet();
        boolean unites = lexemes.stream()
                .anyMatch(lexeme -> lexeme.is("union") || lexeme.is("except") || lexeme.is("intersect"));
        if (!unites && !lexemes.isEmpty() && lexemes.getFirst().is("insert")) {
            return places;
        }
        Deque<Boolean> enclosing = new ArrayDeque<>();
        boolean inItems = false;
        for (int at = 0; at < lexemes.size(); at++) {
            Lexeme lexeme = lexemes.get(at);
            if (lexeme.is("(") || lexeme.is("[") || lexeme.is("{")) {
                enclosing.push(inItems);
                inItems = false;
            } else if (lexeme.is(")") || lexeme.is("]") || lexeme.is("}")) {
                inItems = !enclosing.isEmpty() && enclosing.pop();
            } else if (lexeme.is("select") || lexeme.is("by")) {
                inItems = lexeme.is("select");
            } else if (inItems && (unites || enclosing.isEmpty()) && lexeme.kind() == Lexeme.Kind.PARAMETER) {
                places.set(at, BEFORE_ITEM.stream().anyMatch(lexemes.get(at - 1)::is) && endsItem(lexemes, at + 1));
            }
        }
        return places;
    }

    private static boolean endsItem(List<Lexeme> lexemes, int at) {
        return at == lexemes.size()
                || lexemes.get(at).kind() != Lexeme.Kind.SYMBOL
                || List.of(",", ")", ";").contains(lexemes.get(at).value());
    }
}
