package io.tidewater.log.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Level;
import io.tidewater.log.protocol.Demand;
import io.tidewater.log.protocol.Envelope;
import io.tidewater.log.protocol.Message;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A process that was replaced under its node's ID, and has woken. It hears no news, and pings its former peers. */
class DisplacedRunTest {
    private final Scene scene = new Scene(1);

    @Test
    void itsPingsDoNotEndItsSuccessorsSessions() {
        SimNode leader = scene.node(0);
        Envelope ping = new Envelope(1, leader.runId() + 1, new Message.Ping(0, 0, false, new Demand(0, 0, 0, 0)));
        for (SimNode follower : List.of(scene.node(1), scene.node(2))) {
            scene.scheduler.every(100, 100, () -> scene.world.network.send(leader, follower, ping));
        }
        Write write = scene.world.promises.newWrite(0, "", 0, 3_000);
        scene.world.network.pingsApart = true;
        // The batch is under way for three of those pings.
        scene.world.network.bytesPerMilli = write.batch.sizeBytes() / 300;

        assertThat(scene.write(write, Level.REPLICATED).problem()).isNull();
    }
}
