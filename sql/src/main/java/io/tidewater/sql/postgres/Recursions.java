package io.tidewater.sql.postgres;

import io.tidewater.sql.postgres.Namespace.Column;
import io.tidewater.sql.postgres.Namespace.Columns;
import io.tidewater.sql.postgres.SelectTranslator.Block;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** DuckDB casts each step of WITH RECURSIVE to the types of its start. So those are widened until they hold every step exactly. */
final class Recursions {
    /** A recursion within a step is translated anew with each try of that step. */
    private static final int MAX_TRIES = 1_000;

    private final Terms terms;
    private final Numerics numerics;
    private int tries;

    Recursions(Terms terms) {
        this.terms = terms;
        numerics = new Numerics(terms);
    }

    /** The columns of all rows. A step may give nulls where the start has none. */
    static Columns carried(Block start) {
        return new Columns(() -> start.columns().list().stream()
                .map(column -> new Column(
                        column.name(),
                        column.value().referredToAs(column.value().expr(), true)))
                .toList());
    }

    /** The start and the step. {@code translateStep} is given the columns that the step reads. */
    List<Block> settle(Block written, Function<Columns, Block> translateStep) {
        List<Term> own = columnsOf(written);
        List<Term> held = own;
        while (++tries <= MAX_TRIES) {
            Block start = SetOperationTranslator.withValues(written, held);
            Block step = translateStep.apply(carried(start));
            List<Term> next = columnsOf(step);
            if (next.size() != own.size()) {
                return List.of(start, step);
            }
            List<Term> wider = new ArrayList<>();
            List<Term> fitted = new ArrayList<>();
            for (int index = 0; index < own.size(); index++) {
                wider.add(widened(own.get(index), held.get(index), next.get(index)));
                fitted.add(held.get(index).digits() == null ? next.get(index) : ofAnyScale(next.get(index)));
            }
            if (wider.equals(held)) {
                return List.of(start, SetOperationTranslator.withValues(step, fitted));
            }
            held = wider;
        }
        throw SqlErrors.tooDeep();
    }

    /** The start's value in a type that also holds {@code next}, or the very term {@code held} if that does. */
    private Term widened(Term start, Term held, Term next) {
        TypeKind kind = Terms.common(List.of(held, next));
        if (kind == TypeKind.FLOAT8) {
            return held.sqlType().equals("DOUBLE")
                    ? held
                    : terms.cast(start, "DOUBLE").withType("DOUBLE");
        }
        if (next.kind() == TypeKind.ARRAY
                && next.sqlType().startsWith("DECIMAL")
                && !next.sqlType().equals(held.sqlType())) {
            terms.refuse("A recursion over arrays of numerics", "cast both parts to one type, such as numeric(18,6)[]");
        }
        boolean areWhole = held.sqlType().contains("INT") && next.sqlType().contains("INT");
        boolean lackScale = held.isPadded() || next.isPadded() || held.hasOpenScale() || next.hasOpenScale();
        if (kind != TypeKind.NUMERIC || held.digits() != null || (areWhole && !lackScale)) {
            return held;
        }
        int scale = Math.max(Conversions.scaleOf(held), Conversions.scaleOf(next));
        boolean isFirstTry = held.equals(start);
        if (lackScale || (!isFirstTry && scale > Conversions.scaleOf(held))) {
            return ofAnyScale(start);
        }
        boolean areMixed = MixedScales.differ(List.of(held, next));
        return isFirstTry || areMixed != held.hasMixedScales()
                ? terms.cast(start, Numerics.decimal(scale)).mixedIf(() -> areMixed)
                : held;
    }

    /** It fails where it would have to round. */
    private Term ofAnyScale(Term value) {
        return numerics.of(numerics.digits(value));
    }

    private static List<Term> columnsOf(Block part) {
        return IntStream.range(0, part.columns().list().size())
                .mapToObj(index -> SetOperationTranslator.columnOf(part, index))
                .toList();
    }
}
