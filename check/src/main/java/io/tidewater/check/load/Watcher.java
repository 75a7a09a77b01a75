package io.tidewater.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.check.client.HttpCalls.Reply;
import io.tidewater.check.history.Event.Cut;
import io.tidewater.check.history.Event.Watermarks;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;

/** Polls one node for the watermarks, and offers their tokens to the readers. */
final class Watcher {
    private static final long TIMEOUT_MILLIS = 500;

    private final CheckSession session;
    private final String node;
    private final SplittableRandom random;

    Watcher(CheckSession session, String node, SplittableRandom random) {
        this.session = session;
        this.node = node;
        this.random = random;
    }

    void step() {
        session.history.record(session.history.era(), this::poll);
    }

    private Watermarks poll() {
        // The patience outlasts a pause, since what a node says on waking is what is most likely to be stale.
        Reply reply =
                session.http.get(node, CheckSchema.TABLE_PATH + "/watermarks?timeout_ms=" + TIMEOUT_MILLIS, 20_000);
        Map<String, long[]> stages = new LinkedHashMap<>();
        String offered = CheckSchema.STAGES.get(random.nextInt(CheckSchema.STAGES.size()));
        for (Map.Entry<String, JsonNode> stage : reply.body().path("stages").properties()) {
            long[] positions = stage.getValue()
                    .path("positions")
                    .valueStream()
                    .mapToLong(position -> position.isNull() ? Watermarks.UNPROVED : position.asLong())
                    .toArray();
            stages.put(stage.getKey(), positions);
            if (stage.getKey().equals(offered) && stage.getValue().hasNonNull("token")) {
                session.watermarks.add(new Cut(
                        session.history.era(), stage.getValue().get("token").asText(), positions));
            }
        }
        return new Watermarks(reply.call(), stages);
    }
}
