package io.tidewater.sql.postgres;

import static io.tidewater.core.schema.Column.PARTITION;
import static io.tidewater.core.schema.Column.POSITION;
import static io.tidewater.core.schema.Column.SIGN;

import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.postgres.Namespace.Column;
import io.tidewater.sql.postgres.Namespace.Presence;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The names that are no column: a table's alias, which stands for its whole row, and words such as {@code user}. */
record BareNames(Terms terms) {
    /** The call that the parser puts around such a word if it has no quotes. */
    static final String UNQUOTED = "unquoted_word";

    private static final Map<String, String> WORDS = Map.of(
            "user", "tidewater",
            "current_user", "tidewater",
            "current_role", "tidewater",
            "session_user", "tidewater",
            "current_catalog", "tidewater",
            "current_schema", "public");

    /** {@code plain} is what DuckDB takes the name for. Where an outer join has found no row, that is a row of nulls, and no null. */
    Term translate(Expr.Name name, Term plain, Namespace names) {
        if (!isBare(name, names)) {
            return plain;
        }
        List<Column> row = rowOf(name, names);
        String word = WORDS.get(Identifiers.fold(name.path().getFirst()));
        if (row.isEmpty() && word != null) {
            return terms.cast(terms.string(word), "TEXT");
        }
        if (row.stream().allMatch(column -> column.presence() == Presence.ALWAYS)) {
            return plain;
        }
        for (Column column : row) {
            if (column.presence() == Presence.UNLESS_NULL) {
                return terms.fill("CASE WHEN $1 IS NOT NULL THEN $2 END", valueOf(column), plain);
            }
        }
        terms.refuse("The whole row of this outer join", "name a column");
        return plain;
    }

    /** PostgreSQL would take the word, and whoever wrote it probably meant the column. */
    void requireNoColumn(Expr.Name word, Namespace names) {
        if (!isBare(word, names)) {
            String name = word.path().getFirst();
            terms.refuse(
                    "The word %s beside a column of that name".formatted(name), "write " + Identifiers.quote(name));
        }
    }

    /** Empty unless it is IS NULL or IS NOT NULL of a whole row, which asks the same of each field. */
    Optional<Term> nullTest(Expr expr, Namespace names) {
        if (!(expr instanceof Expr.Operation(Operator operator, List<Expr> operands))
                || (operator != Operator.IS_NULL && operator != Operator.IS_NOT_NULL)
                || !(operands.getFirst() instanceof Expr.Name name)
                || !isBare(name, names)) {
            return Optional.empty();
        }
        List<Term> tests = rowOf(name, names).stream()
                .map(column -> terms.operation(operator, List.of(valueOf(column))))
                .toList();
        return tests.size() < 2 ? tests.stream().findAny() : Optional.of(terms.operation(Operator.AND, tests));
    }

    /** The alias of a function with one column is that value in PostgreSQL, and a row of it in DuckDB. */
    void requireNoFunctionAsRow(Select select, Namespace names) {
        select.from()
                .nodes(Relation.TableFunction.class)
                .map(function -> Expr.Name.of(function.aliasName()))
                .filter(alias -> rowOf(alias, names).size() == 1 && isBare(alias, names))
                .filter(alias ->
                        select.items().stream().anyMatch(item -> item.value().contains(alias::equals)))
                .forEach(_ -> terms.refuse("A function's alias as a value", "name its column"));
    }

    /** None unless the name stands for a whole row. */
    static List<Column> fieldsOf(Expr.Name name, Namespace names) {
        return isBare(name, names) ? rowOf(name, names) : List.of();
    }

    private static boolean isBare(Expr.Name name, Namespace names) {
        return name.path().size() == 1 && names.lookUp(name.path()).get().isEmpty();
    }

    private static List<Column> rowOf(Expr.Name alias, Namespace names) {
        return names.columnsOfNearest(alias.path().getFirst()).stream()
                .filter(column -> !column.isHidden()
                        || Stream.of(PARTITION, POSITION, SIGN).noneMatch(own -> column.isNamed(own.name())))
                .toList();
    }

    private static Term valueOf(Column column) {
        return column.value().referredToAs(Expr.Name.of(column.relation(), column.name()), true);
    }
}
