package io.tidewater.lake;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.catalog.NodeCatalog;
import io.tidewater.lake.catalog.VersionTracker;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.upkeep.RunningWrites;
import io.tidewater.spi.lake.CopyNote;
import io.tidewater.spi.lake.Scrubbing;
import io.tidewater.spi.objects.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The {@link Scrubbing} that the rest of the node sees. */
record LakeScrubbing(Path nodeDirectory, NodeCatalog versions, TableRoles roles, RunningWrites writes)
        implements Scrubbing {
    private static final long TIMEOUT_MILLIS = 10_000;

    @Override
    public int rewrittenErasure(long tableId) {
        return roles.maintenance(tableId).rewrittenErasure();
    }

    @Override
    public void repeatRewrite(long tableId) {
        roles.maintenance(tableId).repeatRewrite();
    }

    @Override
    public Supplier<String> newStoreScrub(long tableId) {
        return roles.maintenance(tableId).newScrub();
    }

    @Override
    public List<CopyNote> copiesBefore(long tableId, int erasure) {
        List<CopyNote> notes = new ArrayList<>();
        versions.store()
                .forEachPage(
                        ObjectKeys.copies(tableId),
                        TIMEOUT_MILLIS,
                        keys -> keys.stream()
                                .flatMap(key -> ObjectKeys.asCopyNote(key).stream())
                                .filter(note -> note.erasure() < erasure)
                                .forEach(notes::add));
        return notes;
    }

    @Override
    public void deleteNotes(List<CopyNote> notes) {
        if (!notes.isEmpty()) {
            versions.store()
                    .objects()
                    .delete(notes.stream().map(ObjectKeys::of).toList(), Deadline.afterMillis(TIMEOUT_MILLIS))
                    .requireNone();
        }
    }

    @Override
    public void deleteConditions(long tableId, int erasure) {
        versions.erasureConditions().deleteThrough(tableId, erasure);
    }

    @Override
    public boolean isGone(long tableId) {
        Deadline deadline = Deadline.afterMillis(TIMEOUT_MILLIS);
        if (!versions.store().hasTombstone(tableId, deadline)) {
            throw new TidewaterException(
                    ErrorCode.NOT_FOUND, "The token is of no table that this cluster has, or has purged");
        }
        // The pointer stays.
        String pointer = ObjectKeys.pointer(tableId);
        ObjectStore store = versions.store().objects();
        return store.listAll(ObjectKeys.table(tableId), "", () -> deadline)
                .allMatch(object -> object.key().equals(pointer)
                        || ObjectKeys.asCopyNote(object.key()).isPresent());
    }

    @Override
    public CompletableFuture<?> whenMergesEnd() {
        return writes.whenEnded();
    }

    @Override
    public boolean scrubVersions(long tableId, int erasure) throws IOException {
        return roles.scrubVersions(tableId, erasure);
    }

    @Override
    public void deleteVersions(long tableId) throws IOException {
        VersionTracker.deleteCopies(nodeDirectory, tableId);
    }
}
