package io.tidewater.cli.load;

import io.tidewater.core.batch.ColumnVector;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * The rows of a file that make one batch. Any thread may read them.
 *
 * @param vectors by index, the columns that never become text. The rows have nulls in their place
 */
record Chunk(int size, IntFunction<FileRow> rows, Map<Integer, ColumnVector> vectors) {
    static Chunk of(List<FileRow> rows) {
        return new Chunk(rows.size(), rows::get, Map.of());
    }

    FileRow row(int index) {
        return rows.apply(index);
    }
}
