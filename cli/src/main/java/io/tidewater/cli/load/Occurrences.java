package io.tidewater.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.batch.ColumnBatch;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** Numbers a file's equal rows, from 1. It forgets the rows that it has not met for longest, so a number can be too low, but never too high. */
final class Occurrences {
    /** About 20 MB. */
    private static final int MAX_ROWS = 250_000;

    private final LinkedHashMap<UUID, Long> counts = new LinkedHashMap<>(16, 0.75f, true);

    /** For the file's next rows. */
    List<Long> of(RowSearch.Rows rows) {
        return IntStream.range(rows.from(), rows.to())
                .mapToObj(row -> next(digestOf(rows.batch(), row)))
                .toList();
    }

    private long next(UUID row) {
        long count = counts.merge(row, 1L, Long::sum);
        if (counts.size() > MAX_ROWS) {
            counts.pollFirstEntry();
        }
        return count;
    }

    /** It leaves nulls out, as a batch leaves out a column that has nothing else. */
    private static UUID digestOf(ColumnBatch batch, int row) {
        StringBuilder values = new StringBuilder();
        for (int index = 0; index < batch.columnCount(); index++) {
            Object value = batch.column(index).valueAt(row);
            if (value != null) {
                String text = value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : value.toString();
                values.append(batch.fieldId(index))
                        .append(':')
                        .append(text.length())
                        .append(':')
                        .append(text);
            }
        }
        return UUID.nameUUIDFromBytes(values.toString().getBytes(UTF_8));
    }
}
