package io.tidewater.log;

import io.tidewater.core.Deadline;
import io.tidewater.spi.lake.StateReader;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** Hands the catalog's state to the log's thread one small piece at a time, so that pings and writes get in between. */
record PacedReader(StateReader reader, Executor logThread, long timeoutMillis) implements StateReader {
    private static final int PRODUCERS_PER_PIECE = 512;

    @Override
    public boolean onEnds(List<LogMark> ends) {
        return ask(() -> reader.onEnds(ends));
    }

    @Override
    public boolean onDeltas(List<PartitionState> deltas) {
        List<PartitionState> gathered = new ArrayList<>();
        int size = 0;
        for (PartitionState delta : deltas) {
            for (PartitionState piece : delta.pieces(PRODUCERS_PER_PIECE)) {
                gathered.add(piece);
                size += 1 + piece.producers().size();
                if (size > PRODUCERS_PER_PIECE) {
                    if (!pass(gathered)) {
                        return false;
                    }
                    gathered = new ArrayList<>();
                    size = 0;
                }
            }
        }
        return pass(gathered);
    }

    private boolean pass(List<PartitionState> pieces) {
        return ask(() -> reader.onDeltas(pieces));
    }

    private boolean ask(BooleanSupplier step) {
        CompletableFuture<Boolean> answer = new CompletableFuture<>();
        logThread.execute(() -> answer.complete(step.getAsBoolean()));
        return Deadline.afterMillis(timeoutMillis).await(answer);
    }
}
