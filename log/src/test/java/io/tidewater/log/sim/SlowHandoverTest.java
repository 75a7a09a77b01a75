package io.tidewater.log.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Level;
import io.tidewater.core.Position;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.log.sim.Requests.Reply;
import io.tidewater.spi.cluster.Member;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Planned moves over lines that take seconds for one record. */
class SlowHandoverTest {
    private static final int ROWS = 3_000;

    private Scene scene = new Scene(1);

    @Test
    void aRecordIsFetchedOnceHoweverLongThatTakes() {
        scene.controller.failsOver = false;
        scene.lake.seals = _ -> false;
        scene.world.network.cut(scene.node(0), scene.node(2));
        Write write = scene.world.promises.newWrite(0, "", 0, ROWS);
        scene.write(write, Level.REPLICATED);
        scene.node(0).kill();
        slowDown(write, 4_000);
        scene.controller.elect(0, "n2");

        assertThat(scene.until(() -> scene.isServed(0))).isBetween(4_000L, 7_000L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 4_000, 8_000})
    void anAcceptedBatchOutlivesTheMove(int sendingMillis) {
        Write write = scene.world.promises.newWrite(0, "", 0, ROWS);
        slowDown(write, sendingMillis);
        WriteAck ack = scene.write(write, Level.ACCEPTED).value();
        scene.controller.elect(0, "n1");
        scene.until(() -> scene.isServed(0));

        assertThat(write.position).isEqualTo(ack.position());
    }

    /** The later epochs begin while the first new leader still waits for the rows. Node 3 is a spare, which has seen no log. */
    @ParameterizedTest
    @CsvSource({"n1 n1", "n1 n2", "n1 n2 n1", "n1 n3", "n1 n3 n2"})
    void anAcceptedBatchOutlivesSeveralMoves(String leaders) {
        scene = new Scene(4, 1, Position.ROLLOVER_INDEX, 256 << 10);
        Write write = scene.world.promises.newWrite(0, "", 0, ROWS);
        slowDown(write, 9_000);
        WriteAck ack = scene.write(write, Level.ACCEPTED).value();
        List<String> replicas = List.of("n0", "n1", "n2");
        for (String leader : leaders.split(" ", -1)) {
            scene.controller.reassign(0, leader, replicas);
            scene.scheduler.runFor(700);
            replicas = List.of("n1", "n2", "n3");
        }
        scene.until(() -> scene.isServed(0));

        assertThat(write.position).isEqualTo(ack.position());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFullLinkIsNoCut(boolean isTakenForDown) {
        Write write = scene.world.promises.newWrite(0, "", 0, ROWS);
        slowDown(write, 8_000);
        WriteAck ack = scene.write(write, Level.ACCEPTED).value();
        scene.scheduler.runFor(100);
        if (isTakenForDown) {
            scene.controller.declareDown("n0");
        } else {
            scene.controller.declareSlowAt("n0", Member.Work.NETWORK);
            scene.controller.elect(0, "n1");
        }
        scene.until(() -> scene.isServed(0));

        assertThat(write.position).isEqualTo(ack.position());
    }

    @Test
    void rowsAreWaitedForAsLongAsTheyKeepArriving() {
        Write write = scene.world.promises.newWrite(0, "", 0, ROWS);
        scene.world.network.pingsApart = true;
        scene.world.network.bytesPerMilli = 1;
        Write larger = scene.world.promises.newWrite(0, "", 0, 70_000 * ROWS / write.batch.sizeBytes());
        WriteAck ack = scene.write(larger, Level.ACCEPTED).value();
        scene.controller.elect(0, "n1");
        scene.scheduler.runUntil(() -> scene.isServed(0), 600_000);

        assertThat(larger.position).isEqualTo(ack.position());
    }

    @Test
    void aWriteThatTakesOverHalfASecondIsStillAnswered() {
        Write write = scene.world.promises.newWrite(0, "", 0, ROWS);
        slowDown(write, 550);
        List<Reply<WriteAck>> replies = new ArrayList<>();
        scene.requests.write(scene.node(0), write, 0, Level.REPLICATED, replies::add);
        scene.scheduler.runFor(5);
        scene.controller.elect(0, "n1");
        scene.until(() -> !replies.isEmpty());

        assertThat(replies.getFirst().problem()).isNull();
    }

    @Test
    void aStreamThatIsOnlySlowIsGivenLongerEachTime() {
        Write write = scene.world.promises.newWrite(0, "", 0, ROWS);
        slowDown(write, 24_000);
        scene.write(write, Level.ACCEPTED);
        int before = scene.node(0).reconnects;
        scene.scheduler.runFor(23_000);

        assertThat(scene.node(0).reconnects - before)
                .as("once to each follower")
                .isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void anIdleStreamThatHasDiedInSilenceIsDialledAgain(int sender) {
        scene.scheduler.runFor(20_000);
        scene.world.network.killStream(scene.node(sender), scene.node(1 - sender));
        scene.controller.elect(0, "n1");

        scene.scheduler.runFor(13_000);

        assertThat(scene.isServed(0)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void soIsOneThatDiesDuringAFetch(int sender) {
        scene = new Scene(3, 1, Position.ROLLOVER_INDEX, 1 << 10);
        scene.controller.failsOver = false;
        scene.lake.seals = _ -> false;
        scene.world.network.cut(scene.node(0), scene.node(2));
        // Several answers' worth.
        Write write = null;
        for (int batch = 0; batch < 12; batch++) {
            write = scene.world.promises.newWrite(0, "", 0, ROWS);
            scene.write(write, Level.REPLICATED);
        }
        scene.node(0).kill();
        slowDown(write, 300);
        scene.controller.elect(0, "n2");
        scene.scheduler.runFor(700);
        assertThat(scene.isServed(0)).isFalse();
        scene.world.network.killStream(scene.node(sender), scene.node(3 - sender));

        scene.scheduler.runFor(25_000);

        assertThat(scene.isServed(0)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderWhoseRowsDoNotArriveIsNotWaitedFor(boolean isVerdictLate) {
        Write safe = scene.world.promises.newWrite(0, "", 0, 10);
        WriteAck ack = scene.write(safe, Level.REPLICATED).value();
        Write stuck = scene.world.promises.newWrite(0, "", 0, ROWS);
        scene.world.network.pingsApart = true;
        scene.world.network.dropLargePackets(scene.node(0));
        scene.write(stuck, Level.ACCEPTED);
        if (isVerdictLate) {
            scene.controller.elect(0, "n1");
            scene.scheduler.runFor(500);
        }
        scene.controller.declareSlowAt("n0", Member.Work.NETWORK);
        if (!isVerdictLate) {
            scene.controller.elect(0, "n1");
        }

        assertThat(scene.until(() -> scene.isServed(0))).isLessThan(1_500);
        assertThat(safe.position).isEqualTo(ack.position());
    }

    private void slowDown(Write write, int sendingMillis) {
        scene.world.network.pingsApart = true;
        scene.world.network.bytesPerMilli = Math.max(1, write.batch.sizeBytes() / sendingMillis);
    }
}
