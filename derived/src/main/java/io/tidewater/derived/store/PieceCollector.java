package io.tidewater.derived.store;

import io.tidewater.spi.objects.FailedDeletes;
import io.tidewater.spi.task.Task;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Deletes one stage's pieces that its manifest does not name: those that were merged away, and uploads that were never
 * entered. It first makes the manifest refuse their keys, so no commit, however late, can name a deleted piece. The wait
 * between two runs only spares queries that are reading them from having to start again.
 */
public final class PieceCollector implements Task.Step {
    private final StageId id;
    private final StageObjects listing;
    private final Supplier<Manifest> manifest;
    private final Function<Edit, Manifest> commit;
    private final Supplier<Set<String>> pages;
    private final LongSupplier oldestInUse;
    private final long waitMillis;

    /** What the manifest did not name at the last run. */
    private List<String> suspects = List.of();

    /**
     * @param pages reads from the store which pages the manifest names
     * @param oldestInUse the version from which on keys may belong to work that is still under way
     */
    public PieceCollector(
            StageId id,
            StageObjects listing,
            Supplier<Manifest> manifest,
            Function<Edit, Manifest> commit,
            Supplier<Set<String>> pages,
            LongSupplier oldestInUse,
            long waitMillis) {
        this.pages = pages;
        this.oldestInUse = oldestInUse;
        this.id = id;
        this.listing = listing;
        this.manifest = manifest;
        this.commit = commit;
        this.waitMillis = waitMillis;
    }

    @Override
    public long run() {
        FailedDeletes undeleted = FailedDeletes.NONE;
        if (!suspects.isEmpty()) {
            long newest =
                    suspects.stream().mapToLong(StageId::birthVersion).max().orElseThrow();
            Manifest fenced = commit.apply(new Edit.Admit(Math.min(newest + 1, oldestInUse.getAsLong())));
            undeleted = listing.delete(unnamed(suspects, fenced).stream()
                    .filter(key -> StageId.birthVersion(key) < fenced.oldestAdmitted())
                    .toList());
        }
        suspects = unnamed(listing.keys(id), manifest.get());
        if (undeleted.reasons().keySet().containsAll(suspects)) {
            // With new suspects, a quick retry would cut their wait short.
            undeleted.requireNone();
        }
        return suspects.isEmpty() ? Task.SLEEP : waitMillis;
    }

    private List<String> unnamed(List<String> keys, Manifest known) {
        Set<String> named = new HashSet<>(known.keys());
        if (keys.stream().anyMatch(key -> key.endsWith(StageId.PAGE_SUFFIX))) {
            named.addAll(pages.get());
        }
        return keys.stream()
                .filter(key -> StageId.birthVersion(key) >= 0 && !named.contains(key))
                .toList();
    }
}
