package io.tidewater.sql.plan;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Relation;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which of a relation's columns are subtotals, which {@link IncrementalCheck} must know. In doubt, a column is one.
 *
 * @param isOrdered whether each field is one column, in its place
 * @param isIncremental whether its rows come from a table of which only new rows are read
 */
record Lineage(List<Field> fields, boolean isOrdered, boolean isIncremental) {
    static final Lineage NONE = new Lineage(List.of(), true, false);

    /**
     * Both names are folded, and empty if they are not known.
     *
     * @param isSubtotal whether it is computed from several of an increment's rows
     */
    record Field(String relation, String name, boolean isSubtotal) {}

    static Lineage of(List<ResultColumn> columns, boolean isIncremental) {
        return new Lineage(
                columns.stream()
                        .map(column -> new Field("", Identifiers.fold(column.name()), false))
                        .toList(),
                true,
                isIncremental);
    }

    static Lineage unknown(boolean hasSubtotals, boolean isIncremental) {
        return new Lineage(List.of(new Field("", "", hasSubtotals)), false, isIncremental);
    }

    /** The same rows as so many columns, which an alias can name. */
    Lineage withColumns(int count) {
        return new Lineage(Collections.nCopies(count, new Field("", "", hasSubtotals())), true, isIncremental);
    }

    boolean hasSubtotals() {
        return fields.stream().anyMatch(Field::isSubtotal);
    }

    boolean isAllSubtotals() {
        return fields.stream().allMatch(Field::isSubtotal);
    }

    boolean has(Expr.Name name) {
        return !named(name).isEmpty();
    }

    boolean mayHave(Expr.Name name) {
        return meantBy(name).findAny().isPresent();
    }

    boolean mayBeSubtotal(Expr.Name name) {
        return meantBy(name).anyMatch(Field::isSubtotal);
    }

    /** A name that no field has can mean one whose name is unknown, or a relation's whole row. */
    private Stream<Field> meantBy(Expr.Name name) {
        String last = folded(name).getLast();
        return has(name)
                ? named(name).stream()
                : fields.stream().filter(field -> field.name.isEmpty() || last.equals(field.relation));
    }

    private List<Field> named(Expr.Name name) {
        List<String> path = folded(name);
        return fields.stream()
                .filter(field -> path.getFirst().equals(field.name)
                        || (path.contains(field.relation) && path.contains(field.name)))
                .toList();
    }

    /** What {@code *} or {@code t.*} gives. Before the star may also stand a struct. */
    Lineage shownBy(Expr.Star star) {
        List<Field> shown = fields.stream()
                .filter(field -> star.relation().isEmpty() || Identifiers.same(star.relation(), field.relation))
                .toList();
        return shown.isEmpty() ? unknown(hasSubtotals(), isIncremental) : new Lineage(shown, isOrdered, isIncremental);
    }

    /** DuckDB gives a repeated name a suffix. */
    Lineage as(Relation.Alias alias) {
        Set<String> taken = new HashSet<>();
        Lineage renamed = renamed(alias.columns());
        List<Field> own = renamed.fields.stream()
                .map(field -> new Field(
                        Identifiers.fold(alias.name()),
                        taken.add(field.name) || !field.isSubtotal ? field.name : "",
                        field.isSubtotal))
                .toList();
        return new Lineage(own, renamed.isOrdered, isIncremental);
    }

    /** With new names for the first columns. */
    Lineage renamed(List<String> names) {
        if (names.isEmpty()) {
            return this;
        }
        if (!isOrdered) {
            return unknown(hasSubtotals(), isIncremental);
        }
        List<Field> renamed = IntStream.range(0, fields.size())
                .mapToObj(index -> index < names.size()
                        ? new Field("", Identifiers.fold(names.get(index)), fields.get(index).isSubtotal)
                        : fields.get(index))
                .toList();
        return new Lineage(renamed, true, isIncremental);
    }

    /** The columns of both, of which a join may merge or hide some. */
    Lineage beside(Lineage right) {
        return new Lineage(
                Stream.concat(fields.stream(), right.fields.stream()).toList(),
                false,
                isIncremental || right.isIncremental);
    }

    /** The rows of both, with one column for each name. */
    Lineage aboveByName(Lineage below) {
        Lineage both = beside(below);
        List<Field> united = both.fields.stream()
                .map(Field::name)
                .distinct()
                .map(name -> new Field(
                        "", name, both.fields.stream().anyMatch(field -> field.isSubtotal && field.name.equals(name))))
                .toList();
        return new Lineage(united, false, both.isIncremental);
    }

    /** The rows of both, under this one's names. */
    Lineage above(Lineage below) {
        boolean isAligned = isOrdered && below.isOrdered && fields.size() == below.fields.size();
        List<Field> united = IntStream.range(0, fields.size())
                .mapToObj(index -> new Field(
                        "",
                        fields.get(index).name,
                        fields.get(index).isSubtotal
                                || (isAligned ? below.fields.get(index).isSubtotal : below.hasSubtotals())))
                .toList();
        return new Lineage(united, isOrdered, isIncremental || below.isIncremental);
    }

    private static List<String> folded(Expr.Name name) {
        return name.path().stream().map(Identifiers::fold).toList();
    }
}
