package io.tidewater.sql.postgres;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Keeps a statement in proportion to what was written. A rule that repeats its operands would multiply it at each level. */
record NamedOnce(Terms terms) {
    /** Up to this size, DuckDB computes copies sooner than a lambda. */
    private static final int MAX_COPIED_NODES = 24;

    Term fill(String template, List<Term> operands) {
        return apply(operands, given -> terms.fill(template, given));
    }

    /** The rule's term, in which no long operand stands twice. All operands are computed first, as a function's are. */
    Term apply(List<Term> operands, Function<List<Term>, Term> rule) {
        List<Term> passed = operands.stream()
                .filter(operand -> !operand.traits().isConstant())
                .toList();
        if (terms.copiesOperands()
                || passed.stream().noneMatch(NamedOnce::isLong)
                || !passed.stream().allMatch(NamedOnce::canBePassed)) {
            return rule.apply(operands);
        }
        List<Item> fields = new ArrayList<>();
        List<Term> standIns = new ArrayList<>();
        List<Expr> longOnes = new ArrayList<>();
        for (Term operand : operands) {
            if (operand.traits().isConstant()) {
                standIns.add(operand);
                continue;
            }
            String field = "value " + fields.size();
            fields.add(new Item(operand.expr(), field));
            Expr standIn = passed.size() == 1
                    ? Expr.Let.VALUE
                    : Expr.Call.of("struct_extract", Expr.Let.VALUE, Expr.Literal.of(field));
            standIns.add(operand.referredToAs(standIn, true));
            if (isLong(operand)) {
                longOnes.add(standIn);
            }
        }
        Term body = rule.apply(standIns);
        if (!Expr.Let.takes(body.expr())
                || body.expr().nodes().filter(longOnes::contains).count() <= longOnes.size()) {
            return rule.apply(operands);
        }
        Expr value = passed.size() == 1
                ? passed.getFirst().expr()
                : Expr.Call.of("struct_pack").withArguments(fields);
        return terms.over(new Expr.Let(value, body.expr()), passed).withKind(body::kind);
    }

    private static boolean isLong(Term operand) {
        return operand.traits().nodes() > MAX_COPIED_NODES;
    }

    /** A parameter takes its type from its place, and a star stands for several values. */
    private static boolean canBePassed(Term operand) {
        return operand.kind().compareTo(TypeKind.UNKNOWN) < 0
                && !operand.sqlType().equals(Term.NO_TYPE)
                && !SelectTranslator.hasStar(operand.expr());
    }
}
