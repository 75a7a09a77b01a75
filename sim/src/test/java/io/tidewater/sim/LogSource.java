package io.tidewater.sim;

import static io.tidewater.log.sim.World.TABLE;

import io.tidewater.log.sim.SimNode;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.SealSource;
import io.tidewater.spi.log.UnsealedRecords;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/** A simulated node's log, as its sealer meets it. It may be called only while the node runs. */
record LogSource(SimNode node) implements SealSource {
    @Override
    public CompletableFuture<UnsealedRecords> unsealed(long tableId, Map<Integer, LogMark> after, Limit limit) {
        return CompletableFuture.completedFuture(node.log().reader().unsealed(TABLE, after, limit));
    }

    @Override
    public long backlogBytes(long tableId, IntPredicate partitions) {
        return node.log().reader().sealableBytes(TABLE, partitions);
    }

    @Override
    public double pressure() {
        return node.log().load().fill();
    }

    @Override
    public void markDurable(long tableId, List<LogMark> ends) {
        node.step(log -> log.markDurable(TABLE, ends));
    }
}
