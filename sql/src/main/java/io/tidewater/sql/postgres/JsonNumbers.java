package io.tidewater.sql.postgres;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Builds and reads JSON so that each number keeps its spelling, as in PostgreSQL. DuckDB's JSON functions pass a fraction through a
 * DOUBLE, which makes 10.5 of 10.50 and drops all digits after the 17th. Only its cast from text to JSON leaves them alone.
 */
final class JsonNumbers {
    /**
     * A part of a document, as DuckDB reads it and as it reads it from a copy whose numbers are marked strings.
     *
     * @param repeatsKey whether an object around it has the key that leads to it twice. DuckDB takes the first value, and PostgreSQL the last
     * @param last like {@code marked}, but by way of the last values, and always JSON
     */
    private record Forms(Term plain, Term marked, Term repeatsKey, Term last) {}

    private record Step(Term key, UnaryOperator<Term> take) {}

    /** The way from a whole document to a part of it. */
    static final class Part {
        private final Term document;
        private final List<Step> steps;

        private Part(Term document, List<Step> steps) {
            this.document = document;
            this.steps = steps;
        }
    }

    /** Starts a string that stands for a number. Unicode reserves this code point for a program's own use. */
    private static final String MARK = "\uFDD0";

    /** All up to the next number outside strings, and that number. */
    private static final String NEXT_NUMBER = "((?:\"(?:[^\"\\\\]|\\\\.)*\"|[^-0-9\"])*)([-0-9][-+.\\w]*)";

    private static final String REFUSE_MARK =
            "pg_error('JSON with the character U+FDD0 is not supported; use json_extract')";

    private final Terms terms;
    private final Conversions conversions;

    JsonNumbers(Terms terms) {
        this.terms = terms;
        conversions = new Conversions(terms);
    }

    Term toJson(Term value) {
        return switch (terms.require(value)) {
            case JSON -> value;
            case NUMERIC -> terms.fill("CAST(CAST($1 AS TEXT) AS JSON)", conversions.toText(value));
            case FLOAT4, FLOAT8 ->
                terms.fill("CAST(regexp_replace($1, 'NaN|-?Infinity', '\"\\0\"') AS JSON)", conversions.toText(value));
            case TIMESTAMP, TIMESTAMPTZ ->
                terms.fill(
                        "to_json(replace(regexp_replace($1, ' ', 'T'), '+00', '+00:00'))", conversions.toText(value));
            case DATE, INTERVAL, BYTEA -> terms.fill("to_json($1)", conversions.toText(value));
            default -> {
                if (value.sqlType()
                        .matches("(?s).*\\b(TIMESTAMP|TIMESTAMPTZ|INTERVAL|BLOB|REAL|FLOAT|DECIMAL|JSON)\\b.*")) {
                    throw SqlErrors.notAsInPostgres(
                            "JSON of a row or an array with numerics, reals, times, bytes or JSON",
                            "use json_build_object, or cast them to float8 or text");
                }
                if (value.sqlType().contains("TUPLE(")) {
                    terms.refuse("JSON of a row without names", "use json_build_object");
                }
                yield terms.fill("to_json($1)", value);
            }
        };
    }

    /** The operands are keys and values in turn. */
    Term object(List<Term> operands) {
        List<Term> pieces = new ArrayList<>(List.of(terms.string("{")));
        for (int key = 0; key < operands.size(); key += 2) {
            pieces.add(terms.fill(
                    "$1 || CASE WHEN CAST($2 AS TEXT) IS NULL THEN pg_error('A key in JSON cannot be null')"
                            + " ELSE CAST(to_json(CAST($2 AS TEXT)) AS TEXT) END"
                            + " || ' : ' || coalesce(CAST($3 AS TEXT), 'null')",
                    terms.string(key == 0 ? "" : ", "),
                    keyOf(operands.get(key)),
                    toJson(operands.get(key + 1))));
        }
        pieces.add(terms.string("}"));
        return terms.cast(
                terms.over(
                        Expr.Call.of("concat", pieces.stream().map(Term::expr).toArray(Expr[]::new)), pieces),
                "JSON");
    }

    private Term keyOf(Term key) {
        return key.kind() == TypeKind.TIMESTAMP || key.kind() == TypeKind.TIMESTAMPTZ
                ? terms.fill("$1 ->> '$'", toJson(key))
                : conversions.toText(key);
    }

    /** {@code step} takes the member or the element {@code key} of a document, as JSON or as text. */
    Term extract(Term document, Term key, UnaryOperator<Term> step) {
        if (document.kind() != TypeKind.JSON) {
            return step.apply(document);
        }
        Part outer = Objects.requireNonNullElseGet(document.jsonPart(), () -> new Part(document, List.of()));
        List<Step> steps = Stream.concat(outer.steps.stream(), Stream.of(new Step(key, step)))
                .toList();
        Term value =
                new NamedOnce(terms).apply(List.of(outer.document), whole -> valueOf(formsOf(whole.getFirst(), steps)));
        return value.kind() == TypeKind.JSON ? value.asJsonPart(new Part(outer.document, steps)) : value;
    }

    private Forms formsOf(Term document, List<Step> steps) {
        Term key = steps.getLast().key();
        UnaryOperator<Term> step = steps.getLast().take();
        if (steps.size() == 1) {
            return new Forms(
                    step.apply(document),
                    step.apply(marked(document)),
                    repeatsKey(document, key),
                    lastOf(marked(withoutMarks(document)), key));
        }
        Forms outer = formsOf(document, steps.subList(0, steps.size() - 1));
        return new Forms(
                step.apply(outer.plain()),
                step.apply(outer.marked()),
                terms.fill("$1 OR $2", outer.repeatsKey(), repeatsKey(outer.plain(), key)),
                lastOf(outer.last(), key));
    }

    private Term valueOf(Forms part) {
        // Marking is slow, so it is left to the parts that show a fraction, an exponent or a 0 that may have had a
        // sign.
        Term text = terms.fill(
                "CASE WHEN $5 THEN regexp_replace(CAST($6 AS TEXT), $4, '\\1', 'g')"
                        + " WHEN NOT regexp_matches($1, '\\d[.e]|\\b0\\b') THEN $1"
                        + " WHEN contains($1, $3) THEN " + REFUSE_MARK
                        + " WHEN $1 IS NOT NULL THEN regexp_replace($2, $4, '\\1', 'g') END",
                terms.cast(part.plain(), "TEXT"),
                terms.cast(part.marked(), "TEXT"),
                terms.string(MARK),
                terms.string("\"?" + MARK + "([-+.\\w]*)\"?"),
                part.repeatsKey(),
                part.plain().kind() == TypeKind.JSON ? part.last() : terms.fill("$1 ->> '$'", part.last()));
        return part.plain().kind() == TypeKind.JSON ? terms.cast(text, "JSON") : text;
    }

    private Term lastOf(Term document, Term key) {
        String member = "json_extract($1, '$.*')[-list_position(list_reverse(json_keys($1)), CAST($2 AS TEXT))]";
        String element = "json_extract($1, $2)";
        return new NamedOnce(terms)
                .fill(
                        key.kind().isWhole()
                                ? element
                                : key.string() != null || key.kind() == TypeKind.TEXT
                                        ? member
                                        : "coalesce(%s, %s)".formatted(member, element),
                        List.of(document, key));
    }

    private Term withoutMarks(Term document) {
        return terms.fill(
                "CASE WHEN contains($1, $2) THEN " + REFUSE_MARK + " ELSE $1 END",
                terms.cast(document, "TEXT"),
                terms.string(MARK));
    }

    private Term repeatsKey(Term object, Term key) {
        return new NamedOnce(terms)
                .fill(
                        "list_position($1, $2) + list_position(list_reverse($1), $2) <= len($1)",
                        List.of(terms.fill("json_keys($1)", object), terms.cast(key, "TEXT")));
    }

    /** The added last number lets each match start where the one before ended, and so never inside a string. */
    private Term marked(Term document) {
        return terms.fill(
                "json_extract(regexp_replace('[' || CAST($1 AS TEXT) || ',0]', $2, $3, 'g'), 0)",
                document,
                terms.string(NEXT_NUMBER),
                terms.string("\\1\"" + MARK + "\\2\""));
    }
}
