package io.tidewater.derived.store;

import io.tidewater.core.Deadline;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.objects.FailedDeletes;
import io.tidewater.spi.task.Task;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;

/**
 * Deletes the objects of views, indexes and tables that were dropped. An object is written only after its definition
 * exists. So it is garbage if a state that was read after the listing lacks that definition, unless the store has
 * become another cluster's, as after a restore.
 */
public final class DroppedStageSweeper implements Task.Step {
    private static final long REFRESH_MILLIS = 10_000;

    private final Cluster cluster;
    private final StageObjects listing;
    private final BiPredicate<ClusterState, StageId> isDefined;
    private final BiFunction<ClusterState, Long, Set<String>> inherited;
    private final long waitMillis;
    private final AtomicBoolean lateUploads = new AtomicBoolean();

    /** @param inherited gives, for a table, keys that its stages need though they lie in other folders. It may block and fail */
    public DroppedStageSweeper(
            Cluster cluster,
            StageObjects listing,
            BiPredicate<ClusterState, StageId> isDefined,
            BiFunction<ClusterState, Long, Set<String>> inherited,
            long waitMillis) {
        this.inherited = inherited;
        this.cluster = cluster;
        this.listing = listing;
        this.isDefined = isDefined;
        this.waitMillis = waitMillis;
    }

    /** Uploads that were under way at a drop may land after the next run, so one more must follow it. */
    public void expectLateUploads() {
        lateUploads.set(true);
    }

    @Override
    public long run() {
        return sweep(StageId.ROOT) || lateUploads.getAndSet(false) ? waitMillis : Task.SLEEP;
    }

    /** The same for one table, at once. Any thread may call. */
    public void sweep(long tableId) {
        sweep(String.format(Locale.ROOT, "%s%x/", StageId.ROOT, tableId));
    }

    /** Returns whether it found any garbage. */
    private boolean sweep(String prefix) {
        List<StageId> dropped = storedStages(prefix);
        dropped.removeIf(stage -> isDefined.test(cluster.state(), stage));
        if (dropped.isEmpty()) {
            return false;
        }
        Deadline deadline = Deadline.afterMillis(REFRESH_MILLIS);
        ClusterState current = deadline.await(cluster.refresh(deadline));
        FailedDeletes undeleted = FailedDeletes.NONE;
        Map<Long, Set<String>> needed = new HashMap<>();
        boolean hasFound = false;
        for (StageId stage : dropped) {
            if (!isDefined.test(current, stage)) {
                List<String> keys = new ArrayList<>(listing.keys(stage));
                keys.removeIf(
                        needed.computeIfAbsent(stage.tableId(), table -> inherited.apply(current, table))::contains);
                hasFound |= !keys.isEmpty();
                Deadline confirming = Deadline.afterMillis(REFRESH_MILLIS);
                confirming.await(cluster.confirmStore(confirming));
                undeleted = undeleted.plus(listing.delete(keys));
            }
        }
        undeleted.requireNone();
        return hasFound;
    }

    private List<StageId> storedStages(String prefix) {
        List<StageId> stages = new ArrayList<>();
        String after = "";
        for (List<String> page = listing.page(prefix, after); !page.isEmpty(); page = listing.page(prefix, after)) {
            page.stream().flatMap(key -> StageId.ofKey(key).stream()).distinct().forEach(stages::add);
            // The tilde sorts after every name in a stage's folder, so the next page starts at the next stage.
            after = StageId.ofKey(page.getLast())
                    .map(stage -> stage.prefix() + "~")
                    .orElse(page.getLast());
        }
        return stages;
    }
}
