package io.tidewater.cuts;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ProducerNames;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.EditStore;
import io.tidewater.spi.lake.TableEdits;
import io.tidewater.spi.table.Edit;
import io.tidewater.spi.table.EditLog;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/**
 * Tells every read how many of a table's edits it must have. The count is the generation of a producer that no client can name. A
 * generation only rises, and is replicated and read under a lease, so it needs neither the store nor the committer. Whoever reads the
 * count first raises it to the edits that its own node knows of, so no later read lacks one that an earlier read had. Nothing here blocks.
 */
final class AnnouncedEdits {
    private static final String COUNTER = ProducerNames.SEPARATOR + "edits";

    private final ProducerLogs calls;
    private final Catalog catalog;
    private final Executor blocking;

    AnnouncedEdits(ProducerLogs calls, Catalog catalog, Executor blocking) {
        this.calls = calls;
        this.catalog = catalog;
        this.blocking = blocking;
    }

    /** At least every count that was given before this call, on any node, and the edits that this node knows of. */
    CompletableFuture<Integer> count(long tableId, Deadline deadline) {
        int known = catalog.edits().known(tableId).count();
        return (known == 0
                        ? calls.status(tableId, COUNTER, StatusRequest.LATEST_SEQUENCE, null, deadline)
                        : calls.status(tableId, COUNTER, StatusRequest.UNUSED_SEQUENCE, known - 1, deadline))
                .thenApply(WriteStatus::generation);
    }

    /**
     * For a read that may be stale. If the count has not come within its patience, it takes the edits that the catalog has as announced.
     * Those are all that were acknowledged, and no later read lacks one of them.
     *
     * @param mayLag whether the read says that it is behind. If not, it waits on unless the catalog has no other edit
     */
    CompletableFuture<Integer> countOrStored(long tableId, Deadline patience, boolean mayLag, Deadline deadline) {
        return count(tableId, patience)
                .exceptionallyCompose(_ -> catalog.whenCurrent(tableId, deadline)
                        .thenCompose(_ -> {
                            TableEdits known = catalog.edits().known(tableId);
                            return mayLag || known.announced() == known.count()
                                    ? CompletableFuture.completedFuture(known.announced())
                                    : count(tableId, deadline);
                        }));
    }

    /** The cut with so many edits, and so with all that those read. */
    CompletableFuture<Cut> including(Cut cut, int count, Deadline deadline) {
        return count == 0
                ? CompletableFuture.completedFuture(cut)
                : get(cut.tableId(), count, deadline).thenApply(last -> cut.join(last.cutIn(cut.tableId())));
    }

    /** The logs' positions, with that of the rows which so many edits have added. */
    CompletableFuture<long[]> extend(long tableId, long[] ofLogs, int count, Deadline deadline) {
        return count == 0
                ? CompletableFuture.completedFuture(ofLogs)
                : get(tableId, count, deadline).thenApply(last -> last.extend(ofLogs));
    }

    CompletableFuture<Edit> get(long tableId, int number, Deadline deadline) {
        EditStore edits = catalog.edits();
        EditLog known = edits.known(tableId).log();
        return known.isRecent(number)
                ? CompletableFuture.completedFuture(known.get(number, edits.pages(deadline)))
                : CompletableFuture.supplyAsync(
                        () -> edits.require(tableId, number, deadline).get(number, edits.pages(deadline)), blocking);
    }

    /** How many of the first {@code count} can count at a watermark with these positions and this schema version. */
    CompletableFuture<Integer> within(long tableId, long[] positions, int version, int count, Deadline deadline) {
        return countWhile(tableId, edit -> edit.liesWithin(positions, version), count, deadline);
    }

    /** How many of the first {@code count} pass a test that no edit passes after one has failed it. */
    CompletableFuture<Integer> countWhile(long tableId, Predicate<Edit> counts, int count, Deadline deadline) {
        EditStore edits = catalog.edits();
        return count == 0
                ? CompletableFuture.completedFuture(0)
                : get(tableId, count, deadline)
                        .thenCompose(last -> counts.test(last)
                                ? CompletableFuture.completedFuture(count)
                                : CompletableFuture.supplyAsync(
                                        () -> edits.known(tableId)
                                                .log()
                                                .countWhile(counts, count, edits.pages(deadline)),
                                        blocking));
    }
}
