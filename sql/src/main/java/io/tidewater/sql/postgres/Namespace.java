package io.tidewater.sql.postgres;

import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The columns that a block's expressions can name: those of its FROM, then its own aliases, then those of enclosing blocks. */
final class Namespace {
    /** What a column tells of whether an outer join has found a row of its table. */
    enum Presence {
        /** The table is on no outer side. */
        ALWAYS,
        /** The column is null exactly if no row was found. */
        UNLESS_NULL,
        UNKNOWN
    }

    /**
     * @param relation the alias of its table, or empty
     * @param name by which DuckDB knows it
     * @param label by which PostgreSQL knows it
     * @param isHidden whether a bare star leaves it out
     */
    record Column(String relation, String name, String label, Term value, boolean isHidden, Presence presence) {
        Column(String relation, String name, String label, Term value, boolean isHidden) {
            this(relation, name, label, value, isHidden, Presence.ALWAYS);
        }

        Column(String name, Term value) {
            this("", name, name, value, false);
        }

        static Column of(String name, String sqlType) {
            return new Column(name, Term.of(Expr.Name.of(name), sqlType));
        }

        Column hidden() {
            return new Column(relation, name, label, value, true, presence);
        }

        boolean isRenamed() {
            return !name.equals(label);
        }

        Item asItem() {
            return new Item(
                    relation.isEmpty() ? Expr.Name.of(name) : Expr.Name.of(relation, name), isRenamed() ? label : "");
        }

        boolean isNamed(String other) {
            return Identifiers.same(name, other);
        }

        boolean isOf(String alias) {
            return Identifiers.same(relation, alias);
        }
    }

    /** Columns that are listed when they are first needed, which for some relations takes a binding. */
    static final class Columns {
        static final Columns NONE = of(List.of());

        private final Supplier<List<Column>> find;
        private @Nullable List<Column> found;

        Columns(Supplier<List<Column>> find) {
            this.find = find;
        }

        static Columns of(List<Column> columns) {
            Columns known = new Columns(() -> columns);
            known.found = columns;
            return known;
        }

        List<Column> list() {
            if (found == null) {
                found = find.get();
            }
            return found;
        }
    }

    private final Columns from;
    private final List<Column> aliases = new ArrayList<>();
    private final Set<String> labels = new HashSet<>();
    private final @Nullable Namespace outer;

    Namespace(Columns from, @Nullable Namespace outer) {
        this.from = from;
        this.outer = outer;
    }

    List<Column> from() {
        return from.list();
    }

    /** Is told of all of the block's labels before any of its names is looked up. */
    void addLabel(String label) {
        labels.add(Identifiers.fold(label));
    }

    /** The column of an enclosing block that the name means in PostgreSQL, if DuckDB would come to a label first. */
    Optional<Column> behindLabel(String name) {
        boolean isHidden = false;
        for (Namespace level = this; level != null; level = level.outer) {
            Optional<Column> column = level.inFrom(List.of(name));
            if (column.isPresent()) {
                return isHidden ? column : Optional.empty();
            }
            isHidden |= level.labels.contains(Identifiers.fold(name));
        }
        return Optional.empty();
    }

    void addAlias(String name, Term value) {
        aliases.add(new Column(name, value));
    }

    /** Finds what the name means now, whenever it is asked. So an item never sees its own alias. */
    Supplier<Optional<Term>> lookUp(List<String> path) {
        int aliasCount = aliases.size();
        Supplier<Optional<Term>> outside = outer == null ? Optional::empty : outer.lookUp(path);
        return () -> inFrom(path)
                .or(() -> aliases.subList(0, aliasCount).reversed().stream()
                        .filter(alias -> path.size() == 1 && alias.isNamed(path.getFirst()))
                        .findFirst())
                .map(Column::value)
                .or(outside);
    }

    Optional<Column> inFrom(List<String> path) {
        return from().stream()
                .filter(column -> column.isNamed(path.getLast()))
                .filter(column -> path.size() == 1 || (path.size() == 2 && column.isOf(path.getFirst())))
                .findFirst();
    }

    /** Those of the nearest relation with this alias. */
    List<Column> columnsOfNearest(String alias) {
        List<Column> own = from().stream().filter(column -> column.isOf(alias)).toList();
        return own.isEmpty() && outer != null ? outer.columnsOfNearest(alias) : own;
    }

    /** Those of every relation with this alias, here or in an enclosing block. */
    List<Column> columnsOf(String alias) {
        List<Column> columns = new ArrayList<>();
        for (Namespace level = this; level != null; level = level.outer) {
            level.from().stream().filter(column -> column.isOf(alias)).forEach(columns::add);
        }
        return columns;
    }

    /** Refuses a name if DuckDB, which ignores case, would take another column than the one that it spells. */
    void requireOneMeaning(List<String> path) {
        if (path.size() == 1
                && from().stream().anyMatch(column -> column.isRenamed() && column.isOf(path.getFirst()))
                && lookUp(path).get().isEmpty()) {
            throw SqlErrors.notAsInPostgres("A row with two columns of one name", "rename one");
        }
        boolean isQualified = path.size() == 2;
        boolean isShadowed = false;
        for (Namespace level = this; level != null && path.size() <= 2; level = level.outer) {
            for (Column column : level.from()) {
                if (Identifiers.same(column.label(), path.getLast())
                        && (!isQualified || column.isOf(path.getFirst()))) {
                    if (!column.label().equals(path.getLast())
                            || (isQualified && !column.relation().equals(path.getFirst()))) {
                        isShadowed = true;
                    } else if (isShadowed) {
                        throw ColumnLabels.differOnlyInCase(String.join(".", path));
                    } else {
                        return;
                    }
                }
            }
        }
    }
}
