package io.tidewater.sql.run;

import io.tidewater.core.protocol.KeyOwners;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.sql.plan.Arguments;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** A way to answer statements with a {@link CachedPlan}. Rights, tokens and the query log are the {@link ShortReadRouter}'s job. No call blocks. */
public interface ShortReadPath {
    /** One statement, made ready for this path. Any thread may run it. */
    interface Prepared {
        /**
         * Reads at a cut with all that was replicated before this call. It gives null, or throws, if these values do not suit the path,
         * and throws OVERLOADED if its queue refuses the read.
         * The result is empty if the path declines the statement after all. It is cancelled if another path has answered first.
         *
         * @param caller equal for the reads of one client, so that a queue can be fair to each
         */
        @Nullable
        CompletableFuture<Optional<Answer>> run(
                List<@Nullable Object> params, Arguments arguments, Object caller, int timeoutMillis);

        /** Throws OVERLOADED if {@link #run} would, and costs next to nothing. */
        default void checkRoom(Object caller, int timeoutMillis) {}

        /** It may throw as {@link #run} does. */
        default KeyOwners owners(List<@Nullable Object> params, Arguments arguments) {
            return KeyOwners.NONE;
        }
    }

    /** @param lastNode the node that it waited for longest, if that is known */
    record Answer(QueryPage page, @Nullable String lastNode) {}

    /** How the statements that it began have ended. */
    record Counters(LongAdder answered, LongAdder declined, LongAdder refused) {}

    /** Empty if no values would suit the path. */
    Optional<Prepared> prepare(String sql, CachedPlan plan);

    Counters counters();
}
