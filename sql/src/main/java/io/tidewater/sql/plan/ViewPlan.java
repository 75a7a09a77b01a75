package io.tidewater.sql.plan;

import io.tidewater.columns.rollup.Rollup;
import io.tidewater.columns.rollup.SortedRollup;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlPrinter;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A materialized view's SELECT in three steps: rows to partial rows, partial rows to fewer partial rows, and partial
 * rows to the view's own. Partial rows from disjoint sets of rows may be put together in any order. It never changes,
 * so any thread may use it.
 */
public final class ViewPlan {
    private final Query written;
    private final Aggregation aggregation;
    private final String alias;
    private final @Nullable Expr where;
    private final List<Column> tableColumns;
    private final List<Column> partialColumns;

    ViewPlan(Query written, Aggregation aggregation, String alias, @Nullable Expr where, List<Column> tableColumns) {
        this.written = written;
        this.aggregation = aggregation;
        this.alias = alias;
        this.where = where;
        this.tableColumns = tableColumns;
        this.partialColumns = aggregation.partials().columns();
    }

    /** What it reads of the table, at least one, under the names that {@link #partialSql} uses. */
    public List<Column> tableColumns() {
        return tableColumns;
    }

    /** The keys and then the states. Their field IDs count from {@link Column#FIRST_USER_FIELD_ID}. */
    public List<Column> partialColumns() {
        return partialColumns;
    }

    /** How many of the partial columns are keys. A DISTINCT aggregate's argument is one too. */
    public int keyCount() {
        return aggregation.partials().keyCount();
    }

    /** One for each partial column after the keys. */
    public List<StateKind> states() {
        return StateKind.allOf(aggregation.partials());
    }

    /** How many of the keys are those of its GROUP BY. */
    public int groupKeyCount() {
        return aggregation.groupKeyCount();
    }

    /** The view's own columns. */
    public List<ResultColumn> columns() {
        return aggregation.columns();
    }

    /** Reads {@link #tableColumns} from the input. With no keys, it gives a row even for no rows, which is harmless. */
    public String partialSql(String input) {
        return SqlPrinter.print(aggregation.partials().fromRows(Relation.Table.of(input, alias), where));
    }

    /** Reads partial rows from the input, and gives one for each combination of keys. */
    public String mergeSql(String input) {
        Partials partials = aggregation.partials();
        return SqlPrinter.print(partials.merge(input, Select.GroupBy.of(partials.keyColumns(keyCount())), List.of()));
    }

    /** Reads partial rows from the input, and gives the view's rows. */
    public String finalSql(String input) {
        return SqlPrinter.print(finish(input));
    }

    /** The table's column, if this key is just that. */
    public Optional<Column> plainColumn(int key) {
        return aggregation.partials().keyOverRows(key) instanceof Expr.Name name ? column(name) : Optional.empty();
    }

    /** The table's column, if this key is the start of an interval of time that holds it, and of the same type. */
    public Optional<Column> truncatedColumn(int key) {
        return Conditions.truncated(aggregation.partials().keyOverRows(key))
                .flatMap(this::column)
                .filter(column -> column.type().equals(partialColumns.get(key).type()));
    }

    /** The keys that are a time no later than that of any row of their group. There are none if groups depend on each other. */
    public List<Integer> timeKeys(int timeFieldId) {
        return IntStream.range(0, keepsGroupsApart() ? groupKeyCount() : 0)
                .filter(key -> roundsDown(aggregation.partials().keyOverRows(key), timeFieldId))
                .boxed()
                .toList();
    }

    private boolean roundsDown(Expr key, int timeFieldId) {
        if (key instanceof Expr.Cast cast) {
            return cast.type().equalsIgnoreCase("DATE") && roundsDown(cast.value(), timeFieldId);
        }
        return (key instanceof Expr.Name name ? Optional.of(name) : Conditions.truncated(key))
                .flatMap(this::column)
                .filter(column -> column.fieldId() == timeFieldId)
                .isPresent();
    }

    /** What makes its partial rows, if a {@link Step.Group} can do that once each key has been rounded. */
    public Optional<Rollup> rollup() {
        return Rollups.ofAnyTypes(aggregation.partials(), this::column)
                .filter(rollup -> where == null
                        && rollup.keys().stream()
                                .allMatch(
                                        key -> Step.Group.takesKey(key.column().type()))
                        && rollup.measures().stream().allMatch(SortedRollup::supports)
                        && rollup.resultColumns().stream()
                                .map(Column::type)
                                .toList()
                                .equals(partialColumns.stream()
                                        .map(Column::type)
                                        .toList()));
    }

    /** The view's SELECT before it was split, over {@link ViewCompiler#INPUT}. */
    Query written() {
        return written;
    }

    Query finish(String input) {
        return aggregation.finish(input);
    }

    /** The key that the view's column of this name shows unchanged. */
    Optional<Column> keyShownAs(String name) {
        for (int index = 0; index < columns().size(); index++) {
            if (columns().get(index).name().equals(name) && aggregation.keyOfColumn(index) >= 0) {
                return Optional.of(partialColumns.get(aggregation.keyOfColumn(index)));
            }
        }
        return Optional.empty();
    }

    /** How the state that the view's column of this name shows unchanged is merged, if that is plain. */
    Optional<Rollup.Measure> mergeShownAs(String name) {
        int index = columns().stream().map(ResultColumn::name).toList().indexOf(name);
        return aggregation
                .mergeOfColumn(index)
                .flatMap(merge -> Rollups.merge(
                        merge,
                        state -> partialColumns.stream()
                                .filter(column -> Partials.column(column.name()).equals(state))
                                .findFirst()));
    }

    /** Whether a group's rows in the view depend on no other group. */
    public boolean keepsGroupsApart() {
        return aggregation.keepsGroupsApart();
    }

    boolean showsEachGroupOnce() {
        return aggregation.showsEachGroupOnce();
    }

    /** Whether it has keys, and two rows are of one group just if their values are equal in Java. */
    boolean hasExactKeys() {
        return groupKeyCount() > 0
                && partialColumns.stream()
                        .limit(groupKeyCount())
                        .map(key -> key.type().kind())
                        .noneMatch(
                                List.of(ColumnType.Kind.REAL, ColumnType.Kind.DOUBLE, ColumnType.Kind.BLOB)::contains);
    }

    private Optional<Column> column(Expr.Name name) {
        return tableColumns.stream()
                .filter(column -> column.name().equals(name.path().getLast()))
                .findFirst();
    }
}
