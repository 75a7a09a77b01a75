package io.tidewater.lake.upkeep;

import io.tidewater.core.Deadline;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.table.StoredObject;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Set;

/**
 * Compares a listing with the objects that a table's definition names. It deletes what failed statements and conversions have left,
 * and puts back what the store lacks, as after it was copied during a DELETE. Calls block.
 */
record DefinitionSweep(CommitterTerm duty) {
    /** @param stored the catalog's definition from before the listing */
    void run(TableDefinition stored, Set<String> listed) {
        TablePlacement placement = duty.cluster().state().tables().get(duty.tableId());
        if (placement == null) {
            return;
        }
        // The two can differ for long if an old record or pointer has been put back.
        TableDefinition published = placement.definition();
        List<String> orphans = listed.stream()
                .filter(key -> isOrphan(key, stored) && isOrphan(key, published))
                .toList();
        // The listing may be older than the object.
        List<String> absent = duty.backgroundStore()
                .absent(
                        published
                                .objects()
                                .map(StoredObject::key)
                                .filter(key -> !listed.contains(key))
                                .toList(),
                        CommitterTerm.STORE_TIMEOUT_MILLIS);
        published
                .objects()
                .filter(object -> absent.contains(object.key()))
                .forEach(duty.catalog().definitionObjects()::putBack);
        if (!orphans.isEmpty()) {
            duty.committer().confirmNotFenced();
            duty.backgroundStore()
                    .delete(orphans, Deadline.afterMillis(CommitterTerm.STORE_TIMEOUT_MILLIS))
                    .requireNone();
        }
    }

    /**
     * Whether neither this definition nor any later one names the object. A schema version is made only once, and a DELETE is converted
     * only once, so no edit that is under way can be overtaken, however long it takes.
     */
    private static boolean isOrphan(String key, TableDefinition table) {
        long version = ObjectKeys.version(key);
        if (version > table.schema().version()) {
            return false;
        }
        if (key.startsWith(ObjectKeys.erasures(table.id()))) {
            // Reads may use a condition until its ERASE is scrubbed.
            return version <= table.erasures().scrubbed() || !table.erasures().made((int) version);
        }
        return table.deletions().stream()
                .filter(deletion -> deletion.schemaVersion() == version)
                .noneMatch(deletion -> deletion.needsConversion()
                        || deletion.object()
                                .filter(object -> object.key().equals(key))
                                .isPresent());
    }
}
