package io.tidewater.scan.engine.duck;

import io.tidewater.scan.engine.EngineLauncher;
import io.tidewater.scan.engine.wire.Portion;
import io.tidewater.scan.engine.wire.Request;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One scan of a source, which fills DuckDB's chunks from the node's portions. Threads take turns to fill theirs. */
final class InputScan {
    private final Call call;
    private final int scan;
    private final int slot;
    private final Request.Source source;

    /** The vectors of a chunk that are real columns. DuckDB asks for a virtual one to count rows. */
    private final int[] vectors;

    private final List<Integer> columns;
    private @Nullable CompletableFuture<Portion> coming;
    private @Nullable Portion portion;
    private int nextRow;
    private boolean hasEnded;

    InputScan(Relations relations, int slot, long[] projection) {
        this.call = relations.call();
        this.scan = call.newScan();
        this.slot = slot;
        this.source = relations.source(slot);
        vectors = IntStream.range(0, projection.length)
                .filter(index -> projection[index] >= 0
                        && projection[index] < source.columns().size())
                .toArray();
        columns =
                IntStream.of(vectors).mapToObj(index -> (int) projection[index]).toList();
    }

    /** A chunk never spans portions, which also bounds the text in it. */
    synchronized void fill(long chunk) {
        int droppedBytes = copyInto(chunk);
        if (droppedBytes > 0) {
            Garbage.dropped(droppedBytes);
        }
    }

    /** Returns the size of the portion if it is done with that. */
    private int copyInto(long chunk) {
        if (hasEnded) {
            Duck.DATA_CHUNK_SET_SIZE.call(chunk, 0);
            return 0;
        }
        if (portion == null) {
            portion = (coming == null ? call.ask(scan, slot, columns) : coming).join();
            nextRow = 0;
            boolean isSmall = portion.batch().sizeBytes() < EngineLauncher.LARGE_BYTES;
            coming = source.isAtHand() && isSmall && !portion.isLast() ? call.ask(scan, slot, columns) : null;
        }
        int count = Math.min(Duck.VECTOR_ROWS, portion.rowCount() - nextRow);
        try (Arena arena = Arena.ofConfined()) {
            for (int index = 0; count > 0 && index < vectors.length; index++) {
                new VectorWriter(Duck.DATA_CHUNK_GET_VECTOR.call(chunk, vectors[index]), arena)
                        .copy(portion.batch().column(index), nextRow, count);
            }
        }
        nextRow += count;
        Duck.DATA_CHUNK_SET_SIZE.call(chunk, count);
        if (nextRow < portion.rowCount()) {
            return 0;
        }
        int bytes = portion.batch().sizeBytes();
        hasEnded = portion.isLast();
        portion = null;
        return bytes;
    }
}
