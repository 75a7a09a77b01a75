package io.tidewater.lake.commit;

import io.tidewater.core.Deadline;
import io.tidewater.spi.objects.ObjectStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Asks the store which of a commit's objects it lacks. A commit waits for the slowest answer, so one that a writer waits for sends
 * each request twice at once and takes the first answer. See journal/store-path.md.
 */
final class Looks {
    /** With more keys, the second requests would take the first ones' places. */
    private static final int MAX_DOUBLED_KEYS = 32;

    private Looks() {}

    /** Blocks. Each request has this much time. */
    static List<String> absent(ObjectStore store, List<String> keys, boolean hurried, long timeoutMillis) {
        if (!hurried || keys.size() > MAX_DOUBLED_KEYS || store.isSlow()) {
            return store.absent(keys, timeoutMillis);
        }
        List<CompletableFuture<List<String>>> answers = keys.stream()
                .map(key -> firstOfTwo(() -> store.absent(List.of(key), timeoutMillis)))
                .toList();
        return answers.stream()
                .flatMap(answer -> Deadline.awaitWithoutLimit(answer).stream())
                .toList();
    }

    /** The slower one is left to finish, since cancelling it would close its connection. */
    private static <T> CompletableFuture<T> firstOfTwo(Supplier<T> request) {
        return CompletableFuture.supplyAsync(request, Thread::startVirtualThread)
                .applyToEither(CompletableFuture.supplyAsync(request, Thread::startVirtualThread), answer -> answer);
    }
}
