package io.tidewater.lake.upkeep;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.catalog.PinnedVersion;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.commit.RetiredObject;
import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.seal.PendingSeals;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sees every object of a table deleted that was written before it began, unless the table still needs it. It does not wait for the
 * {@link OrphanFileSweeper}, nor for long-lived snapshots to run out. One thread at a time calls it, and calls block.
 */
final class StoreScrub implements Supplier<String> {
    private final CommitterTerm duty;
    private final Garbage garbage;
    private final KeyDirectoryKeeper directories;
    private final LongSupplier oldestRunningBasis;

    /** All that was written before it began has a lower basis. It is 0 at first. */
    private long firstCleanVersion;

    /** Null until the objects have been listed. */
    private @Nullable Set<String> left;

    private long listedVersion;

    StoreScrub(CommitterTerm duty, Garbage garbage, KeyDirectoryKeeper directories, LongSupplier oldestRunningBasis) {
        this.directories = directories;
        this.duty = duty;
        this.garbage = garbage;
        this.oldestRunningBasis = oldestRunningBasis;
    }

    /** Does what it can, and says what it waits for. That is empty once it is done. */
    @Override
    public String get() {
        if (firstCleanVersion == 0) {
            duty.committer().commit(new TableUpdate.EndSnapshots());
            try (PinnedVersion current = pinCurrent()) {
                firstCleanVersion = current.root().version();
            }
        }
        if (left == null) {
            // Condemned, they would have to be made again.
            if (Math.min(
                            oldestRunningBasis.getAsLong(),
                            PendingSeals.oldestBasis(
                                    duty.node().peers(), duty.cluster().state(), duty.tableId()))
                    < firstCleanVersion) {
                return "earlier seals and merges to end";
            }
            duty.committer().commit(new TableUpdate.Condemn(firstCleanVersion));
            Set<String> unnamed = listCondemned();
            // A snapshot from before the listing would keep the files that have been merged since, for an hour.
            duty.committer().commit(new TableUpdate.EndSnapshots());
            left = unnamed;
        }
        if (left.stream().noneMatch(garbage::contains)) {
            // The garbage has room for only so many.
            Set<String> stored = new HashSet<>();
            Set<String> wanted = left;
            new TableStore(duty.backgroundStore())
                    .forEachPage(
                            ObjectKeys.table(duty.tableId()),
                            CommitterTerm.STORE_TIMEOUT_MILLIS,
                            keys -> keys.stream().filter(wanted::contains).forEach(stored::add));
            garbage.add(stored.stream().map(RetiredObject::of).toList(), listedVersion);
            left = stored;
        }
        boolean areKeysGone = directories.isCleanSince(firstCleanVersion);
        return left.isEmpty()
                ? areKeysGone ? "" : "the days' directories of keys to be replaced"
                : String.format(
                        Locale.ROOT,
                        "%,d replaced objects to be deleted, after gc.grace and once no query, node that is down, backup or outside reader may need them",
                        left.stream().filter(garbage::contains).count());
    }

    private Set<String> listCondemned() {
        try (PinnedVersion current = pinCurrent()) {
            Root root = current.root();
            if (root.condemnedBelow() < firstCleanVersion) {
                throw new TidewaterException(
                        ErrorCode.UNAVAILABLE, "The table's earlier objects are not condemned yet");
            }
            Set<String> found = new HashSet<>();
            OrphanFileSweeper.forEachUnnamed(duty, current.known(), _ -> {}, key -> {
                if (Garbage.isCondemned(key, root)) {
                    found.add(key);
                }
            });
            listedVersion = root.version();
            garbage.add(found.stream().map(RetiredObject::of).toList(), listedVersion);
            return found;
        }
    }

    private PinnedVersion pinCurrent() {
        return duty.catalog().pinCurrent(duty.tableId(), Deadline.afterMillis(CommitterTerm.STORE_TIMEOUT_MILLIS));
    }
}
