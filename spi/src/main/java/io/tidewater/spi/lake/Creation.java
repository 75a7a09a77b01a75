package io.tidewater.spi.lake;

import io.tidewater.core.Since;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * What is known of one producer's attempts to CREATE TABLE AS under one name. No log can fence them, since the table does not exist yet.
 * An attempt enters itself here before it names its staging table. So a status call that raises the generation either shuts it out, or
 * finds it here and can erase that table.
 *
 * @param generation attempts with a lower one are fenced
 */
@Since(Creation.LEVEL)
public record Creation(int generation, List<Attempt> attempts) {
    public static final int LEVEL = 8;
    public static final Creation NONE = new Creation(0, List.of());

    /**
     * @param revision that of its staging table
     * @param checksum its statement's
     */
    public record Attempt(long tableId, long revision, int generation, int checksum) {}

    /**
     * With one more attempt, unless that is fenced.
     *
     * @param isGone whether an earlier attempt's table has been erased
     */
    public Creation with(Attempt attempt, LongPredicate isGone) {
        return attempt.generation < generation || attempts.contains(attempt)
                ? this
                : new Creation(
                        generation,
                        Stream.concat(attempts.stream().filter(old -> !isGone.test(old.tableId)), Stream.of(attempt))
                                .toList());
    }

    public Creation fencing(int fenced) {
        return new Creation(Math.max(generation, fenced + 1), attempts);
    }
}
