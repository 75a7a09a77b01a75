package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.lake.ColumnBounds;
import io.tidewater.spi.lake.CopyNote;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.EditStore;
import io.tidewater.spi.lake.TableEdits;
import io.tidewater.spi.stage.EditCommits;
import io.tidewater.spi.table.AddedRanks;
import io.tidewater.spi.table.AddedRows;
import io.tidewater.spi.table.DeletedPositions;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.Edit;
import io.tidewater.spi.table.EditLog;
import io.tidewater.spi.table.StagingTables;
import io.tidewater.spi.table.StoredObject;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import io.tidewater.sql.resolve.ResolveTools;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One statement's turn at editing a table, in which it makes any number of attempts. One thread uses it, and its calls block. */
final class EditTurn implements EditLog.Folder, AutoCloseable {
    /** Sets of positions are merged up to this size. Larger ones gain little by it, and would be written again and again. */
    private static final int MERGED_BYTES = 1 << 20;

    private static final long FIRST_PAUSE_MILLIS = 10;
    private static final long MAX_PAUSE_MILLIS = 500;

    /** Which of the table's {@linkplain EditStore.Queue queues} a statement waits in. */
    enum Queues {
        COMMITS,
        /** It waits for the second once it has written its rows, and so holds up no DELETE meanwhile. */
        POSITIONS_THEN_COMMITS,
        BOTH
    }

    /** The rows that it has written under this definition, which serve every attempt that goes on from the same position. */
    record Written(TableDefinition table, long after, List<TableEdits.AddedFile> files) {}

    private final long id = ThreadLocalRandom.current().nextLong();
    private final TableDefinition table;
    private final long tableId;
    private final Queues queues;
    private final Cluster cluster;
    private final EditStore store;
    private final EditCommits commits;
    private final ResolveTools tools;
    private final RunningQuery query;
    private final Deadline deadline;
    private final List<EditStore.Turn> turns = new ArrayList<>();
    private final List<String> uploads = new ArrayList<>();
    private long version;
    private EditLog log = EditLog.EMPTY;
    private AddedRows added = AddedRows.NONE;
    private @Nullable DeletedPositions imported;
    private @Nullable Written written;
    private List<CopyNote> notes = List.of();
    private boolean hasNoted;
    private long pauseMillis = FIRST_PAUSE_MILLIS;

    /** The number under which it last proposed its edit, or 0. */
    private int proposed;

    EditTurn(
            TableDefinition table,
            Queues queues,
            Cluster cluster,
            EditCommits commits,
            ResolveTools tools,
            RunningQuery query) {
        this.table = table;
        this.tableId = table.id();
        this.queues = queues;
        this.cluster = cluster;
        this.store = tools.catalog().edits();
        this.commits = commits;
        this.tools = tools;
        this.query = query;
        this.deadline = query.deadline();
        turns.add(store.takeTurn(
                tableId, queues == Queues.COMMITS ? EditStore.Queue.COMMITS : EditStore.Queue.POSITIONS, deadline));
    }

    /**
     * Waits for the turn, and finishes any pending edit. It gives the statement's own edit, if an earlier attempt has landed late.
     *
     * @param patience if given, it waits no longer in its first queue
     */
    Optional<Edit> beginAttempt(@Nullable Deadline patience) {
        CompletableFuture<Long> first = turns.getFirst().start();
        if (patience != null) {
            query.await(first.copy().completeOnTimeout(0L, patience.remainingMillis(), TimeUnit.MILLISECONDS));
            if (!first.isDone()) {
                throw Problem.of(
                                ErrorCode.OVERLOADED,
                                "Another statement is adding rows to the table; run this one again")
                        .withRetryHint()
                        .toException();
            }
        }
        version = query.await(first);
        if (!mayCommit() && (queues == Queues.BOTH || written != null)) {
            turns.add(store.takeTurn(tableId, EditStore.Queue.COMMITS, deadline));
        }
        TableEdits edits = store.ofVersion(tableId, query.await(turns.getLast().start()), deadline);
        while (edits.pending() != null) {
            edits = commits.finishPending(tableId, edits, deadline);
        }
        log = edits.log();
        ClusterState state = cluster.state();
        int logEpoch = state.table(tableId).assignments().stream()
                .mapToInt(Assignment::epoch)
                .findFirst()
                .orElse(0);
        boolean isRestored = state.history().ancestors().stream()
                .anyMatch(ancestor -> ancestor.id() == Token.NO_HISTORY
                        || ancestor.schemaVersions().containsKey(tableId));
        // A failover must not move the positions of rows that are written already.
        added = written != null
                        && added.leaps().size() > log.added().leaps().size()
                        && added.leaps().getLast().from() == log.added().through()
                ? added
                : log.added().resumedIn(state.history().id(), isRestored, logEpoch);
        uploads.clear();
        hasNoted = false;
        if (proposed == 0 || proposed > log.count()) {
            return Optional.empty();
        }
        Edit numbered = log.get(proposed, store.pages(deadline));
        // With its number taken, no request that is still on its way can commit it.
        proposed = numbered.id() == id ? proposed : 0;
        return Optional.of(numbered).filter(edit -> edit.id() == id);
    }

    /** If not, the next attempt may, once the rows are written. */
    boolean mayCommit() {
        return queues == Queues.COMMITS || turns.size() > 1;
    }

    /** The table's edits when this attempt began. */
    EditLog log() {
        return log;
    }

    /** Whether a failure leaves the statement's outcome unknown. */
    boolean hasProposed() {
        return proposed > 0;
    }

    /** The position that the rows of this attempt follow. */
    long rowsAfter() {
        return added.through();
    }

    EditStore.RowFiles writeRows(TableDefinition now) {
        return store.writeRows(now, version(), rowsAfter(), deadline);
    }

    /** Has the rows written, unless those of an earlier attempt still fit. */
    Written writeOnce(TableDefinition now, Edits.RowWriting rows) {
        if (written == null || written.after != rowsAfter()) {
            imported = null;
            written = new Written(now, rowsAfter(), rows.write(now, this));
        }
        return written;
    }

    /** The next attempt writes them anew. */
    void discardWritten() {
        written = null;
    }

    /** That of the catalog when the turn began, after which this attempt's files are named. The statement must know its tables by now. */
    long version() {
        if (!hasNoted) {
            hasNoted = true;
            // An earlier attempt's files may have other rows, so its notes stay.
            notes = query.tables().stream()
                    .filter(source -> source.id() != tableId)
                    .collect(Collectors.toMap(
                            TableDefinition::id, source -> source.erasures().latest(), Math::min))
                    .entrySet()
                    .stream()
                    .map(source -> new CopyNote(
                            source.getKey(),
                            source.getValue(),
                            tableId,
                            StagingTables.isStaging(table),
                            ThreadLocalRandom.current().nextLong()))
                    .toList();
            Threads.inParallel(notes, note -> {
                store.put(note, deadline);
                return note;
            });
        }
        return version;
    }

    /** See {@link Edit#imported}. */
    void noteImported(byte[] files) {
        imported = storePositions(files);
    }

    /** If so, it makes an edit even without rows. A retry must hear that rows may have been missed. */
    boolean hasMoreToRecord() {
        Edit.Source source = sourceToKeep();
        return imported != null || (source != null && !source.behind().isEmpty());
    }

    private Edit.@Nullable Source sourceToKeep() {
        return query.request().sequence() == null
                        || query.source().cut().cuts().isEmpty()
                        || cluster.featureLevel() < Edit.Source.LEVEL
                ? null
                : query.source();
    }

    Deletion store(FoundRows rows) {
        return rows.asEdited(storePositions(rows.requirePositions().toBytes()));
    }

    DeletedPositions storePositions(byte[] positions) {
        DeletedPositions stored = store.storePositions(tableId, version, positions, deadline);
        Optional.ofNullable(stored.object()).ifPresent(object -> uploads.add(object.key()));
        return stored;
    }

    /**
     * Empty if it has been overtaken or must wait, so that the statement must make another attempt.
     *
     * @param now the table as it was before the attempt read it
     * @param basis the rows that it has read, which must be durable
     */
    Optional<Edit> commit(TableDefinition now, Cut basis, Edits.Found found, Edit.@Nullable Origin origin) {
        Cut all = log.count() == 0 ? basis : basis.join(log.recent().getLast().cutIn(tableId));
        found.files().forEach(file -> uploads.add(file.file().key()));
        Optional.ofNullable(imported).map(DeletedPositions::object).ifPresent(object -> uploads.add(object.key()));
        EditLog next = log.with(
                new Edit(
                        log.count() + 1,
                        id,
                        all.schemaVersion(),
                        Deletes.boundaryOf(all).subList(0, table.partitionCount()),
                        found.rows(),
                        found.removed().get(),
                        found.files().isEmpty() ? log.added() : addedWith(found.files()),
                        origin,
                        imported,
                        sourceToKeep()),
                this);
        query.access().requireValid();
        query.beforeSendingChange();
        proposed = next.count();
        Optional<Edit> made = commits.commit(
                tableId,
                new TableEdits.Pending(next, cluster.state().incarnation(), found.files(), now.floorCount()),
                List.copyOf(uploads),
                deadline);
        if (made.isEmpty()) {
            afterRefusal();
        } else {
            notes.stream().filter(note -> !note.isNewTable()).forEach(store::forget);
        }
        return made;
    }

    /** Without another edit in its place, an ERASE or a floor is coming in force. */
    private void afterRefusal() {
        if (!uploads.isEmpty() && store.hasCondemned(tableId, version)) {
            throw Edits.overtaken();
        }
        if (store.known(tableId).count() == log.count()) {
            query.await(new CompletableFuture<Boolean>().completeOnTimeout(true, pauseMillis, TimeUnit.MILLISECONDS));
            pauseMillis = Math.min(2 * pauseMillis, MAX_PAUSE_MILLIS);
        }
    }

    private AddedRows addedWith(List<TableEdits.AddedFile> files) {
        boolean floats =
                table.primaryKey() != null && table.partitionCount() > 1 && cluster.featureLevel() >= AddedRanks.LEVEL;
        AddedRows next = (floats ? added.floating() : added)
                .plus(
                        files.stream().mapToLong(file -> file.file().rowCount()).sum(),
                        files.stream()
                                .mapToLong(file -> highestIn(file.file(), table.timeFieldId()))
                                .max()
                                .orElseThrow());
        if (files.stream()
                .mapToLong(file -> highestIn(file.file(), Column.POSITION.fieldId()))
                .anyMatch(position -> position != Long.MAX_VALUE && position > next.through())) {
            throw new TidewaterException(ErrorCode.INTERNAL, "The positions of the statement's rows have a gap");
        }
        return next;
    }

    private static long highestIn(DataFile file, int fieldId) {
        return file.bounds().stream()
                .filter(bounds -> bounds.fieldId() == fieldId)
                .mapToLong(bounds -> bounds.nullCount() == file.rowCount()
                        ? Long.MIN_VALUE
                        : ColumnBounds.number(bounds.upper(), Long.MAX_VALUE))
                .findAny()
                .orElse(Long.MAX_VALUE);
    }

    @Override
    public @Nullable DeletedPositions ranksOf(EditLog page) {
        return table.primaryKey() != null
                ? storePositions(tools.ranksOf(table, page, deadline).lastLogToBytes())
                : null;
    }

    @Override
    public @Nullable DeletedPositions otherRanksOf(EditLog page) {
        byte[] steps = table.primaryKey() != null
                ? tools.ranksOf(table, page, deadline).otherLogsToBytes()
                : null;
        return steps == null ? null : storePositions(steps);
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
        turns.forEach(EditStore.Turn::close);
    }
}
