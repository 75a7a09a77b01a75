package io.tidewater.sql.plan;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.StoredTypes;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Expr.Call;
import io.tidewater.sql.tree.Expr.Cast;
import io.tidewater.sql.tree.Expr.Literal;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a GROUP BY's partial rows: keys, then states, all of storable types. Views store such rows, so the
 * layout that a given SELECT gets may change between releases only together with the name that its view is stored under.
 *
 * <p>Over partial rows and merged ones alike, a column is {@code partial.NAME}.
 */
final class Partials {
    static final String ALIAS = "partial";
    static final ColumnType WIDE_INTEGER = ColumnType.decimal(38, 0);

    private static final Set<String> SMALL_INTEGERS =
            Set.of("TINYINT", "SMALLINT", "UTINYINT", "USMALLINT", "UINTEGER");

    /** {@code merge} is null for a key. */
    private record Slot(
            String name,
            ColumnType type,
            Expr overRows,
            @Nullable Expr merge) {}

    private final List<Slot> keys = new ArrayList<>();
    private final List<Slot> states = new ArrayList<>();

    /** Aggregates over a whole group, which the merge needs beside each of the group's partial rows. */
    private final Map<String, Call> groupWide = new LinkedHashMap<>();

    static Expr.Name column(String name) {
        return Expr.Name.of(ALIAS, name);
    }

    /** The stored type that holds every value of a SQL type, and gives it back when cast. */
    static ColumnType carrier(ResultColumn type) {
        if (SMALL_INTEGERS.contains(type.sqlType())) {
            return ColumnType.BIGINT;
        }
        if (type.sqlType().equals("TIME") || type.sqlType().equals("JSON")) {
            return ColumnType.TEXT;
        }
        return StoredTypes.named(type.sqlType())
                .orElseThrow(() -> new NotPushable("values of type %s cannot be stored".formatted(type.sqlType())));
    }

    /** A carried value as its own type again. */
    static Expr restore(Expr carried, ResultColumn type) {
        return StoredTypes.named(type.sqlType()).isPresent() ? carried : Cast.of(carried, type.sqlType());
    }

    Expr.Name addKey(Expr overRows, ColumnType type) {
        keys.add(new Slot("k" + (keys.size() + 1), type, overRows, null));
        return column(keys.getLast().name());
    }

    /** Like {@link #addKey}, but one key serves all the DISTINCT aggregates of the same value. */
    Expr.Name addDistinctKey(Expr overRows, ColumnType type, int groupKeyCount) {
        return keys.stream()
                .skip(groupKeyCount)
                .filter(key -> key.overRows().equals(overRows))
                .findFirst()
                .map(key -> column(key.name()))
                .orElseGet(() -> addKey(overRows, type));
    }

    /** Adds a state, unless it is there. {@code merge} is given the state's own column. */
    Expr.Name addState(Expr overRows, ColumnType type, UnaryOperator<Expr> merge) {
        for (Slot state : states) {
            if (state.overRows().equals(overRows)) {
                return column(state.name());
            }
        }
        Expr.Name name = nextState(0);
        states.add(new Slot(name.path().getLast(), type, overRows, merge.apply(name)));
        return name;
    }

    /** The column that a state will get, this many after the next one. */
    Expr.Name nextState(int skipped) {
        return column("s" + (states.size() + 1 + skipped));
    }

    Expr.Name addGroupWide(Call aggregate) {
        String name = "g" + (groupWide.size() + 1);
        groupWide.put(name, aggregate);
        return column(name);
    }

    boolean hasGroupWide() {
        return !groupWide.isEmpty();
    }

    boolean hasStates() {
        return !states.isEmpty();
    }

    int keyCount() {
        return keys.size();
    }

    Expr keyOverRows(int index) {
        return keys.get(index).overRows();
    }

    /** Empty if the expression is not just a state. */
    Optional<Expr> mergeOf(Expr state) {
        return states.stream()
                .filter(slot -> column(slot.name()).equals(state))
                .findFirst()
                .map(Slot::merge);
    }

    /** What each key and then each state is computed as. */
    List<Expr> overRows() {
        return slots().stream().map(Slot::overRows).toList();
    }

    /** Field IDs count from {@link Column#FIRST_USER_FIELD_ID}. */
    List<Column> columns() {
        List<Slot> slots = slots();
        return IntStream.range(0, slots.size())
                .mapToObj(index -> new Column(
                        Column.FIRST_USER_FIELD_ID + index,
                        slots.get(index).name(),
                        slots.get(index).type(),
                        true))
                .toList();
    }

    /** From rows to partial rows. */
    Query fromRows(Relation from, @Nullable Expr where) {
        List<Item> items = slots().stream()
                .map(slot -> new Item(Cast.of(slot.overRows(), slot.type().toString()), slot.name()))
                .toList();
        List<Expr> ordinals = IntStream.rangeClosed(1, keys.size())
                .<Expr>mapToObj(Literal::of)
                .toList();
        return Query.of(Select.of(items, from, where).withGroupBy(Select.GroupBy.of(ordinals)));
    }

    /** The keys and states, before they are cast to the types that carry them. */
    Query inOwnTypes(Relation from) {
        Select select = (Select) fromRows(from, null).body();
        return Query.of(select.withItems(overRows().stream().map(Item::of).toList()));
    }

    /** The first keys, as columns. */
    List<Expr> keyColumns(int count) {
        return keys.stream().limit(count).<Expr>map(key -> column(key.name())).toList();
    }

    /** Merges partial rows by the first keys, giving those keys, every state, and then the extra items. */
    Query merge(String input, Select.GroupBy groupBy, List<Item> extras) {
        List<Item> items = new ArrayList<>();
        groupBy.keys().forEach(key -> items.add(Item.of(key)));
        for (Slot state : states) {
            items.add(new Item(
                    Cast.of(Objects.requireNonNull(state.merge()), state.type().toString()), state.name()));
        }
        items.addAll(extras);
        return Query.of(
                Select.of(items, withGroupWide(input, groupBy.keys()), null).withGroupBy(groupBy));
    }

    private Relation withGroupWide(String input, List<Expr> groupKeys) {
        Relation rows = Relation.Table.of(input, ALIAS);
        if (groupWide.isEmpty()) {
            return rows;
        }
        List<Item> items = new ArrayList<>(List.of(Item.of(Expr.Star.ALL)));
        groupWide.forEach((name, aggregate) ->
                items.add(new Item(new Expr.Window(aggregate, "", groupKeys, List.of(), Expr.Frame.DEFAULT), name)));
        return new Relation.Derived(Query.of(Select.of(items, rows, null)), Relation.Alias.of(ALIAS));
    }

    private List<Slot> slots() {
        List<Slot> slots = new ArrayList<>(keys);
        slots.addAll(states);
        return slots;
    }
}
