package io.tidewater.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.check.client.HttpCalls;
import io.tidewater.check.client.HttpCalls.Reply;
import io.tidewater.check.client.Postgres;
import io.tidewater.check.client.Sql;
import io.tidewater.check.client.Sql.Answer;
import io.tidewater.check.client.Sql.Question;
import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Event.NamedRead;
import io.tidewater.check.history.Event.NamedWrite;
import io.tidewater.check.history.Event.Naming;
import io.tidewater.check.history.Event.Naming.Change;
import io.tidewater.check.history.Event.Resend;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes three names round two tables, and three round each one's two columns, and drops them, to make them again or bring them back. After
 * each statement it writes and reads by those names on every node, and sends an earlier write again. A statement that
 * failed may take effect at any time, so it then starts afresh under other names.
 */
final class Renamer {
    private static final int NAMES = 3;
    private static final int STATEMENTS_PER_START = 60;
    private static final List<String> COLUMNS = List.of("c0", "c1", "c2");

    private record Sent(String column, long value, String token) {}

    private static final class Table {
        final List<String> columns = new ArrayList<>(COLUMNS.subList(0, NAMES - 1));
        String name;

        volatile @Nullable Sent last;

        Table(String name) {
            this.name = name;
        }
    }

    private static final class Failed extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final CheckSession session;
    private final SplittableRandom random;
    /** By node. */
    private final List<Postgres> connections;

    private final Set<String> namesTried = new HashSet<>();
    private final List<Table> tables = new ArrayList<>();
    private List<String> names = List.of();
    private int starts;
    private int statements;
    private long nextValue;

    Renamer(CheckSession session, SplittableRandom random) {
        this.session = session;
        this.random = random;
        this.connections =
                session.nodes.stream().map(_ -> session.newPostgres()).toList();
    }

    void step() {
        try {
            if (tables.isEmpty() || statements > STATEMENTS_PER_START) {
                start();
            } else {
                change(CheckSession.any(tables, random));
            }
        } catch (Failed _) {
            tables.clear();
        }
    }

    private void start() {
        session.abandoned.addAll(namesTried);
        namesTried.clear();
        starts++;
        statements = 0;
        names = IntStream.range(0, NAMES)
                .mapToObj(index -> "named_" + starts + "_" + index)
                .toList();
        tables.clear();
        names.subList(0, NAMES - 1).forEach(this::create);
    }

    private void change(Table table) {
        String name = table.name;
        String column = CheckSession.any(table.columns, random);
        String alter = "ALTER TABLE " + name;
        switch (random.nextInt(7)) {
            case 0, 1 -> {
                table.name =
                        freeOf(names, tables.stream().map(other -> other.name).toList());
                define(Change.RENAME, name, null, table.name, alter + " RENAME TO " + table.name);
                probe(table.name, column);
            }
            case 2, 3 -> {
                String free = freeOf(COLUMNS, table.columns);
                table.columns.set(table.columns.indexOf(column), free);
                define(Change.RENAME, name, column, free, "%s RENAME COLUMN %s TO %s".formatted(alter, column, free));
                resend(table);
                probe(name, free);
            }
            case 4 -> {
                define(Change.DROP, name, column, null, alter + " DROP COLUMN " + column);
                define(Change.CREATE, name, column, null, alter + " ADD COLUMN " + column + " BIGINT");
                resend(table);
            }
            case 5 -> {
                define(Change.DROP, name, null, null, "DROP TABLE " + name);
                probe(name, column);
                define(Change.UNDROP, name, null, null, "UNDROP TABLE " + name);
                resend(table);
            }
            default -> {
                tables.remove(table);
                define(Change.DROP, name, null, null, "DROP TABLE " + name + (random.nextBoolean() ? " PURGE" : ""));
                create(name);
            }
        }
        probe(name, column);
    }

    private void create(String name) {
        define(
                Change.CREATE,
                name,
                null,
                null,
                "CREATE TABLE %s (k BIGINT, ts TIMESTAMP, c0 BIGINT, c1 BIGINT) WITH (partitions = %s, key = 'k', time = 'ts')"
                        .formatted(name, session.nodes.size()));
        tables.add(new Table(name));
    }

    private static String freeOf(List<String> all, List<String> taken) {
        return all.stream().filter(name -> !taken.contains(name)).findFirst().orElseThrow();
    }

    private void define(Change change, String table, @Nullable String column, @Nullable String newName, String sql) {
        statements++;
        namesTried.add(column == null && newName != null ? newName : table);
        if (!session.define(random, sql, call -> new Naming(call, change, table, column, newName))
                .call()
                .succeeded()) {
            throw new Failed();
        }
    }

    private void probe(String name, String column) {
        int nodes = session.nodes.size();
        long firstValue = nextValue;
        nextValue += nodes;
        int turn = random.nextInt(12);
        Optional<Table> table =
                tables.stream().filter(other -> other.name.equals(name)).findFirst();
        CheckSession.together(
                nodes,
                index -> session.history.recordInAnyEra(() -> (index + turn) % 4 == 0
                        ? insert(index, name, column, firstValue + index)
                        : write(index, name, column, firstValue + index, table)));
        String token = table.map(found -> found.last)
                .filter(_ -> turn % 2 == 0)
                .map(Sent::token)
                .orElse(null);
        Question question =
                new Question("SELECT %s FROM %s WHERE k = $1".formatted(column, name), List.of(1L), token, null, false);
        CheckSession.together(
                nodes,
                index -> session.history.recordInAnyEra(() -> {
                    List<Sql> interfaces =
                            List.of(session.http, connections.get(index), session.http, session.nativeClient);
                    Answer answer =
                            interfaces.get((index + turn) % interfaces.size()).ask(session.nodes.get(index), question);
                    // Values start at 0, so -1 stands for null.
                    List<Long> values = answer.rows()
                            .valueStream()
                            .map(row -> row.get(0).asLong(-1))
                            .filter(value -> value >= 0)
                            .toList();
                    return new NamedRead(answer.call(), name, column, values);
                }));
    }

    private NamedWrite insert(int node, String name, String column, long value) {
        String sql = "INSERT INTO %s (k, ts, %s) VALUES (1, '2027-01-01', %s)".formatted(name, column, value);
        Call call = connections
                .get(node)
                .insert(session.nodes.get(node), AckLevel.REPLICATED, sql)
                .call();
        return new NamedWrite(call, name, column, value, 0);
    }

    private NamedWrite write(int node, String name, String column, long value, Optional<Table> table) {
        Reply reply = post(session.nodes.get(node), name, column, value);
        if (reply.call().succeeded()) {
            table.ifPresent(found -> found.last =
                    new Sent(column, value, reply.body().path("token").asText()));
        }
        return new NamedWrite(
                reply.call(), name, column, value, reply.body().path("position").asLong());
    }

    private void resend(Table table) {
        Sent sent = table.last;
        if (sent != null) {
            session.history.recordInAnyEra(() -> {
                Reply reply = post(session.anyNode(random), table.name, sent.column(), sent.value());
                JsonNode body = reply.body();
                return new Resend(
                        reply.call(),
                        sent.value(),
                        body.path("duplicate").asBoolean(),
                        body.path("position").asLong());
            });
        }
    }

    private Reply post(String node, String name, String column, long value) {
        String path = "/v1/tables/%s/rows?producer=once-%s&sequence=0&timeout_ms=%s"
                .formatted(name, value, Sql.TIMEOUT_MILLIS);
        String csv = "k,ts,%s\n1,2027-01-01T00:00:00,%s\n".formatted(column, value);
        return session.http.post(node, path, "text/csv", csv, Sql.TIMEOUT_MILLIS + HttpCalls.SLACK_MILLIS);
    }
}
