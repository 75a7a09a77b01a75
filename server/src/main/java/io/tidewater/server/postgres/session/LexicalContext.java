package io.tidewater.server.postgres.session;

import io.tidewater.server.postgres.statement.Lexeme;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the words around a string or a parameter tell of its type. For most statements that is enough, so DuckDB need
 * not bind them to find it.
 */
final class LexicalContext {
    enum Place {
        /** No value, or one whose type is written before it and is not a time's. */
        FIXED,
        /** All of what a cast converts. */
        CAST,
        /** All of a comparison's right side, or one of the constants that a value is compared with. DuckDB converts it there. */
        COMPARED,
        /** All of a row's field. */
        FIELD,
        OTHER
    }

    /** What a parenthesis holds. */
    private enum Holds {
        LIST,
        ROW,
        VALUES,
        OTHER
    }

    private static final List<String> COMPARING = List.of("=", "==", "<", ">", "<=", ">=", "<>", "!=");
    private static final List<String> TYPES = List.of("blob", "binary", "varbinary", "text", "varchar", "string");

    private static final List<Lexeme.Kind> CONSTANTS =
            List.of(Lexeme.Kind.STRING, Lexeme.Kind.PARAMETER, Lexeme.Kind.NUMBER);

    private LexicalContext() {}

    /** By lexeme. */
    static Place[] of(List<Lexeme> lexemes) {
        Place[] places = new Place[lexemes.size()];
        Deque<Holds> open = new ArrayDeque<>();
        Holds closed = Holds.OTHER;
        for (int at = 0; at < lexemes.size(); at++) {
            Lexeme lexeme = lexemes.get(at);
            if (lexeme.is("(") || lexeme.is("[") || lexeme.is("{")) {
                open.push(holds(lexemes, at, closed));
            } else if (lexeme.is(")") || lexeme.is("]") || lexeme.is("}")) {
                closed = open.isEmpty() ? Holds.OTHER : open.pop();
            } else if (lexeme.kind() == Lexeme.Kind.STRING || lexeme.kind() == Lexeme.Kind.PARAMETER) {
                places[at] = placeOf(lexemes, at, open.isEmpty() ? Holds.OTHER : open.getFirst());
            }
        }
        return places;
    }

    private static Holds holds(List<Lexeme> lexemes, int at, Holds closed) {
        if (!is(lexemes, at, "(") || is(lexemes, at + 1, "select", "from", "with", "values")) {
            return Holds.OTHER;
        }
        if (is(lexemes, at - 1, "values")
                || (closed == Holds.VALUES && is(lexemes, at - 1, ",") && is(lexemes, at - 2, ")"))) {
            return Holds.VALUES;
        }
        if (is(lexemes, at - 1, "in")) {
            int end = at + 1;
            while (isConstant(lexemes, end) && is(lexemes, end + 1, ",")) {
                end += 2;
            }
            return isConstant(lexemes, end) && is(lexemes, end + 1, ")") ? Holds.LIST : Holds.OTHER;
        }
        return is(lexemes, at - 1, "row") || Casts.startsOperand(lexemes, at) ? Holds.ROW : Holds.OTHER;
    }

    private static Place placeOf(List<Lexeme> lexemes, int at, Holds within) {
        if (at == 0
                || isJoined(lexemes, at)
                || isJoined(lexemes, at + 1)
                || TYPES.stream().anyMatch(lexemes.get(at - 1)::is)
                || (is(lexemes, at - 2, "from_hex") && is(lexemes, at - 1, "("))) {
            return Place.FIXED;
        }
        if (Casts.of(lexemes, at) != null
                || is(lexemes, at + 1, "::")
                || Casts.followsTimeType(lexemes, at)
                || is(lexemes, at - 1, "interval")) {
            return Place.CAST;
        }
        boolean endsElement = is(lexemes, at + 1, ",", ")");
        if (is(lexemes, at - 1, "(", ",") && endsElement) {
            return within == Holds.LIST
                    ? Place.COMPARED
                    : within == Holds.ROW && (is(lexemes, at - 1, ",") || is(lexemes, at + 1, ","))
                            ? Place.FIELD
                            : Place.OTHER;
        }
        int range = is(lexemes, at - 1, "between") ? at - 1 : at - 3;
        boolean isBound = is(lexemes, range, "between")
                && isConstant(lexemes, range + 1)
                && is(lexemes, range + 2, "and")
                && isConstant(lexemes, range + 3)
                && endsOperand(lexemes, range + 3);
        return isBound || (endsOperand(lexemes, at) && COMPARING.stream().anyMatch(lexemes.get(at - 1)::is))
                ? Place.COMPARED
                : Place.OTHER;
    }

    private static boolean endsOperand(List<Lexeme> lexemes, int at) {
        return at + 1 == lexemes.size()
                || is(lexemes, at + 1, ",", ")", ";")
                || lexemes.get(at + 1).kind() == Lexeme.Kind.WORD;
    }

    private static boolean isConstant(List<Lexeme> lexemes, int at) {
        return at < lexemes.size() && CONSTANTS.contains(lexemes.get(at).kind());
    }

    /** As in {@code x'01'}, or a string that goes on in the next line. */
    private static boolean isJoined(List<Lexeme> lexemes, int at) {
        if (at >= lexemes.size() || lexemes.get(at).kind() != Lexeme.Kind.STRING) {
            return false;
        }
        Lexeme before = lexemes.get(at - 1);
        return before.kind() == Lexeme.Kind.STRING
                || (is(lexemes, at - 1, "x", "b", "n")
                        && before.end() == lexemes.get(at).start());
    }

    private static boolean is(List<Lexeme> lexemes, int index, String... texts) {
        return index >= 0 && index < lexemes.size() && Stream.of(texts).anyMatch(lexemes.get(index)::is);
    }
}
