package io.tidewater.lake.upkeep;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.catalog.KnownVersion;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.format.IcebergSnapshot;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Dates the garbage that a listing finds, by the long-lived snapshots that lack it. A listing only shows that an object has left the
 * table by now. With no more than that, every new committer would keep it for another {@code catalog.snapshot_retention}.
 */
final class KeptSnapshots {
    private KeptSnapshots() {}

    /** Adds condemned objects that this version does not name to the garbage. It blocks on the store. */
    static void addFound(CommitterTerm duty, KnownVersion version, Set<String> found, Garbage garbage) {
        Set<String> undated = new HashSet<>(found);
        for (IcebergSnapshot kept : version.root().kept()) {
            if (undated.isEmpty() || kept.version() == version.version()) {
                break;
            }
            try {
                Deadline deadline = Deadline.afterMillis(60 * CommitterTerm.STORE_TIMEOUT_MILLIS);
                Root earlier = new TableStore(duty.backgroundStore()).root(duty.tableId(), kept.commit(), deadline);
                for (String key : goneBy(earlier, version, undated, deadline)) {
                    garbage.addFound(key, earlier);
                    undated.remove(key);
                }
            } catch (TidewaterException e) {
                // A restore brings back only the current version. A later snapshot then dates them.
                if (!TableStore.isMissingOrDamaged(e)) {
                    throw e;
                }
            }
        }
        undated.forEach(key -> garbage.addFound(key, version.root()));
    }

    /** The objects that neither the earlier version nor any later one can name. */
    static Set<String> goneBy(Root earlier, KnownVersion current, Set<String> keys, Deadline deadline) {
        Set<String> gone = keys.stream()
                .filter(key -> Garbage.isCondemned(key, earlier))
                .collect(Collectors.toCollection(HashSet::new));
        gone.removeAll(earlier.metadataKeys());
        if (gone.stream().anyMatch(ObjectKeys::isDataFile)) {
            Set<String> shared = current.root().metadataKeys();
            List<ManifestRef> own = earlier.manifests().stream()
                    .filter(ref -> !shared.contains(ref.key()))
                    .toList();
            current.stream(own, _ -> true, deadline).forEach(entry -> gone.remove(entry.key()));
        }
        return gone;
    }
}
