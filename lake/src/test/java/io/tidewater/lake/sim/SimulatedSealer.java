package io.tidewater.lake.sim;

import io.tidewater.lake.commit.Change;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.seal.SealQueue;
import io.tidewater.lake.testing.Row;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.log.SealSource;
import io.tidewater.spi.log.Unsealed;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Drives one node's {@link SealQueue}. Every upload and message is an event that may wait any time or be lost. */
public final class SimulatedSealer {
    private final SimulatedTable table;
    private final SimulatedTable.Surroundings world;
    private final SealSource source;
    private final String nodeId;
    private final SealQueue queue;
    private long markedVersion;

    public SimulatedSealer(SimulatedTable table, SealSource source, String nodeId) {
        this.table = table;
        this.world = table.world;
        this.source = source;
        this.nodeId = nodeId;
        this.queue = new SealQueue(table.settings, world.nowMillis());
    }

    public void hurry() {
        queue.hurry();
    }

    /** The controller has changed the table's leaders or its committer. */
    public void onPlacement(boolean newCommitter) {
        markedVersion = 0;
        if (newCommitter) {
            queue.sendAgain();
        }
    }

    public void tick(Root known, Supplier<Office> committer) {
        if (queue.settle(known) > 0 || known.version() != markedVersion) {
            source.markDurable(Tables.ID, known.ends());
            markedVersion = known.version();
        }
        queue.toSend(world.nowMillis()).forEach(attempt -> send(attempt, committer.get()));
        long backlogBytes = source.backlogBytes(Tables.ID);
        if (queue.shouldTake(new SealQueue.Load(backlogBytes, backlogBytes, source.pressure()), world.nowMillis())) {
            try (Unsealed taken = source.unsealed(Tables.ID, queue.marks(known), table.settings.sealMaxBytes())
                    .join()) {
                seal(known, taken);
            }
        }
    }

    private void send(SealQueue.Attempt attempt, Office office) {
        LongConsumer reply = version -> world.later(() -> {
            if (version == Office.NO_ANSWER || world.fails()) {
                queue.unanswered(attempt, world.nowMillis());
            } else {
                queue.answered(attempt, version);
            }
        });
        world.later(
                world.fails() ? () -> reply.accept(Office.NO_ANSWER) : () -> office.enqueue(attempt.append(), reply));
    }

    private void seal(Root known, Unsealed taken) {
        long bytes = taken.rows().batches().stream()
                .mapToLong(batch -> batch.batch().sizeBytes())
                .sum();
        List<PartitionState> deltas = taken.deltas();
        long sealId = queue.taken(Change.Span.of(deltas), bytes, world.nowMillis());
        if (deltas.isEmpty()) {
            return;
        }
        List<Row> rows = world.rowsOf(taken.rows());
        DataFile file = rows.isEmpty() ? null : table.upload(known, 0, nodeId, rows);
        world.later(() -> {
            if (world.fails()) {
                queue.failed(sealId, world.nowMillis());
                return;
            }
            queue.uploaded(sealId, Tables.append(deltas, file));
            if (table.bug == Bug.DURABLE_ON_UPLOAD) {
                List<LogMark> ends = new ArrayList<>(known.ends());
                deltas.forEach(delta -> ends.set(delta.partition(), delta.to()));
                source.markDurable(Tables.ID, ends);
            }
        });
    }
}
