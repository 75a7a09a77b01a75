package io.tidewater.lake.commit;

import io.tidewater.lake.commit.Committer.Verdict;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The seals that were queued while their files were still on the way to the store. A sealer proposes such a seal as usual once the
 * file is there, which ends the commit's wait for it. This only saves time: the commit still looks for the file. Any thread may call.
 */
final class AnnouncedSeals {
    /** How long after its own uploads a commit waits for those of sealers. */
    private static final long PATIENCE_MILLIS = 400;

    private record Announced(CompletableFuture<Boolean> uploaded, CompletableFuture<Verdict> verdict) {}

    private final Map<List<String>, Announced> byUploads = new ConcurrentHashMap<>();

    void add(TableUpdate change, CompletableFuture<Verdict> verdict) {
        byUploads.put(change.uploads(), new Announced(new CompletableFuture<>(), verdict));
        verdict.whenComplete((_, _) -> byUploads.remove(change.uploads()));
    }

    /** The coming verdict on this seal, or null if no commit waits for it. */
    @Nullable
    CompletableFuture<Verdict> confirm(TableUpdate change) {
        Announced announced = byUploads.remove(change.uploads());
        if (announced == null) {
            return null;
        }
        announced.uploaded().complete(true);
        return announced.verdict();
    }

    /** Blocks for a while, and returns the changes that are still not confirmed. Their proposals will be judged by themselves. */
    List<TableUpdate> awaitUploads(List<TableUpdate> changes) {
        CompletableFuture.allOf(changes.stream()
                        .map(change -> byUploads.get(change.uploads()))
                        .filter(Objects::nonNull)
                        .map(Announced::uploaded)
                        .toArray(CompletableFuture[]::new))
                .completeOnTimeout(null, PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                .join();
        return changes.stream()
                .filter(change -> byUploads.remove(change.uploads()) != null)
                .toList();
    }
}
