package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.client.Query;
import io.tidewater.client.TidewaterClient;
import io.tidewater.server.EditedModel.Kind;
import io.tidewater.server.EditedModel.Row;
import io.tidewater.server.EditedModel.Snapshot;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sends one table seeded statements, and compares what each kind of reader gets with its model. One thread at a time uses it. */
final class EditedTable {
    static final int OLD_DAYS = 100;

    private static final int IDS = 60;

    /** An UPDATE adds it to a row's number, which so stays its own. */
    private static final long NEXT_FORM = 100_000;

    /** @param rows its count, or -1 if it must be refused since a row would lose */
    private record Statement(String sql, long rows, Runnable applyToModel) {}

    final String name;
    final EditedModel model;

    private final InProcessCluster cluster;
    private final TidewaterClient client;
    private final Random random;
    private final LocalDate today = LocalDate.now(ZoneOffset.UTC);
    private long sequence;
    private int generation;
    private long written;
    private int downNode = -1;

    EditedTable(InProcessCluster cluster, TidewaterClient client, String name, Kind kind, long seed) {
        this.cluster = cluster;
        this.client = client;
        this.name = name;
        this.model = new EditedModel(kind);
        this.random = new Random(seed);
        cluster.createTable(
                0,
                name + " (id INT, day DATE, kind INT, v INT, n BIGINT, note TEXT"
                        + switch (kind) {
                            case VERSIONED ->
                                ", PRIMARY KEY (id, day)) WITH (partitions = 3, key = id, time = day, version = v)";
                            case LATEST -> ", PRIMARY KEY (id, day)) WITH (partitions = 1, key = id, time = day)";
                            case PLAIN -> ") WITH (partitions = 3, key = id, time = day)";
                        });
        client.query(
                "CREATE MATERIALIZED VIEW %1$s_kinds AS SELECT day, kind, sum(n)::BIGINT AS total FROM %1$s GROUP BY 1, 2"
                        .formatted(name));
        client.query("CREATE SEARCH INDEX %1$s_notes ON %1$s (note)".formatted(name));
    }

    private Row newRow(int id, int age) {
        return new Row(id, age, random.nextInt(4), (int) (written / 200) + random.nextInt(2), ++written);
    }

    private List<Row> newRows(int count) {
        return Stream.generate(() ->
                        newRow(random.nextInt(IDS), List.of(0, 2, OLD_DAYS).get(random.nextInt(3))))
                .limit(count)
                .toList();
    }

    private String insertOf(List<Row> rows, String replace) {
        return rows.stream()
                .map(row -> row.asValues(today))
                .collect(Collectors.joining(
                        ", ", "INSERT INTO %s (id, day, kind, v, n, note) %s VALUES ".formatted(name, replace), ""));
    }

    void write(int count) {
        List<Row> rows = newRows(count);
        client.query(insertOf(rows, ""));
        rows.forEach(model::write);
    }

    /** With a producer it is an edit. */
    void insertAsEdit() {
        List<Row> rows = newRows(30);
        run(new Statement(insertOf(rows, ""), rows.size(), () -> rows.forEach(model::write)), 1 + random.nextInt(3));
    }

    void edit() {
        run(anyEdit(), downNode < 0 ? random.nextInt(4) : 1 + random.nextInt(3));
        model.snapshots.add(
                new Snapshot(client.query("SELECT count(*) FROM " + name).cut(), model.live()));
    }

    private Statement anyEdit() {
        List<Row> live =
                model.live().stream().sorted(Comparator.comparingLong(Row::n)).toList();
        Row picked = live.get(random.nextInt(live.size()));
        int form = random.nextInt(3);
        String condition = List.of("n = " + picked.n(), "id = " + picked.id(), "id < 9 AND kind = " + picked.kind())
                .get(form);
        Predicate<Row> test = List.<Predicate<Row>>of(
                        picked::equals,
                        row -> row.id() == picked.id(),
                        row -> row.id() < 9 && row.kind() == picked.kind())
                .get(form);
        List<Row> found = live.stream().filter(test).toList();
        return switch (random.nextInt(model.kind() == Kind.PLAIN ? 2 : 4)) {
            case 0 ->
                new Statement(
                        "DELETE FROM %s WHERE %s".formatted(name, condition), found.size(), () -> model.delete(test));
            case 1 -> replace(picked);
            default -> update(condition, found);
        };
    }

    private Statement update(String condition, List<Row> found) {
        int raise = List.of(0, 0, 0, 1, 1, -1).get(random.nextInt(6));
        List<Row> rows = found.stream()
                .map(row ->
                        new Row(row.id(), row.age(), (row.kind() + 1) % 4, row.version() + raise, row.n() + NEXT_FORM))
                .toList();
        return rewrite(
                "UPDATE %1$s SET kind = (kind + 1) %% 4, n = n + %2$s, note = if((n + %2$s) %% 3 = 0, 'oil leak', 'fine')%3$s WHERE %4$s"
                        .formatted(name, NEXT_FORM, raise == 0 ? "" : ", v = v + " + raise, condition),
                rows,
                _ -> false);
    }

    /** Of the keys that it covers, some get a new row and the others lose theirs. */
    private Statement replace(Row picked) {
        List<Row> rows = IntStream.range(picked.id(), picked.id() + 4)
                .filter(id -> id == picked.id() || random.nextBoolean())
                .mapToObj(id -> newRow(id, picked.age()))
                .map(row -> new Row(row.id(), row.age(), row.kind(), picked.version() + random.nextInt(2), row.n()))
                .toList();
        return rewrite(
                insertOf(
                        rows,
                        "REPLACE WHERE id BETWEEN %s AND %s AND day = '%s'"
                                .formatted(picked.id(), picked.id() + 3, today.minusDays(picked.age()))),
                rows,
                row -> row.age() == picked.age() && row.id() >= picked.id() && row.id() <= picked.id() + 3);
    }

    private Statement rewrite(String sql, List<Row> rows, Predicate<Row> replaced) {
        return rows.stream().allMatch(model::wouldWin)
                ? new Statement(sql, rows.size(), () -> {
                    rows.forEach(model::write);
                    model.delete(replaced.and(row -> !rows.contains(row)));
                })
                : new Statement(sql, -1, () -> {});
    }

    /** From style 1 on it has a producer. From 2 on an attempt first gets too little time, and in 3 a status call settles that. */
    private void run(Statement statement, int style) {
        Set<Row> before = model.live();
        statement.applyToModel.run();
        if (style == 0) {
            check(statement, cluster.post(anyNode(), "/v1/sql", Map.of("sql", statement.sql, "timeout_ms", 120_000)));
            return;
        }
        if (style > 1) {
            send(anyNode(), statement, 1 + random.nextInt(200));
        }
        if (style == 3) {
            JsonNode status = untilAnswered(
                            () -> cluster.post(anyNode(), "/v1/tables/%s/status".formatted(name), sequence()))
                    .ok();
            generation = status.get("generation").asInt();
            assertThat(numbers(Query.of("SELECT n FROM " + name)))
                    .as("%s is %s", statement.sql, status)
                    .isEqualTo(numbersOf(
                            status.get("state").asText().equals("written") ? model.live() : before, _ -> true));
        }
        finish(statement);
    }

    private void finish(Statement statement) {
        check(statement, untilAnswered(() -> send(anyNode(), statement, 20_000)));
        sequence += statement.rows < 0 ? 0 : 1;
    }

    private static void check(Statement statement, InProcessCluster.Answer answer) {
        if (statement.rows < 0) {
            assertThat(answer.error(400, "INVALID_ROW").toString()).contains("would lose");
        } else {
            assertThat(answer.ok().get("rows").asLong()).as(statement.sql).isEqualTo(statement.rows);
        }
    }

    private Map<String, Object> sequence() {
        return new HashMap<>(Map.of("producer", "editor", "sequence", sequence, "generation", generation));
    }

    private InProcessCluster.Answer send(int node, Statement statement, int timeoutMillis) {
        Map<String, Object> body = sequence();
        body.putAll(Map.of("sql", statement.sql, "timeout_ms", timeoutMillis));
        return cluster.post(node, "/v1/sql", body);
    }

    private static InProcessCluster.Answer untilAnswered(Supplier<InProcessCluster.Answer> call) {
        InProcessCluster.Answer answer = call.get();
        for (int attempt = 0; attempt < 20 && (answer.status() == 503 || answer.status() == 504); attempt++) {
            answer = call.get();
        }
        return answer;
    }

    private int anyNode() {
        int node = random.nextInt(InProcessCluster.NODES);
        return node == downNode ? (node + 1) % InProcessCluster.NODES : node;
    }

    /** Starts an edit on a node that is about to stop. The result sends it again, and then another, through the other nodes. */
    Runnable beginEditOn(int node) {
        Statement statement = anyEdit();
        statement.applyToModel.run();
        Map<String, Object> body = sequence();
        body.put("sql", statement.sql);
        var _ = CompletableFuture.runAsync(() -> cluster.post(node, "/v1/sql", body), Thread::startVirtualThread);
        return () -> {
            downNode = node;
            finish(statement);
            edit();
            downNode = -1;
        };
    }

    void erase() {
        int id = random.nextInt(IDS);
        client.query("ERASE FROM %s WHERE id = %s".formatted(name, id));
        model.remove(row -> row.id() == id);
    }

    void expire() {
        client.query("ALTER TABLE %s SET (retention = '30 days')".formatted(name));
        InProcessCluster.eventually(() -> client.query("FROM %s WHERE day < $1".formatted(name), today.minusDays(30))
                .toList()
                .isEmpty());
        client.query("ALTER TABLE %s RESET (retention)".formatted(name));
        model.remove(row -> row.age() == OLD_DAYS);
    }

    void compare() {
        List<Snapshot> snapshots = model.snapshots;
        compareAt(model.live(), UnaryOperator.identity());
        int first = random.nextInt(snapshots.size());
        Snapshot earlier = snapshots.get(first);
        Snapshot later = snapshots.get(first + random.nextInt(snapshots.size() - first));
        compareAt(
                earlier.live(), query -> query.at(earlier.cut()).withoutErased().withoutExpired());

        Query changes = Query.of("SELECT n * _sign FROM " + name)
                .since(earlier.cut())
                .at(later.cut())
                .changes()
                .withoutErased()
                .withoutExpired();
        assertThat(numbers(changes))
                .as("changes of %s", name)
                .isEqualTo(Stream.concat(
                                later.live().stream()
                                        .filter(row -> !earlier.live().contains(row))
                                        .map(Row::n),
                                earlier.live().stream()
                                        .filter(row -> !later.live().contains(row))
                                        .map(row -> -row.n()))
                        .sorted()
                        .toList());
    }

    private void compareAt(Set<Row> live, UnaryOperator<Query> cut) {
        int id = random.nextInt(IDS);
        assertThat(numbers(cut.apply(Query.of("SELECT n FROM " + name))))
                .as(name)
                .isEqualTo(numbersOf(live, _ -> true));
        assertThat(numbers(cut.apply(Query.of("SELECT n FROM %s WHERE id = $1".formatted(name), id))))
                .isEqualTo(numbersOf(live, row -> row.id() == id));
        assertThat(numbers(cut.apply(Query.of("SELECT n FROM %s WHERE day <= $1".formatted(name), today.minusDays(1)))))
                .isEqualTo(numbersOf(live, row -> row.age() > 0));
        assertThat(numbers(cut.apply(Query.of("SELECT n FROM %s WHERE matches(note, 'leak')".formatted(name)))))
                .isEqualTo(numbersOf(live, Row::leaks));
        assertThat(numbers(cut.apply(Query.of("SELECT total FROM %s_kinds".formatted(name)))))
                .isEqualTo(live.stream()
                        .collect(Collectors.groupingBy(
                                row -> List.of(row.age(), row.kind()), Collectors.summingLong(Row::n)))
                        .values()
                        .stream()
                        .sorted()
                        .toList());
    }

    private List<Long> numbers(Query query) {
        return client.query(query).toList().stream()
                .map(row -> (Long) row.get(0))
                .sorted()
                .toList();
    }

    static List<Long> numbersOf(Set<Row> rows, Predicate<Row> wanted) {
        return rows.stream().filter(wanted).map(Row::n).sorted().toList();
    }
}
