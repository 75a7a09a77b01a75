package io.tidewater.check.load;

import io.tidewater.check.client.HttpCalls;
import io.tidewater.check.client.HttpCalls.Reply;
import io.tidewater.check.client.Native;
import io.tidewater.check.client.Postgres;
import io.tidewater.check.client.Sql;
import io.tidewater.check.client.Sql.Question;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Event.KeyUse;
import io.tidewater.check.history.Event.KeyUse.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Makes keys that may read one table, uses each on every node, revokes it, and goes on using it for a while. */
final class KeyHolder {
    private static final int LIVE_KEYS = 2;
    private static final int KEPT_KEYS = 4;
    private static final Question READ =
            new Question("SELECT n FROM recent WHERE n = $1", List.of(0L), null, null, false);
    private static final Question TRESPASS = Question.of("SELECT n FROM by_meter WHERE meter = '0'");

    /** @param connections by node; they stay open across the revocation */
    private record Key(String id, HttpCalls http, Native nativeClient, List<Postgres> connections) {}

    private final CheckSession session;
    private final SplittableRandom random;
    /** The newest first. */
    private final List<Key> keys = new ArrayList<>();

    KeyHolder(CheckSession session, SplittableRandom random) {
        this.session = session;
        this.random = random;
    }

    void step() {
        Map<String, ?> rights = Map.of("principal", "guest", "read", List.of(CheckSchema.RECENT));
        if (!session.administer(random, "/v1/keys", rights, this::keep).call().succeeded()) {
            return;
        }
        use(keys.getFirst());
        if (keys.size() > LIVE_KEYS) {
            Key key = keys.get(LIVE_KEYS);
            session.administer(
                    random,
                    "/v1/keys/revoke",
                    Map.of("id", key.id()),
                    reply -> new KeyUse(reply.call(), Action.REVOKE, key.id()));
            use(key);
        }
        use(CheckSession.any(keys, random));
        if (keys.size() > KEPT_KEYS) {
            Key oldest = keys.removeLast();
            oldest.nativeClient().close();
            oldest.connections().forEach(Postgres::close);
        }
    }

    private KeyUse keep(Reply made) {
        String id = made.body().path("id").asText();
        if (made.call().succeeded()) {
            String secret = made.body().path("key").asText();
            keys.addFirst(new Key(
                    id,
                    session.http.withKey(secret),
                    new Native(session.testbed, session.history, secret),
                    session.nodes.stream()
                            .map(_ -> new Postgres(session.testbed, session.history, secret))
                            .toList()));
        }
        return new KeyUse(made.call(), Action.CREATE, id);
    }

    private void use(Key key) {
        int turn = random.nextInt(5);
        Action action = random.nextInt(5) == 0 ? Action.TRESPASS : Action.READ;
        Question question = action == Action.READ ? READ : TRESPASS;
        String table = action == Action.READ ? CheckSchema.RECENT : CheckSchema.TABLE;
        CheckSession.together(
                session.nodes.size(),
                index -> session.history.recordInAnyEra(() -> {
                    String node = session.nodes.get(index);
                    Call call = switch ((index + turn) % 5) {
                        case 0 -> key.http().ask(node, question).call();
                        case 1 -> key.nativeClient().ask(node, question).call();
                        case 2 ->
                            key.connections().get(index).ask(node, question).call();
                        // A node that is cut off can answer this without any other.
                        default ->
                            key.http()
                                    .get(node, "/v1/tables/" + table, Sql.TIMEOUT_MILLIS)
                                    .call();
                    };
                    return new KeyUse(call, action, key.id());
                }));
    }
}
