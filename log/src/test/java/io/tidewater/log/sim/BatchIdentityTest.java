package io.tidewater.log.sim;

import static io.tidewater.log.sim.World.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchIdentity;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.log.protocol.PendingCall;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A leader may store other bytes than it was sent. */
class BatchIdentityTest {
    private static final int TIMEOUT_MILLIS = 5_000;

    private final Scene scene = new Scene(1);
    private final Write stored = scene.world.promises.newWrite(0, "p", 0, 3);
    private final BatchIdentity sent = BatchIdentity.withStamp(stored.batch.unstamped(), 7);

    @Test
    void retriesAreJudgedByWhatWasSentAlsoAfterFailoversAndRestarts() {
        WriteAck first = write(sent).join();
        assertThat(first.duplicate()).isFalse();
        assertOnlyWhatWasSentRepeats(first);

        scene.node(0).kill();
        scene.settle();
        assertOnlyWhatWasSentRepeats(first);

        scene.node(1).kill();
        scene.node(2).kill();
        scene.world.nodes.forEach(SimNode::start);
        scene.settle();
        assertOnlyWhatWasSentRepeats(first);
    }

    private void assertOnlyWhatWasSentRepeats(WriteAck first) {
        WriteAck retry = write(sent).join();
        assertThat(retry.duplicate()).isTrue();
        assertThat(retry.position()).isEqualTo(first.position());

        Throwable refusal = write(BatchIdentity.of(stored.batch)).exceptionNow();
        assertThat(TidewaterException.from(refusal).code()).isEqualTo(ErrorCode.SEQUENCE_REUSED);
    }

    private CompletableFuture<WriteAck> write(BatchIdentity identity) {
        WriteRequest request = new WriteRequest(TABLE, 0, "p", 0, 0, Level.REPLICATED, TIMEOUT_MILLIS, stored.batch);
        SimNode leader = scene.world.leader(0);
        PendingCall<WriteAck> call =
                new PendingCall<>(new CompletableFuture<>(), leader.clockMillis() + TIMEOUT_MILLIS);
        leader.step(log -> log.append(request, identity, call));
        scene.until(call.answer()::isDone);
        return call.answer();
    }
}
