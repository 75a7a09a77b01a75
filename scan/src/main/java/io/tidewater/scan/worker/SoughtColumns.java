package io.tidewater.scan.worker;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.core.schema.Column;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Learns by which columns, other than a table's key, {@code =} and {@code IN} find few rows. A task <em>seeks</em> by such a column
 * as it does by the key. No answer depends on it. Any thread may call.
 */
final class SoughtColumns {
    /** If more than one row in so many is wanted, DuckDB is better off reading them all. */
    private static final int SELECTIVE_ROWS = 32;
    /** Fewer rows say nothing. */
    private static final long LEAST_ROWS = 4_096;
    /** Earlier rows count half once so many have been read. */
    private static final long REMEMBERED_ROWS = 16 << 20;

    private static final int MAX_COLUMNS = 4_096;

    private record Field(long tableId, int fieldId) {}

    private record Tally(long read, long found) {
        static final Tally NONE = new Tally(0, 0);

        Tally plus(Tally more) {
            int shift = read > REMEMBERED_ROWS ? 1 : 0;
            return new Tally((read >> shift) + more.read, (found >> shift) + more.found);
        }

        /** One that is unknown counts as the best, so that it is tried. */
        double share() {
            return read < LEAST_ROWS ? 0 : (double) found / read;
        }
    }

    /** Tasks measure only a column that they seek by, so one that has been ruled out is tried again once it is forgotten. */
    private final Cache<Field, Tally> tallies = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_COLUMNS)
            .expireAfterWrite(Duration.ofMinutes(1))
            .build();

    /** Of the columns whose values a filter names, the one to seek by, if any may be worth it. */
    @Nullable
    Column choose(long tableId, List<Column> named) {
        return named.stream()
                .filter(column -> column.fieldId() >= Column.FIRST_USER_FIELD_ID)
                .min(Comparator.comparingDouble(
                        column -> tallyOf(tableId, column).share()))
                .filter(column -> tallyOf(tableId, column).share() * SELECTIVE_ROWS <= 1)
                .orElse(null);
    }

    /** Whether the column has been seen to find few rows, so that an index or a sorted copy would pay. */
    boolean isSelective(long tableId, Column column) {
        Tally tally = tallyOf(tableId, column);
        return tally.read() >= LEAST_ROWS && areFew(tally.found(), tally.read());
    }

    static boolean areFew(long found, long read) {
        return found * SELECTIVE_ROWS <= read;
    }

    /** For rows that were read without the help of an index or a sorted copy. */
    void note(long tableId, Column column, long read, long found) {
        if (read > 0) {
            tallies.asMap().merge(new Field(tableId, column.fieldId()), new Tally(read, found), Tally::plus);
        }
    }

    private Tally tallyOf(long tableId, Column column) {
        return tallies.asMap().getOrDefault(new Field(tableId, column.fieldId()), Tally.NONE);
    }
}
