package io.tidewater.core.protocol;

import static java.util.Objects.requireNonNull;

import io.tidewater.core.Token;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How far each stage of a table has got, by the stage's name. */
public record Watermarks(Map<String, Stage> stages) {
    /** Stands for a position that cannot be proved now. */
    public static final long UNPROVEN = -1;

    /**
     * One stage's watermarks.
     *
     * @param token null if any position is {@link #UNPROVEN}
     * @param behind worst first
     */
    public record Stage(@Nullable Token token, long[] positions, List<Laggard> behind) {}

    /** @param tableId decides over the name. A request without it is refused */
    public record Request(String table, @Nullable Long tableId, int timeoutMillis) {
        public Request {
            requireNonNull(table, "table");
        }
    }
}
