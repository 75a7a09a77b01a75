package io.tidewater.sql.plan;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.core.schema.StoredTypes;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Relation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Says which table a column of one FROM clause surely belongs to. It is no binder: DuckDB has already bound the whole
 * statement, and a name that is in any doubt here stays unresolved, which keeps its expression on the coordinator.
 */
final class Scope {
    private final Map<String, Source> sources;
    private final List<Relation.Table> members = new ArrayList<>();
    private final List<Relation.Join> joins = new ArrayList<>();
    private final List<Relation> relations;
    /** Of all visible relations, folded. */
    private final List<String> aliases = new ArrayList<>();

    private boolean hasStrangers;

    /** The scope of a FROM clause, or of the two sides of one join. */
    Scope(List<Relation> relations, Map<String, Source> sources) {
        this.sources = sources;
        this.relations = relations;
        relations.forEach(this::add);
        // Tables are told apart by their aliases from here on.
        hasStrangers |= members.removeIf(member ->
                Collections.frequency(aliases, Identifiers.fold(member.alias().name())) > 1);
    }

    /** The relations whose columns can be named from above, which the right side of a SEMI or ANTI join is not. */
    static List<Relation> visible(Relation relation) {
        if (!(relation instanceof Relation.Join join)) {
            return List.of(relation);
        }
        List<Relation> leaves = new ArrayList<>(visible(join.left()));
        if (!onlyFilters(join)) {
            leaves.addAll(visible(join.right()));
        }
        return leaves;
    }

    private static boolean onlyFilters(Relation.Join join) {
        return join.type() == Relation.Join.Type.SEMI || join.type() == Relation.Join.Type.ANTI;
    }

    private void add(Relation relation) {
        relation.nodes(Relation.Join.class).forEach(joins::add);
        hasStrangers |= joins.stream().anyMatch(Scope::onlyFilters);
        for (Relation leaf : visible(relation)) {
            aliases.add(Identifiers.fold(leaf.aliasName()));
            if (leaf instanceof Relation.Table table
                    && sources.containsKey(table.name())
                    && table.alias().columns().isEmpty()
                    && table.alias().sample().isEmpty()) {
                members.add(table);
            } else {
                hasStrangers = true;
            }
        }
    }

    List<Relation.Table> members() {
        return members;
    }

    /** Whether FROM holds nothing but tables and views whose columns go by their own names. */
    boolean isComplete() {
        return !hasStrangers;
    }

    /** The column as {@code alias.column}, spelled as they are declared, if the name can mean no other. */
    Optional<Expr.Name> resolve(Expr.Name name) {
        List<Expr.Name> candidates = candidates(name, members);
        if (candidates.isEmpty()) {
            return Optional.empty();
        }
        String column = name.path().getLast();
        boolean isMerged = name.path().size() == 1 && joins.stream().anyMatch(join -> merges(join, column));
        boolean isSure = isMerged
                ? leftmostWins() && relations.size() == 1 && mergesAll(relations.getFirst(), name)
                : candidates.size() == 1;
        return isSure ? Optional.of(candidates.getFirst()) : Optional.empty();
    }

    /** The type of a column that {@link #resolve} gave, if it is one that tables store. */
    Optional<ColumnType> typeOf(Expr.Name resolved) {
        return members.stream()
                .filter(table -> table.alias().name().equals(resolved.path().getFirst()))
                .flatMap(table -> source(table).columns().stream())
                .filter(column -> column.name().equals(resolved.path().getLast()))
                .findFirst()
                .flatMap(column -> StoredTypes.named(column.sqlType()));
    }

    /** Whether any table has the column, be that in doubt or not. */
    boolean hasColumn(Expr.Name name) {
        return !candidates(name, members).isEmpty();
    }

    /** Whether the name can stand for a relation's whole row. */
    boolean hasRelation(Expr.Name name) {
        return name.path().size() == 1
                && aliases.contains(Identifiers.fold(name.path().getFirst()));
    }

    private List<Expr.Name> candidates(Expr.Name name, List<Relation.Table> tables) {
        List<String> path = name.path();
        List<Expr.Name> found = new ArrayList<>();
        for (Relation.Table table : tables) {
            String alias = table.alias().name();
            if (path.size() == 1 || (path.size() == 2 && Identifiers.same(alias, path.getFirst()))) {
                for (ResultColumn column : source(table).columns()) {
                    if (Identifiers.same(column.name(), path.getLast())) {
                        found.add(Expr.Name.of(alias, column.name()));
                    }
                }
            }
        }
        return found;
    }

    /** Whether each join that has the column on both of its sides makes one of the two. */
    private boolean mergesAll(Relation from, Expr.Name name) {
        return from.nodes(Relation.Join.class)
                .allMatch(join -> merges(join, name.path().getLast())
                        || Stream.of(join.left(), join.right())
                                .map(side -> side.nodes(Relation.Table.class).toList())
                                .anyMatch(tables -> candidates(name, tables).isEmpty()));
    }

    /** The expression with every column resolved, if they all can be. */
    Optional<Expr> resolveAll(Expr expr) {
        return substitute(expr, name -> resolve(name).map(Expr.class::cast));
    }

    /** Replaces every name, or gives nothing. A lambda declares names of its own, so it always gives nothing. */
    static Optional<Expr> substitute(Expr expr, Function<Expr.Name, Optional<Expr>> meaning) {
        if (expr.contains(Scope::mayBeLambda)
                || expr.nodes(Expr.Name.class)
                        .anyMatch(name -> meaning.apply(name).isEmpty())) {
            return Optional.empty();
        }
        return Optional.of(expr.rewrite(
                node -> node instanceof Expr.Name name ? meaning.apply(name).orElseThrow() : node));
    }

    /**
     * Whether a subquery's columns surely go by these names, of which some may be empty. DuckDB gives a repeated name a suffix,
     * and names an expression after its text. Either can take the place of a later column's own name.
     */
    static boolean keepTheirNames(List<String> names) {
        List<String> given = names.stream()
                .filter(name -> !name.isEmpty())
                .map(Identifiers::fold)
                .toList();
        return Set.copyOf(given).size() == given.size()
                && (given.size() == names.size()
                        || given.stream().allMatch(name -> name.matches("(?!null$)[a-z_]\\w*")));
    }

    Source source(Relation.Table member) {
        return Optional.ofNullable(sources.get(member.name())).orElseThrow();
    }

    private static boolean mayBeLambda(Expr expr) {
        return Exprs.isOperation(expr, Operator.LAMBDA)
                || (Exprs.isOperation(expr, Operator.ARROW) && !(expr.children().getLast() instanceof Expr.Literal));
    }

    private static boolean merges(Relation.Join join, String column) {
        return join.match() == Relation.Join.Match.NATURAL
                || join.using().stream().anyMatch(merged -> Identifiers.same(merged, column));
    }

    /** A USING column is the left side's, unless an outer join keeps rows of the right. */
    private boolean leftmostWins() {
        return isComplete()
                && joins.stream()
                        .allMatch(join -> join.match() != Relation.Join.Match.ASOF
                                && (join.type() == Relation.Join.Type.INNER || join.type() == Relation.Join.Type.LEFT));
    }
}
