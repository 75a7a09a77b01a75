package io.tidewater.cli.load;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Cuts a file's rows into chunks by their text alone, and works on several chunks at once. */
final class Chunks {
    /** Both are part of a producer's meaning: a resumed file must be cut at the same rows. */
    private static final int CHUNK_BYTES = 1 << 20;

    private static final int BYTES_PER_VALUE = 16;
    private static final int MAX_AT_ONCE = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);

    interface RowSource {
        /** Null at the end, however often it is asked. */
        @Nullable
        FileRow next() throws IOException;
    }

    private Chunks() {}

    /** Reading fails with an {@link UncheckedIOException}. */
    static Stream<Chunk> of(RecordReader records) {
        return Stream.generate(() -> next(records)).takeWhile(chunk -> chunk.size() > 0);
    }

    /** The results keep the chunks' order. */
    static <C, R> Gatherer<C, ?, R> mapping(Function<C, R> work) {
        return Gatherers.mapConcurrent(MAX_AT_ONCE, work);
    }

    static Chunk cut(RowSource source) throws IOException {
        List<FileRow> rows = new ArrayList<>();
        for (long weight = 0; weight < CHUNK_BYTES; ) {
            FileRow row = source.next();
            if (row == null) {
                break;
            }
            rows.add(row);
            weight += BYTES_PER_VALUE * (1L + row.width());
            for (int index = 0; index < row.width(); index++) {
                String field = row.value(index);
                weight += field == null ? 0 : field.length();
            }
        }
        return Chunk.of(rows);
    }

    private static Chunk next(RecordReader records) {
        try {
            if (Thread.currentThread().isInterrupted()) {
                throw new InterruptedIOException("the load was stopped");
            }
            return records.nextChunk();
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }
}
