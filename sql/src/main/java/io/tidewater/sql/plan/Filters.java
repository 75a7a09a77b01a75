package io.tidewater.sql.plan;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Moves the conditions of one block that concern a single table out of WHERE and ON, to that table. */
final class Filters {

    private final Map<String, Source> sources;
    private final Map<String, List<Expr>> moved = new HashMap<>();
    private final Select remainder;

    /** @param inferred by table, further conditions that it is given */
    Filters(Select select, Map<String, Source> sources, Map<String, List<Expr>> inferred) {
        this.sources = sources;
        Relation from =
                select.from().rewrite(relation -> relation instanceof Relation.Join join ? moveOn(join) : relation);
        // USING SAMPLE is taken before WHERE is applied.
        List<Relation> targets = select.sample().isEmpty() ? independent(from) : List.of();
        remainder = select.withFrom(from).withWhere(move(select.where(), new Scope(List.of(from), sources), targets));
        from.nodes(Relation.Table.class)
                .forEach(table -> inferred.getOrDefault(table.name(), List.of())
                        .forEach(condition -> add(
                                table,
                                Optional.of(condition).filter(_ -> !of(table).contains(condition)))));
    }

    /** The block without the conditions that were moved. */
    Select remainder() {
        return remainder;
    }

    /** The table's conditions, with their columns resolved. */
    List<Expr> of(Relation.Table table) {
        return moved.getOrDefault(table.name(), List.of());
    }

    /**
     * The relations of which each row gives its own rows of the join, whatever other rows that relation has. Such a
     * relation can be filtered first, or be joined in parts.
     */
    static List<Relation> independent(Relation relation) {
        if (!(relation instanceof Relation.Join join)) {
            return List.of(relation);
        }
        boolean byRows = join.match() != Relation.Join.Match.POSITIONAL;
        Relation.Join.Type type = join.type();
        boolean left = byRows && type != Relation.Join.Type.RIGHT && type != Relation.Join.Type.FULL;
        boolean right = byRows
                && join.match() != Relation.Join.Match.ASOF
                && (type == Relation.Join.Type.INNER || type == Relation.Join.Type.RIGHT);
        return Stream.concat(
                        left ? independent(join.left()).stream() : Stream.empty(),
                        right ? independent(join.right()).stream() : Stream.empty())
                .toList();
    }

    private Relation moveOn(Relation.Join join) {
        if (join.on() == null || join.match() != Relation.Join.Match.REGULAR) {
            return join;
        }
        List<Relation> targets = switch (join.type()) {
            case INNER -> independent(join);
            case LEFT, SEMI, ANTI -> independent(join.right());
            case RIGHT -> independent(join.left());
            case FULL -> List.of();
        };
        Expr rest = move(join.on(), new Scope(List.of(join.left(), join.right()), sources), targets);
        return join.withOn(rest == null ? Expr.Literal.of(true) : rest);
    }

    private @Nullable Expr move(@Nullable Expr condition, Scope scope, List<Relation> targets) {
        List<Relation.Table> tables =
                scope.members().stream().filter(targets::contains).toList();
        List<Expr> kept = new ArrayList<>();
        for (Expr conjunct : Exprs.conjuncts(condition)) {
            if (tables.stream().noneMatch(table -> add(table, own(conjunct, table, scope)))) {
                kept.add(conjunct);
                tables.forEach(table -> add(table, implied(conjunct, table, scope)));
            }
        }
        return Exprs.allOf(kept);
    }

    private boolean add(Relation.Table table, Optional<Expr> condition) {
        condition.ifPresent(expr ->
                moved.computeIfAbsent(table.name(), _ -> new ArrayList<>()).add(expr));
        return condition.isPresent();
    }

    private static Optional<Expr> own(Expr condition, Relation.Table table, Scope scope) {
        return Optional.of(condition)
                .filter(Functions::isPerRow)
                .flatMap(scope::resolveAll)
                .filter(resolved -> resolved.nodes(Expr.Name.class)
                        .allMatch(name ->
                                name.path().getFirst().equals(table.alias().name())));
    }

    /** From {@code (a.x AND b.y) OR (a.z AND b.w)} follows {@code a.x OR a.z}. */
    private static Optional<Expr> implied(Expr condition, Relation.Table table, Scope scope) {
        if (!Exprs.isOperation(condition, Operator.OR)) {
            return Optional.empty();
        }
        List<Expr> alternatives = new ArrayList<>();
        for (Expr alternative : condition.children()) {
            Expr part = Exprs.allOf(Exprs.conjuncts(alternative).stream()
                    .flatMap(conjunct -> own(conjunct, table, scope).stream())
                    // Taken out of its guard, a cast or a division could fail on a row that the query never tries.
                    .filter(conjunct -> Comparisons.cannotFail(conjunct, scope))
                    .toList());
            if (part == null) {
                return Optional.empty();
            }
            alternatives.add(part);
        }
        return Optional.of(new Expr.Operation(Operator.OR, alternatives));
    }
}
