package io.tidewater.scan.split;

import io.tidewater.core.Deadline;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.split.PartProtocol.Claim;
import io.tidewater.scan.split.PartProtocol.Grant;
import io.tidewater.spi.node.Peers;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One run's end of {@link SpreadRows}. It holds the rows back until the coordinator says where they go. One thread uses it. */
final class PartOutlet implements BatchStream {
    /** It tells the coordinator of its rows each time that it has so many more. */
    private static final long CLAIM_BYTES = 256 << 10;

    /** At most what a column's head and padding take in each batch. One batch of all the rows has them only once. */
    private static final int FRAME_BYTES = 32;

    private final Peers peers;
    private final String coordinator;
    private final long runId;
    private final BatchStream rows;
    private final Runnable check;
    private final Queue<ColumnBatch> held = new ArrayDeque<>();
    private boolean hasEnded;

    PartOutlet(Peers peers, String coordinator, long runId, BatchStream rows, Runnable check) {
        this.peers = peers;
        this.coordinator = coordinator;
        this.runId = runId;
        this.rows = rows;
        this.check = check;
    }

    /** Writes all the rows, unless the coordinator takes them. Those are then left to read. */
    void drain(PartSink sink, Deadline deadline) {
        byte[] destination = null;
        while (destination == null && !hasEnded) {
            long bytes = 0;
            long count = 0;
            for (ColumnBatch batch = read();
                    batch != null;
                    batch = bytes < CLAIM_BYTES && count < CLAIM_BYTES ? read() : null) {
                held.add(batch);
                bytes += Math.max(0, batch.sizeBytes() - (batch.columnCount() + 1L) * FRAME_BYTES);
                count += batch.rowCount();
            }
            destination = count == 0
                    ? null
                    : ask(new Claim(runId, bytes, count, 0, null)).destination();
        }
        if (destination != null) {
            byte[] report = sink.write(
                    destination,
                    this,
                    count -> ask(new Claim(runId, 0, 0, count, null)).numbers(),
                    check,
                    deadline);
            var _ = ask(new Claim(runId, 0, 0, 0, report));
        }
    }

    @Override
    public List<ResultColumn> columns() {
        return rows.columns();
    }

    @Override
    public @Nullable ColumnBatch next() {
        return held.isEmpty() ? read() : held.remove();
    }

    @Override
    public void close() {}

    private @Nullable ColumnBatch read() {
        ColumnBatch batch = hasEnded ? null : rows.next();
        hasEnded = batch == null;
        return batch;
    }

    private Grant ask(Claim claim) {
        while (true) {
            check.run();
            Grant grant = Deadline.awaitWithoutLimit(
                    peers.call(coordinator, PartProtocol.CLAIM, claim, PartProtocol.CALL_MILLIS));
            if (!grant.isNotYet()) {
                return grant;
            }
        }
    }
}
