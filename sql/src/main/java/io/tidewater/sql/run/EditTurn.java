package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.lake.EditStore;
import io.tidewater.spi.lake.TableEdits;
import io.tidewater.spi.stage.EditCommits;
import io.tidewater.spi.table.DeletedPositions;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.Edit;
import io.tidewater.spi.table.EditLog;
import io.tidewater.spi.table.StoredObject;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.resolve.ResolveTools;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One statement's turn at editing a table, in which it makes any number of attempts. One thread uses it, and its calls block. */
final class EditTurn implements EditLog.Folder, AutoCloseable {
    /** Sets of positions are merged up to this size. Larger ones gain little by it, and would be written again and again. */
    private static final int MERGED_BYTES = 1 << 20;

    private final long id = ThreadLocalRandom.current().nextLong();
    private final long tableId;
    private final int partitionCount;
    private final EditStore store;
    private final EditCommits commits;
    private final ResolveTools tools;
    private final RunningQuery query;
    private final Deadline deadline;
    private final EditStore.Turn turn;
    private final List<String> uploads = new ArrayList<>();
    private long version;
    private EditLog log = EditLog.EMPTY;
    private @Nullable DeletedPositions imported;

    /** The number under which it last proposed its edit, or 0. */
    private int proposed;

    EditTurn(TableDefinition table, EditCommits commits, ResolveTools tools, RunningQuery query) {
        this.tableId = table.id();
        this.partitionCount = table.partitionCount();
        this.store = tools.catalog().edits();
        this.commits = commits;
        this.tools = tools;
        this.query = query;
        this.deadline = query.deadline();
        this.turn = store.takeTurn(tableId, deadline);
    }

    /** Waits for the turn, and finishes any pending edit. It gives the statement's own edit, if an earlier attempt has landed late.
     *
     * @param patience if given, it waits no longer
     */
    Optional<Edit> beginAttempt(@Nullable Deadline patience) {
        if (patience != null) {
            query.await(turn.start().copy().completeOnTimeout(0L, patience.remainingMillis(), TimeUnit.MILLISECONDS));
            if (!turn.start().isDone()) {
                throw Problem.of(ErrorCode.OVERLOADED, "Another statement is editing the table; run this one again")
                        .withRetryHint()
                        .toException();
            }
        }
        version = query.await(turn.start());
        TableEdits edits = store.ofVersion(tableId, version, deadline);
        while (edits.pending() != null) {
            edits = commits.finishPending(tableId, edits, deadline);
        }
        log = edits.log();
        uploads.clear();
        imported = null;
        return proposed == 0 || proposed > log.count()
                ? Optional.empty()
                : Optional.of(log.get(proposed, store.pages(deadline))).filter(edit -> edit.id() == id);
    }

    /** The table's edits when this attempt began. */
    EditLog log() {
        return log;
    }

    /** Whether a failure leaves the statement's outcome unknown. */
    boolean hasProposed() {
        return proposed > 0;
    }

    /** The rows get the positions that follow those of the earlier edits. */
    EditStore.RowFiles writeRows(TableDefinition table) {
        return store.writeRows(table, version, log.addedThrough());
    }

    /** That of the catalog when the turn began, after which other nodes name this attempt's files. */
    long version() {
        return version;
    }

    /** See {@link Edit#imported}. */
    void noteImported(byte[] files) {
        imported = storePositions(files);
    }

    DeletedPositions storePositions(byte[] positions) {
        DeletedPositions stored = store.storePositions(tableId, version, positions, deadline);
        Optional.ofNullable(stored.object()).ifPresent(object -> uploads.add(object.key()));
        return stored;
    }

    /**
     * Empty if it has been overtaken, so that the statement must make another attempt.
     *
     * @param basis the rows that it has read, which must be durable
     */
    Optional<Edit> commit(Cut basis, Edits.Found found, Edit.@Nullable Origin origin) {
        Cut all = log.count() == 0 ? basis : basis.join(log.recent().getLast().cutIn(tableId));
        found.files().forEach(added -> uploads.add(added.file().key()));
        long addedRows = found.files().stream()
                .mapToLong(added -> added.file().rowCount())
                .sum();
        EditLog next = log.with(
                new Edit(
                        log.count() + 1,
                        id,
                        all.schemaVersion(),
                        Deletes.boundaryOf(all).subList(0, partitionCount),
                        found.rows(),
                        found.removed().get(),
                        log.addedThrough() + addedRows,
                        origin,
                        imported),
                this);
        query.access().requireValid();
        TidewaterException ended = query.failure();
        if (ended != null) {
            throw ended;
        }
        proposed = next.count();
        return commits.commit(tableId, next, found.files(), List.copyOf(uploads), deadline);
    }

    @Override
    public StoredObject write(EditLog page) {
        StoredObject stored = store.storePage(tableId, version, page, deadline);
        uploads.add(stored.key());
        return stored;
    }

    /** Sets of like times are merged, so that a read of a few days can pass the others by. */
    @Override
    public List<Deletion> merge(List<Deletion> removed) {
        List<Deletion> merged = new ArrayList<>(removed.stream()
                .filter(part -> ResolveTools.sizeOf(part) > MERGED_BYTES / 2)
                .toList());
        List<Deletion> group = new ArrayList<>();
        long bytes = 0;
        for (Deletion part : removed.stream()
                .filter(part -> ResolveTools.sizeOf(part) <= MERGED_BYTES / 2)
                .sorted(Comparator.comparingLong(Deletion::leastTime))
                .toList()) {
            if (bytes + ResolveTools.sizeOf(part) > MERGED_BYTES) {
                merged.add(union(group));
                group.clear();
                bytes = 0;
            }
            group.add(part);
            bytes += ResolveTools.sizeOf(part);
        }
        if (!group.isEmpty()) {
            merged.add(union(group));
        }
        return merged;
    }

    private Deletion union(List<Deletion> sets) {
        return sets.size() == 1 ? sets.getFirst() : tools.union(sets, this::storePositions, deadline);
    }

    @Override
    public void close() {
        turn.close();
    }
}
