package io.tidewater.sql.run;

import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Lets one node's statements on a table run one at a time, in the order of their arrival. Any thread may call. */
final class TableLocks {
    /** @param leave must be run, also by a statement that has stopped waiting */
    record Turn(CompletableFuture<Boolean> start, Runnable leave) {}

    /** By the table's name in lower case, what completes once all statements so far have left. */
    private final Map<String, CompletableFuture<Boolean>> lines = new ConcurrentHashMap<>();

    Turn join(String table) {
        String name = table.toLowerCase(Locale.ROOT);
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        CompletableFuture<Boolean> last = lines.put(name, end);
        CompletableFuture<Boolean> start = last == null ? CompletableFuture.completedFuture(true) : last;
        return new Turn(start, () -> {
            var _ = start.thenRun(() -> {
                lines.remove(name, end);
                end.complete(true);
            });
        });
    }
}
