package io.tidewater.query;

import io.tidewater.core.PositionRanges;
import io.tidewater.core.Token;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.HotTier;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The hot tier without the rows up to a table's last removed ERASE, so that views and indexes take those from rewritten files. */
record UnerasedHotTier(HotTier all, Cluster cluster) implements HotTier {
    @Override
    public HotRows pin(long tableId, PositionRanges wanted) {
        return all.pin(tableId, allowed(tableId, wanted));
    }

    @Override
    public HotRows pin(long tableId, PositionRanges wanted, long enoughBytes) {
        return all.pin(tableId, allowed(tableId, wanted), enoughBytes);
    }

    private PositionRanges allowed(long tableId, PositionRanges wanted) {
        TablePlacement table = cluster.state().tables().get(tableId);
        return table == null ? wanted : table.definition().erasures().hotPartOf(wanted);
    }

    @Override
    public void keepAfter(long tableId, long @Nullable [] positions) {
        all.keepAfter(tableId, positions);
    }

    @Override
    public CompletableFuture<List<Long>> lastRowsBefore(List<Token.Mark> starts) {
        return all.lastRowsBefore(starts);
    }

    @Override
    public long[] ledPositions(long tableId) {
        return all.ledPositions(tableId);
    }

    @Override
    public void onProgress(LongConsumer listener) {
        all.onProgress(listener);
    }
}
