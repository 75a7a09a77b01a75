package io.tidewater.sql.plan;

import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Relation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a FROM clause or of a subquery, and which table's column each shows unchanged. Unlike a {@link Scope}, it sees
 * through subqueries. A name that is in any doubt is not found.
 *
 * @param relations their aliases, folded
 * @param isComplete false if there may be other columns
 */
record RelationFields(List<Field> all, Set<String> relations, boolean isComplete) {
    static final RelationFields NONE = new RelationFields(List.of(), Set.of(), true);
    static final RelationFields UNKNOWN = new RelationFields(List.of(), Set.of(), false);

    private static final int MAX_FIELDS = 10_000;

    /**
     * Both names are folded. The relation is empty for a column that USING has merged, and the name for one that DuckDB names.
     *
     * @param origin if given, the value is that of some row of that table, or null
     * @param isFilterable whether leaving out that table's rows of some values changes only the rows that have those values, or null, here
     * @param isHidden whether it can be named only with its relation
     */
    record Field(String relation, String name, @Nullable ColumnOrigin origin, boolean isFilterable, boolean isHidden) {
        static Field computed(String name) {
            return new Field("", Identifiers.fold(name), null, false, false);
        }

        boolean showsSameAs(Field other) {
            // Two readers of one CTE have the same origins, but neither is filterable.
            return equals(other) || (origin != null && origin.equals(other.origin) && isFilterable);
        }

        Field as(String otherRelation, String otherName) {
            return new Field(Identifiers.fold(otherRelation), Identifiers.fold(otherName), origin, isFilterable, false);
        }
    }

    /** A subquery's columns. DuckDB renames all but the first of one name, and a new name could take a later column's. */
    static RelationFields ofItems(List<Field> items) {
        Set<String> seen = new HashSet<>();
        List<Field> named = items.stream()
                .map(field -> seen.add(field.name) ? field : field.as("", ""))
                .toList();
        boolean isSure = named.size() <= MAX_FIELDS
                && Scope.keepTheirNames(named.stream().map(Field::name).toList())
                && (named.stream().noneMatch(field -> field.name.isEmpty())
                        || seen.stream().noneMatch(name -> name.matches(".*_\\d+")));
        return isSure ? new RelationFields(named, Set.of(), true) : UNKNOWN;
    }

    RelationFields as(Relation.Alias alias) {
        boolean keepsNames = alias.columns().isEmpty();
        return new RelationFields(
                keepsNames
                        ? all.stream()
                                .map(field -> field.as(alias.name(), field.name))
                                .toList()
                        : List.of(),
                Set.of(Identifiers.fold(alias.name())),
                isComplete && keepsNames);
    }

    RelationFields filterableOnly(Predicate<ColumnOrigin> stays) {
        return new RelationFields(
                all.stream()
                        .map(field -> field.origin == null || stays.test(field.origin)
                                ? field
                                : new Field(field.relation, field.name, field.origin, false, field.isHidden))
                        .toList(),
                relations,
                isComplete);
    }

    /** These and the right side's, as they are named above the join. */
    RelationFields joined(RelationFields right, Relation.Join join) {
        if (join.type() == Relation.Join.Type.SEMI || join.type() == Relation.Join.Type.ANTI) {
            return this;
        }
        Set<String> aliases = new HashSet<>(relations);
        aliases.addAll(right.relations);
        if (join.match() == Relation.Join.Match.NATURAL) {
            return new RelationFields(List.of(), aliases, false);
        }
        List<String> using = join.using().stream().map(Identifiers::fold).toList();
        Set<String> merged = new HashSet<>();
        List<Field> both = new ArrayList<>();
        for (Field field : Stream.concat(all.stream(), right.all.stream()).toList()) {
            boolean merges = using.contains(field.name) && !field.isHidden;
            if (merges && merged.add(field.name)) {
                both.add(merged(field.name, right, join.type()));
            }
            both.add(merges ? new Field(field.relation, field.name, field.origin, field.isFilterable, true) : field);
        }
        return new RelationFields(both, aliases, isComplete && right.isComplete);
    }

    private Field merged(String name, RelationFields right, Relation.Join.Type type) {
        Field own = find(Expr.Name.of(name)).orElse(Field.computed(name));
        Field other = right.find(Expr.Name.of(name)).orElse(Field.computed(name));
        return own.origin != null
                        && other.origin != null
                        && own.origin.comparesExactlyWith(other.origin)
                        && type != Relation.Join.Type.FULL
                ? (type == Relation.Join.Type.RIGHT ? other : own).as("", name)
                : Field.computed(name);
    }

    /** In a join's ON, where a bare name may mean a column that USING has merged within the other side. */
    Optional<Field> findBeside(RelationFields other, Expr expr) {
        return expr instanceof Expr.Name(List<String> path) && path.size() == 1 && other.mayKnow(path.getFirst())
                ? Optional.empty()
                : find(expr);
    }

    /** A column that USING has merged comes before any other of its name, and it could be among the unknown ones. */
    Optional<Field> find(Expr expr) {
        if (!(expr instanceof Expr.Name(List<String> path)) || path.size() > 2 || (path.size() == 1 && !isComplete)) {
            return Optional.empty();
        }
        String name = Identifiers.fold(path.getLast());
        String relation = Identifiers.fold(path.getFirst());
        List<Field> found = all.stream()
                .filter(field -> field.name.equals(name)
                        && (path.size() == 1 ? !field.isHidden : field.relation.equals(relation)))
                .toList();
        return found.size() == 1 ? Optional.of(found.getFirst()) : Optional.empty();
    }

    /** Whether a name that starts with this word could mean anything here. */
    boolean mayKnow(String word) {
        String folded = Identifiers.fold(word);
        return !isComplete
                || relations.contains(folded)
                || all.stream().anyMatch(field -> field.name.isEmpty() || field.name.equals(folded));
    }

    /** Empty if that is in doubt. */
    Optional<List<Field>> shownBy(Expr.Star star) {
        String relation = Identifiers.fold(star.relation());
        List<Field> excluded =
                star.exclude().stream().flatMap(name -> find(name).stream()).toList();
        boolean isPlain = isComplete
                && !star.columns()
                && star.replace().isEmpty()
                && star.rename().isEmpty()
                && excluded.size() == star.exclude().size()
                && excluded.stream().noneMatch(field -> field.isHidden || field.relation.isEmpty())
                && (relation.isEmpty() || relations.contains(relation));
        return Optional.of(all.stream()
                        .filter(field -> relation.isEmpty() ? !field.isHidden : field.relation.equals(relation))
                        .filter(field -> !excluded.contains(field))
                        .toList())
                .filter(_ -> isPlain);
    }
}
