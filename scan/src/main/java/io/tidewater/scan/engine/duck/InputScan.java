package io.tidewater.scan.engine.duck;

import io.tidewater.scan.engine.EngineLauncher;
import io.tidewater.scan.engine.wire.EngineRequest;
import io.tidewater.scan.engine.wire.InputChunk;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One scan of a source, which fills DuckDB's chunks from the node's input chunks. Threads take turns to fill theirs.
 */
final class InputScan {
    private final EngineCall call;
    private final int scan;
    private final int slot;
    private final EngineRequest.Source source;

    /** The vectors of a chunk that are real columns. DuckDB asks for a virtual one to count rows. */
    private final int[] vectors;

    private final List<Integer> columns;
    private @Nullable CompletableFuture<InputChunk> coming;
    private @Nullable InputChunk inputChunk;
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

    /** One of DuckDB's chunks never spans two input chunks, which also bounds the text in it. */
    synchronized void fill(long chunk) {
        int droppedBytes = copyInto(chunk);
        if (droppedBytes > 0) {
            GcTrigger.dropped(droppedBytes);
        }
    }

    /** Returns the size of the input chunk if it is done with that. */
    private int copyInto(long chunk) {
        if (hasEnded) {
            Duck.DATA_CHUNK_SET_SIZE.call(chunk, 0);
            return 0;
        }
        if (inputChunk == null) {
            inputChunk = (coming == null ? call.ask(scan, slot, columns) : coming).join();
            nextRow = 0;
            boolean isSmall = inputChunk.batch().sizeBytes() < EngineLauncher.LARGE_BYTES;
            coming = source.isAtHand() && isSmall && !inputChunk.isLast() ? call.ask(scan, slot, columns) : null;
        }
        int count = Math.min(Duck.VECTOR_ROWS, inputChunk.rowCount() - nextRow);
        try (Arena arena = Arena.ofConfined()) {
            for (int index = 0; count > 0 && index < vectors.length; index++) {
                new VectorWriter(Duck.DATA_CHUNK_GET_VECTOR.call(chunk, vectors[index]), arena)
                        .copy(inputChunk.batch().column(index), nextRow, count);
            }
        }
        nextRow += count;
        Duck.DATA_CHUNK_SET_SIZE.call(chunk, count);
        if (nextRow < inputChunk.rowCount()) {
            return 0;
        }
        int bytes = inputChunk.batch().sizeBytes();
        hasEnded = inputChunk.isLast();
        inputChunk = null;
        return bytes;
    }
}
