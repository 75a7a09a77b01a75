package io.tidewater.cli.load;

import java.io.IOException;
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
    private static final int MAX_AT_ONCE = 4;

    private Chunks() {}

    /** Reading fails with an {@link UncheckedIOException}. */
    static Stream<List<Row>> of(Records records) {
        return Stream.generate(() -> next(records)).takeWhile(chunk -> !chunk.isEmpty());
    }

    /** The results keep the chunks' order. */
    static <R> Gatherer<List<Row>, ?, R> mapping(Function<List<Row>, R> work) {
        return Gatherers.mapConcurrent(MAX_AT_ONCE, work);
    }

    private static List<Row> next(Records records) {
        List<Row> rows = new ArrayList<>();
        try {
            for (long weight = 0; weight < CHUNK_BYTES; ) {
                Row row = records.next();
                if (row == null) {
                    break;
                }
                rows.add(row);
                List<@Nullable String> own = row.values()
                        .subList(records.folderColumnCount(), row.values().size());
                weight += BYTES_PER_VALUE * (1L + own.size());
                for (String field : own) {
                    weight += field == null ? 0 : field.length();
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
        return rows;
    }
}
