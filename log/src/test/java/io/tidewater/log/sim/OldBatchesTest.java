package io.tidewater.log.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.log.sim.Requests.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Status calls for batches that their producers no longer remember, in simulated time. */
class OldBatchesTest {
    private static final int BATCHES = 2_400;
    private static final int PRODUCERS = 16;

    @Test
    void aCrowdGetsExactAnswersFromANewLeaderInAnOutage() {
        Scene scene = new Scene(1);
        scene.lake.down = true;
        List<Write> writes = new ArrayList<>();
        List<Long> positions = new ArrayList<>();
        for (int at = 0; at < BATCHES; at++) {
            writes.add(scene.world.promises.newWrite(0, "p" + at % PRODUCERS, at / PRODUCERS, 1));
            positions.add(
                    scene.write(writes.getLast(), Level.REPLICATED).value().position());
        }
        scene.controller.elect(0, scene.world.leader(0).id().equals("n1") ? "n2" : "n1");
        scene.settle();

        Map<Integer, Reply<WriteStatus>> replies = new HashMap<>();
        for (int at = 0; at < BATCHES; at++) {
            int asked = at;
            scene.requests.status(scene.world.leader(0), writes.get(at), 0, reply -> replies.put(asked, reply));
        }
        scene.until(() -> replies.size() == BATCHES);

        replies.forEach((at, reply) -> {
            assertThat(reply.problem()).isNull();
            assertThat(reply.value().level()).isEqualTo(Level.REPLICATED);
            assertThat(reply.value().token().marks().getFirst().position()).isEqualTo(positions.get(at));
        });
    }

    @Test
    void anIndexThatHadRoomNowhereRefusesUntilItsAnswerIsSure() {
        Scene scene = new Scene(1);
        scene.lake.down = true;
        scene.world.nodes.forEach(node -> node.disk.refusesScratch = true);
        Write first = scene.world.promises.newWrite(0, "p", 0, 1);
        long position = scene.write(first, Level.REPLICATED).value().position();
        for (int sequence = 1; sequence < BATCHES; sequence++) {
            scene.write(scene.world.promises.newWrite(0, "p", sequence, 1), Level.REPLICATED);
        }

        Problem refusal = statusOf(first, scene).problem();
        assertThat(refusal).isNotNull();
        assertThat(refusal.code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(refusal.outcome()).isEqualTo(Outcome.UNKNOWN);

        scene.lake.down = false;
        scene.until(() -> scene.world.leader(0).log().load().backlogBytes() == 0);
        Reply<WriteStatus> reply = statusOf(first, scene);
        assertThat(reply.problem()).isNull();
        WriteStatus status = reply.value();
        assertThat(status.level()).isEqualTo(Level.DURABLE);
        assertThat(status.token().marks().getFirst().position()).isGreaterThanOrEqualTo(position);
    }

    private static Reply<WriteStatus> statusOf(Write write, Scene scene) {
        return scene.ask(listener -> scene.requests.status(scene.world.leader(0), write, 0, listener));
    }
}
