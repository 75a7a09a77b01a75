package io.tidewater.server;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Draws changes of a few rows, each as SQL and as a model, and tells what they give when they run one by one. */
final class EditOrders {
    enum Keys {
        NONE,
        KEY,
        VERSION
    }

    enum Kind {
        UPDATE,
        DELETE,
        REPLACE,
        INSERT_WITH_PRODUCER,
        STREAM,
        ERASE,
        EXPIRE,
        SWAP_COLUMNS
    }

    /** The row with the ID 0 is old enough to expire. All have one version. */
    record Row(int id, int grp, int a, int b) {
        @Override
        public String toString() {
            return "[%s,%s,%s,%s]".formatted(id, grp, a, b);
        }
    }

    /** @param effect gives its count, {@link #ANY_COUNT} or {@link #REFUSED} */
    record Change(Kind kind, String sql, ToIntFunction<Rows> effect) {}

    /** A change that has been acknowledged. */
    record Made(Change change, long count) {}

    static final String COLUMNS = "(r, id, day, grp, a, b, v)";

    private static final int ANY_COUNT = -1;
    private static final int REFUSED = -2;
    private static final int IDS = 4;

    /** The rows of one round. */
    final class Rows {
        private final List<Row> live = new ArrayList<>(first);
        private final Set<Integer> deleted = new HashSet<>();

        List<Row> where(Predicate<Row> test) {
            return live.stream().filter(test).toList();
        }

        int write(List<Row> rows) {
            for (Row row : rows) {
                live.removeIf(old -> keys != Keys.NONE && old.id == row.id);
                if (!deleted.contains(row.id)) {
                    live.add(row);
                }
            }
            return rows.size();
        }

        int delete(Predicate<Row> test) {
            List<Row> gone = where(test);
            gone.stream().filter(_ -> keys == Keys.VERSION).forEach(row -> deleted.add(row.id));
            live.removeIf(test);
            return gone.size();
        }

        int replace(Predicate<Row> test, List<Row> rows) {
            Set<Integer> ids = rows.stream().map(Row::id).collect(Collectors.toSet());
            if (ids.stream().anyMatch(deleted::contains)) {
                return REFUSED;
            }
            delete(test.and(old -> keys == Keys.NONE || !ids.contains(old.id)));
            return write(rows);
        }

        int erase(int id) {
            live.removeIf(row -> row.id == id);
            deleted.remove(id);
            return ANY_COUNT;
        }
    }

    private record Condition(String sql, Predicate<Row> test) {}

    private final String table;
    private final Keys keys;
    private final int round;
    private final Random random;
    private final LocalDate today;
    private final List<Row> first;

    EditOrders(String table, Keys keys, int round, LocalDate today, Random random) {
        this.table = table;
        this.keys = keys;
        this.round = round;
        this.today = today;
        this.random = random;
        this.first = IntStream.range(0, IDS - 1)
                .mapToObj(id -> new Row(id, id % 2, id + 1, 900 + id))
                .toList();
    }

    String insertOfFirstRows() {
        return "INSERT INTO %s %s %s".formatted(table, COLUMNS, valuesOf(first));
    }

    private String valuesOf(List<Row> rows) {
        return rows.stream()
                .map(row -> "(%s, %s, DATE '%s', %s, %s, %s, 1)"
                        .formatted(round, row.id, today.minusDays(row.id == 0 ? 400 : 0), row.grp, row.a, row.b))
                .collect(Collectors.joining(", ", "VALUES ", ""));
    }

    Change draw(Kind kind) {
        Condition where = drawCondition();
        int step = 10 + random.nextInt(90);
        int grp = random.nextInt(3);
        int id = random.nextInt(IDS);
        UnaryOperator<Row> raised = row -> new Row(row.id, row.grp, 2 * row.a + step, row.b);
        UnaryOperator<Row> moved = row -> new Row(row.id, grp, 2 * row.a + step, row.b);
        String copy = "SELECT r, id, day, %%s, 2 * a + %s, b, v FROM %s WHERE %s".formatted(step, table, where.sql);
        List<Row> given = List.of(new Row(id, grp, step, 800));
        String replace = "INSERT INTO %s %s REPLACE WHERE r = %s AND grp = %s ".formatted(table, COLUMNS, round, grp);
        return switch (kind) {
            case UPDATE ->
                new Change(
                        kind,
                        "UPDATE %s SET grp = %s, a = 2 * a + %s WHERE %s".formatted(table, grp, step, where.sql),
                        rows -> rows.write(copies(rows, where, moved)));
            case DELETE ->
                new Change(
                        kind, "DELETE FROM %s WHERE %s".formatted(table, where.sql), rows -> rows.delete(where.test));
            case REPLACE ->
                random.nextInt(3) == 0
                        ? new Change(
                                kind, replace + valuesOf(given), rows -> rows.replace(row -> row.grp == grp, given))
                        : new Change(
                                kind,
                                replace + copy.formatted(grp),
                                rows -> rows.replace(row -> row.grp == grp, copies(rows, where, moved)));
            case INSERT_WITH_PRODUCER ->
                new Change(
                        kind,
                        "INSERT INTO %s %s %s".formatted(table, COLUMNS, copy.formatted("grp")),
                        rows -> rows.write(copies(rows, where, raised)));
            case STREAM ->
                new Change(
                        kind,
                        "INSERT INTO %s %s %s".formatted(table, COLUMNS, valuesOf(given)),
                        rows -> rows.write(given));
            case ERASE ->
                new Change(
                        kind,
                        "ERASE FROM %s WHERE r = %s AND id = %s".formatted(table, round, id),
                        rows -> rows.erase(id));
            case EXPIRE -> new Change(kind, "expire", rows -> rows.erase(0));
            case SWAP_COLUMNS ->
                new Change(kind, "swap a and b", rows -> {
                    rows.live.replaceAll(row -> new Row(row.id, row.grp, row.b, row.a));
                    return ANY_COUNT;
                });
        };
    }

    private static List<Row> copies(Rows rows, Condition where, UnaryOperator<Row> form) {
        return rows.where(where.test).stream().map(form).toList();
    }

    private Condition drawCondition() {
        int value = random.nextInt(2);
        Condition own = switch (random.nextInt(5)) {
            case 0 -> new Condition("id = " + value, row -> row.id == value);
            case 1 -> new Condition("abs(a) < 10", row -> row.a < 10);
            case 2 -> new Condition("true", _ -> true);
            default -> new Condition("grp = " + value, row -> row.grp == value);
        };
        return new Condition("r = %s AND %s".formatted(round, own.sql), own.test);
    }

    /** The sorted rows after each order that gives the acknowledged counts. Those that ran one after another keep their order. */
    Set<List<String>> outcomes(List<Made> inTurn, List<Made> beside) {
        Set<List<String>> outcomes = new HashSet<>();
        for (int place = 0; place <= inTurn.size(); place++) {
            List<Made> order = new ArrayList<>(inTurn);
            order.addAll(place, beside);
            Rows rows = new Rows();
            if (order.stream().allMatch(made -> {
                int count = made.change.effect.applyAsInt(rows);
                return count == ANY_COUNT || count == made.count;
            })) {
                outcomes.add(rows.live.stream().map(Row::toString).sorted().toList());
            }
        }
        return outcomes;
    }
}
