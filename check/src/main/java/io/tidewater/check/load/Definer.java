package io.tidewater.check.load;

import io.tidewater.check.history.Call;
import io.tidewater.check.history.Event.Definition;
import io.tidewater.check.history.Event.Definition.Verb;
import java.util.Map;
import java.util.SplittableRandom;

/** Creates and drops small tables beside the main one, and looks for them on every node. No name is used twice. */
final class Definer {
    private static final int LIVE_TABLES = 4;

    private final Session session;
    private final SplittableRandom random;
    private int created;

    Definer(Session session, SplittableRandom random) {
        this.session = session;
        this.random = random;
    }

    void step() {
        int number = created++;
        change(Verb.CREATE, number);
        if (number >= LIVE_TABLES) {
            change(Verb.DROP, number - LIVE_TABLES);
        }
        send(session.anyNode(random), Verb.SELECT, Math.max(0, number - random.nextInt(2 * LIVE_TABLES)));
    }

    private void change(Verb verb, int number) {
        if (send(session.anyNode(random), verb, number).succeeded()) {
            send(session.anyNode(random), Verb.SELECT, number);
        }
    }

    private Call send(String node, Verb verb, int number) {
        String table = "side_" + number;
        String sql = switch (verb) {
            case CREATE -> "CREATE TABLE " + table + " (x BIGINT) WITH (partitions = 1)";
            case DROP -> "DROP TABLE " + table;
            case SELECT -> "SELECT count(*) FROM " + table;
        };
        return session.history
                .record(
                        session.history.era(),
                        () -> new Definition(
                                session.http
                                        .post(node, "/v1/sql", Map.of("sql", sql), Session.TIMEOUT_MILLIS)
                                        .call(),
                                verb,
                                table))
                .call();
    }
}
