package io.tidewater.check.fault;

import io.tidewater.check.client.HttpCalls;
import io.tidewater.check.client.HttpCalls.Reply;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Event.RestoredUse;
import io.tidewater.check.history.Event.Step;
import io.tidewater.check.history.RecordedHistory;
import io.tidewater.check.testbed.Testbed;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Takes a backup under load, changes some tables, and restores the backup beside the running cluster. Then it uses the
 * tokens from before and after each change there, in every way.
 */
final class OldBackup {
    private static final long CALL_MILLIS = 45_000;
    private static final String SQL = "/v1/sql";
    private static final List<String> STAGES = List.of("replicated", "durable", "published");
    private static final List<String> CHANGES =
            List.of("DELETE FROM %s WHERE id = 1", "ERASE FROM %s WHERE id = 1", "ALTER TABLE %s ADD COLUMN wh INT");

    private record Kept(String table, String statement, String token, boolean isCut, boolean undone) {}

    private final Testbed testbed;
    private final HttpCalls http;
    private final RecordedHistory history;
    private final Progress progress;
    private final String name;
    private final List<Kept> tokens = new ArrayList<>();

    OldBackup(Testbed testbed, HttpCalls http, RecordedHistory history, Progress progress) {
        this.testbed = testbed;
        this.http = http;
        this.history = history;
        this.progress = progress;
        this.name = "restored_" + history.nowMicros();
    }

    void play() throws IOException {
        if (!runOnEach("CREATE TABLE %s (id INT) WITH (partitions = 1)")
                || !runOnEach("INSERT INTO %s VALUES (1), (2), (3)")
                // This also makes the rows durable.
                || !runOnEach("DELETE FROM %s WHERE id = 3")) {
            return;
        }
        String folder = testbed.stateOf(Testbed.STORE).resolveSibling("backup").toString();
        Programs.run(testbed.toolCommand("backup", folder), "");
        if (!run(CHANGES, true)) {
            return;
        }
        Programs.run(testbed.toolCommand("restore", folder, "--set", "store.prefix=" + name), "");
        Testbed restored = testbed.clusterAt(name);
        try (HttpCalls calls = new HttpCalls(restored, history)) {
            restored.nodes().forEach(restored::start);
            for (Kept kept : tokens) {
                if (!useInEveryWay(calls, restored.nodes().getFirst(), kept)) {
                    return;
                }
            }
        } finally {
            restored.nodes().forEach(restored::wipe);
        }
    }

    private boolean runOnEach(String statement) {
        return run(Collections.nCopies(CHANGES.size(), statement), false);
    }

    /** Runs each on its own table, and keeps its token and the next cut. Returns whether all succeeded. */
    private boolean run(List<String> statements, boolean undone) {
        for (int index = 0; index < statements.size(); index++) {
            String table = name + "_" + index;
            String statement = statements.get(index).formatted(table);
            Reply reply = send(statement);
            if (!reply.call().succeeded()) {
                return false;
            }
            String token = reply.body().path("token").textValue();
            if (token != null) {
                tokens.add(new Kept(table, statement, token, false, undone));
            }
            String cut = send("SELECT id FROM " + table).body().path("cut").textValue();
            if (cut != null) {
                tokens.add(new Kept(table, statement, cut, true, undone));
            }
        }
        return true;
    }

    private Reply send(String sql) {
        Reply reply = http.post(testbed.nodes().getFirst(), SQL, Map.of("sql", sql), CALL_MILLIS);
        history.record(new Step(reply.call(), sql));
        return reply;
    }

    /** Returns whether each use got a final answer. */
    private boolean useInEveryWay(HttpCalls calls, String node, Kept kept) {
        List<String> token = List.of(kept.token());
        String sql = "SELECT id FROM " + kept.table();
        Stream<String> reads = kept.isCut() ? Stream.of("after", "at", "since") : Stream.of("after", "at");
        return Stream.concat(reads, STAGES.stream())
                .allMatch(use -> progress.await(() -> {
                    Reply reply = STAGES.contains(use)
                            ? calls.post(node, "/v1/wait", Map.of("tokens", token, "stage", use), CALL_MILLIS)
                            : calls.post(
                                    node,
                                    SQL,
                                    Map.of("sql", sql, use, token, "changes", use.equals("since")),
                                    CALL_MILLIS);
                    Call call = reply.call();
                    history.record(new RestoredUse(call, kept.statement(), use, kept.undone()));
                    return Optional.ofNullable(call.failure())
                            .filter(failure -> failure.status() / 100 != 4 || failure.hinted())
                            .map(failure -> "the restored backup: " + failure.message());
                }));
    }
}
