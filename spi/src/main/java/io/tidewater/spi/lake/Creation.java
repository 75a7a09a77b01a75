package io.tidewater.spi.lake;

import io.tidewater.core.Since;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * One producer's attempts to CREATE TABLE AS under one name. An attempt enters itself here before it names its staging table, so a retry
 * finds that table under any later name.
 */
@Since(Creation.LEVEL)
public record Creation(List<Attempt> attempts) {
    public static final int LEVEL = 8;
    public static final Creation NONE = new Creation(List.of());

    /** @param checksum its statement's */
    public record Attempt(long tableId, int checksum) {}

    /**
     * With one more attempt.
     *
     * @param isGone whether an earlier attempt's table has been erased
     */
    public Creation with(Attempt attempt, LongPredicate isGone) {
        return attempts.contains(attempt)
                ? this
                : new Creation(
                        Stream.concat(attempts.stream().filter(old -> !isGone.test(old.tableId)), Stream.of(attempt))
                                .toList());
    }
}
