package io.tidewater.log.sim;

import static io.tidewater.log.sim.World.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchIdentity;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.log.protocol.PendingCall;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Writes that reach a new leader while it waits for the lease of a dead one. Times are simulated. */
class RecoveryWriteQueueTest {
    private final Scene scene = new Scene(1);

    @BeforeEach
    void killTheLeader() {
        scene.node(0).kill();
        scene.until(() -> scene.world.leader(0).isUp());
        scene.scheduler.runFor(100);
        assertThat(scene.isServed(0)).isFalse();
    }

    @Test
    void theyAreWrittenInOrderOnceItServes() {
        CompletableFuture<WriteAck> first = write(5_000);
        CompletableFuture<WriteAck> second = write(5_000);

        scene.until(second::isDone);

        assertThat(second.join().position()).isEqualTo(first.join().position() + 1);
    }

    @Test
    void oneWithLittleTimeIsRefusedWithinItEvenBehindAPatientOne() {
        CompletableFuture<WriteAck> patient = write(5_000);
        CompletableFuture<WriteAck> hurried = write(100);

        assertThat(scene.until(hurried::isDone)).isLessThanOrEqualTo(100);

        Problem refusal = TidewaterException.from(hurried.exceptionNow()).problem();
        assertThat(refusal.code()).isEqualTo(ErrorCode.NOT_LEADER);
        assertThat(refusal.outcome()).isEqualTo(Outcome.NOT_WRITTEN);
        scene.until(patient::isDone);
        assertThat(patient.join().level()).isEqualTo(Level.REPLICATED);
    }

    private CompletableFuture<WriteAck> write(int timeoutMillis) {
        Write write = scene.world.promises.newWrite(0, "", 0, 1);
        WriteRequest request = new WriteRequest(TABLE, 0, "", 0, 0, Level.REPLICATED, timeoutMillis, write.batch);
        SimNode leader = scene.world.leader(0);
        PendingCall<WriteAck> call = new PendingCall<>(new CompletableFuture<>(), leader.clockMillis() + timeoutMillis);
        leader.step(log -> log.append(request, BatchIdentity.NONE, call));
        return call.answer();
    }
}
