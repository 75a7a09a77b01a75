package io.tidewater.log.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Level;
import io.tidewater.core.PartitionId;
import io.tidewater.log.protocol.BacklogDemand;
import io.tidewater.log.protocol.Envelope;
import io.tidewater.log.protocol.Message;
import io.tidewater.log.protocol.PartitionMessage;
import io.tidewater.log.replica.LogSummary;
import io.tidewater.spi.log.LogMark;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A process that was replaced under its node's ID, and has woken. It hears no news, and pings its former peers. */
class DisplacedRunTest {
    private final Scene scene = new Scene(1);

    @Test
    void itsPingsDoNotEndItsSuccessorsSessions() {
        SimNode leader = scene.node(0);
        Envelope ping = new Envelope(
                1, leader.runId() + 1, newerVersion(), new Message.Ping(0, 0, false, new BacklogDemand(0, 0, 0, 0)));
        for (SimNode follower : List.of(scene.node(1), scene.node(2))) {
            scene.scheduler.every(100, 100, () -> scene.world.network.send(leader, follower, ping));
        }
        Write write = scene.world.promises.newWrite(0, "", 0, 3_000);
        scene.world.network.pingsApart = true;
        // The batch is under way for three of those pings.
        scene.world.network.bytesPerMilli = write.batch.sizeBytes() / 300;

        assertThat(scene.write(write, Level.REPLICATED).problem()).isNull();
    }

    /** Its successor lacks those rows, and would make a quorum with the third replica. */
    @Test
    void itsAcknowledgmentsMakeNoRowReplicated() {
        scene.lake.down = true;
        scene.controller.failsOver = false;
        scene.controller.displace(scene.node(1));
        scene.scheduler.runFor(100);
        scene.world.network.cut(scene.node(0), scene.node(2));

        assertThat(scene.write(0, 5, Level.REPLICATED).problem()).isNotNull();
    }

    @Test
    void aLeaderWhoseStateIsOldDoesNotGoBackToItFromItsSuccessor() {
        scene.lake.down = true;
        scene.controller.failsOver = false;
        scene.controller.setReachable(scene.node(0), false);
        scene.world.network.cut(scene.node(0), scene.node(1));
        scene.world.network.cut(scene.node(1), scene.node(0));
        scene.controller.displace(scene.node(1));
        scene.scheduler.runFor(1_000);
        Envelope fromSuccessor = new Envelope(
                1, scene.node(1).runId() + 1, scene.controller.state().version(), new Message.SessionEnded());
        scene.node(0).step(log -> log.onMessage("n1", fromSuccessor));

        scene.world.network.heal();
        scene.scheduler.runFor(1_000);
        scene.world.network.cut(scene.node(0), scene.node(2));

        assertThat(scene.write(0, 5, Level.REPLICATED).problem()).isNotNull();
    }

    /** Such a leader would otherwise be left without a quorum until it heard from the controller. */
    @Test
    void aLeaderWhoseStateIsOldHearsARestartedFollower() {
        scene.controller.failsOver = false;
        scene.controller.setReachable(scene.node(0), false);
        scene.node(1).kill();
        scene.node(1).start();
        scene.scheduler.runFor(3_000);
        scene.world.network.cut(scene.node(0), scene.node(2));

        assertThat(scene.write(0, 5, Level.REPLICATED).problem()).isNull();
    }

    @Test
    void itsAnswerToAFenceMakesNoQuorum() {
        scene.lake.down = true;
        scene.controller.failsOver = false;
        scene.world.network.cut(scene.node(0), scene.node(2));
        long position = scene.write(0, 5, Level.REPLICATED).value().position();
        long displacedRunId = scene.node(1).runId() + 1;
        scene.node(0).kill();
        scene.node(1).kill();
        scene.world.network.heal();
        scene.controller.elect(0, "n2");
        scene.scheduler.runFor(10_000);

        PartitionMessage answer = new PartitionMessage(
                new PartitionId(World.TABLE, 0),
                scene.controller.assignment(0).epoch(),
                new PartitionMessage.Fenced(LogSummary.NO_LOG, LogMark.START, true, List.of()));
        scene.node(2)
                .step(log -> log.onMessage(
                        "n1", new Envelope(1, displacedRunId, newerVersion(), new Message.Tell(List.of(answer)))));
        scene.scheduler.runFor(1_000);
        scene.node(0).start();
        scene.node(1).start();
        scene.settle();

        assertThat(RecoveryTest.await(scene, position).problem()).isNull();
    }

    /** With this version of the state, a receiver cannot tell the run from a new one. */
    private long newerVersion() {
        return scene.controller.state().version() + 1;
    }
}
