package io.tidewater.lake.sim;

import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.seal.SealChains;
import io.tidewater.lake.seal.SealQueue;
import io.tidewater.lake.testing.Row;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.log.SealSource;
import io.tidewater.spi.log.UnsealedRecords;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Drives one node's {@link SealChains}. Every upload and message is an event that may wait any time or be lost. */
public final class SimulatedSealer {
    private final SimulatedTable table;
    private final SimulatedTable.Dependencies world;
    private final SealSource source;
    private final String nodeId;
    private final SealChains chains;
    private long markedVersion;

    public SimulatedSealer(SimulatedTable table, SealSource source, String nodeId) {
        this.table = table;
        this.world = table.world;
        this.source = source;
        this.nodeId = nodeId;
        this.chains = new SealChains(table.settings, world.nowMillis());
    }

    public void hurry() {
        chains.hurryAll(table.head().boundary().length);
    }

    public void hurry(int partition) {
        chains.hurry(partition, world.nowMillis());
    }

    /** The controller has changed the table's leaders or its committer. */
    public void onPlacement(boolean newCommitter) {
        markedVersion = 0;
        if (newCommitter) {
            chains.queues().forEach(SealQueue::sendAgain);
        }
    }

    public void tick(Root known, Supplier<CommitterRole> committer) {
        if (chains.queues().stream().mapToInt(queue -> queue.settle(known)).sum() > 0
                || known.version() != markedVersion) {
            source.markDurable(Tables.ID, known.ends());
            markedVersion = known.version();
        }
        chains.review();
        for (SealQueue queue : chains.queues()) {
            queue.toSend(world.nowMillis()).forEach(attempt -> send(queue, attempt, committer.get()));
            var load = new SealQueue.Load(
                    source.backlogBytes(Tables.ID, chains.backlogOf(queue)),
                    source.backlogBytes(Tables.ID),
                    source.pressure());
            if (queue.shouldTake(load, world.nowMillis())) {
                var limit = new SealSource.Limit(
                        table.settings.sealMaxBytes(), Long.MAX_VALUE, Long.MAX_VALUE, chains.partitionsOf(queue));
                try (UnsealedRecords taken =
                        source.unsealed(Tables.ID, queue.marks(known), limit).join()) {
                    seal(queue, known, taken);
                }
            }
        }
    }

    private void send(SealQueue queue, SealQueue.Attempt attempt, CommitterRole committerRole) {
        LongConsumer reply = version -> world.later(() -> {
            if (version == CommitterRole.NO_ANSWER || world.fails()) {
                queue.unanswered(attempt, world.nowMillis());
            } else {
                queue.answered(attempt, version);
            }
        });
        world.later(
                world.fails()
                        ? () -> reply.accept(CommitterRole.NO_ANSWER)
                        : () -> committerRole.enqueue(attempt.append(), reply));
    }

    private void seal(SealQueue queue, Root known, UnsealedRecords taken) {
        long bytes = taken.rows().batches().stream()
                .mapToLong(batch -> batch.batch().sizeBytes())
                .sum();
        List<PartitionState> deltas = taken.deltas();
        long sealId = chains.taken(queue, TableUpdate.Span.of(deltas), bytes, taken.isCutShort(), world.nowMillis());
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
