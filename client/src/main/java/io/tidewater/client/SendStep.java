package io.tidewater.client;

import io.tidewater.core.Level;
import io.tidewater.core.Problem;
import io.tidewater.core.protocol.WriteAck;

/** What a {@link SendWindow} wants done. The three that are calls are reported back with their answers. */
sealed interface SendStep {
    /** Send the batch to the leader. */
    record Write(HeldBatch batch, Level level, int round) implements SendStep {}

    /** Wait until this accepted position is replicated. */
    record Confirm(long sequence, WriteAck accepted, int round) implements SendStep {}

    /** Make a status call, which fences the sequence if it is not written. */
    record Settle(long sequence) implements SendStep {}

    /** Ask who leads the partition, because its leader has refused or has not answered. */
    record FindLeader(boolean silent) implements SendStep {}

    record Accepted(HeldBatch batch, WriteAck ack) implements SendStep {}

    /** The batch needs holding no longer. */
    record Replicated(HeldBatch batch, WriteAck ack) implements SendStep {}

    /** The batch is given up, as are all after it. */
    record Failed(HeldBatch batch, Problem problem) implements SendStep {}
}
