package io.tidewater.lake.commit;

import io.tidewater.core.Deadline;
import io.tidewater.lake.format.CommitId;
import io.tidewater.lake.format.Root;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The next version, which is planned and uploaded while the pointer still moves to its base. That proves nothing: all checks of its
 * commit follow once the base has passed its own. If it is not used, it is garbage like the uploads of any commit that lost.
 */
final class HeadStart<T> {
    private final CommitId base;
    private final TableDefinition table;
    private final List<Change> changes;
    private final CompletableFuture<Optional<T>> uploaded;

    /** @param upload blocks, and gives nothing if the changes make no new version */
    HeadStart(Root base, TableDefinition table, List<Change> changes, Supplier<Optional<T>> upload) {
        this.base = base.snapshot().commit();
        this.table = table;
        this.changes = changes;
        this.uploaded = CompletableFuture.supplyAsync(upload, Thread::startVirtualThread);
    }

    /** Blocks for the uploads, if they are of just this commit. */
    Optional<T> awaitIfOf(Root actualBase, TableDefinition actualTable, List<Change> actualChanges) {
        return actualBase.snapshot().commit().equals(base)
                        && actualTable.revision() == table.revision()
                        && actualChanges.equals(changes)
                ? Deadline.awaitWithoutLimit(uploaded)
                : Optional.empty();
    }
}
