package io.tidewater.lake;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.lake.catalog.CreationStore;
import io.tidewater.lake.catalog.KnownVersion;
import io.tidewater.lake.catalog.NodeCatalog;
import io.tidewater.lake.commit.Committer;
import io.tidewater.lake.commit.EditTurns;
import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.commit.Uploader;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.CopyNote;
import io.tidewater.spi.lake.Creation;
import io.tidewater.spi.lake.EditStore;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.lake.SortedFileWriter;
import io.tidewater.spi.lake.TableEdits;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.AddedRows;
import io.tidewater.spi.table.DeletedPositions;
import io.tidewater.spi.table.EditLog;
import io.tidewater.spi.table.StoredObject;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The {@link EditStore} that the rest of the node sees. */
record LakeEdits(
        Peers peers,
        Cluster cluster,
        Catalog catalog,
        NodeCatalog versions,
        TableRoles roles,
        Threads threads,
        Writing writing)
        implements EditStore {
    /** What it takes to write data files. */
    record Writing(ParquetFiles parquet, Uploader uploader, long targetFileBytes) {}

    /** A statement asks for its turn this often, also while it has it. */
    static final long ASK_MILLIS = 500;

    private static final long RETRY_MILLIS = 50;

    /** A committer that has not answered for this long may have been replaced. */
    private static final long CHANGE_MILLIS = 5_000;

    @Override
    public TableEdits known(long tableId) {
        KnownVersion newest = versions.newest(tableId);
        return newest == null ? TableEdits.NONE : newest.root().editsOrNone();
    }

    @Override
    public TableEdits ofVersion(long tableId, long version, Deadline deadline) {
        if (!knows(tableId, version)) {
            try {
                roles.learnFrom(committerOf(tableId), tableId, deadline);
            } catch (TidewaterException _) {
                // The store has it too.
            }
        }
        if (!knows(tableId, version)) {
            versions.pinCurrent(tableId, deadline).close();
        }
        return known(tableId);
    }

    private boolean knows(long tableId, long version) {
        KnownVersion newest = versions.newest(tableId);
        return newest != null && newest.version() >= version;
    }

    @Override
    public CompletableFuture<TableEdits> atLeast(long tableId, int count, Deadline deadline) {
        TableEdits known = known(tableId);
        return known.count() >= count
                ? CompletableFuture.completedFuture(known)
                : catalog.whenCurrent(tableId, deadline).thenApply(_ -> known(tableId));
    }

    @Override
    public EditLog.Pages pages(Deadline deadline) {
        return versions.definitionObjects().editPages().reader(() -> deadline);
    }

    @Override
    public DeletedPositions storePositions(long tableId, long version, byte[] positions, Deadline deadline) {
        return versions.definitionObjects().putOfEdits(tableId, version, positions, deadline);
    }

    @Override
    public RowFiles writeRows(TableDefinition table, long version, long after, @Nullable Deadline deadline) {
        List<TableEdits.AddedFile> files = new ArrayList<>();
        SortedFileWriter writer = new SortedFileWriter(
                writing.parquet,
                table,
                writing.targetFileBytes,
                RowFiles.BUFFER_BYTES,
                written -> files.add(new TableEdits.AddedFile(
                        writing.uploader.upload(
                                table.id(),
                                version,
                                1,
                                written,
                                ObjectStore.Priority.BACKGROUND,
                                false,
                                _ -> {},
                                deadline),
                        Objects.requireNonNullElse(written.day(), FileEntry.UNSPLIT))));
        return new RowFiles() {
            @Override
            public void add(ColumnBatch rows, long offset) {
                for (int from = 0; from < rows.rowCount(); ) {
                    long first = AddedRows.advance(after, offset + from + 1);
                    int to = (int) Math.min(rows.rowCount(), from + AddedRows.roomFrom(first));
                    writer.add(new HotBatch(table.partitionCount(), first - from, rows, from, to));
                    from = to;
                }
            }

            @Override
            public List<TableEdits.AddedFile> finish() {
                writer.finish();
                return List.copyOf(files);
            }

            @Override
            public void close() {
                writer.close();
            }
        };
    }

    @Override
    public void put(CopyNote note, Deadline deadline) {
        versions.store().objects().put(ObjectKeys.of(note), new byte[0], deadline);
    }

    @Override
    public void forget(CopyNote note) {
        var _ = threads.supply(() ->
                versions.store().objects().delete(List.of(ObjectKeys.of(note)), Deadline.afterMillis(CHANGE_MILLIS)));
    }

    @Override
    public Creation changeCreation(String table, String producer, UnaryOperator<Creation> change, Deadline deadline) {
        return new CreationStore(versions.store().objects()).change(table, producer, change, deadline);
    }

    @Override
    public StoredObject storePage(long tableId, long version, EditLog page, Deadline deadline) {
        return versions.definitionObjects().editPages().put(tableId, version, page, deadline);
    }

    @Override
    public TableEdits change(long tableId, TableEdits.Change change, List<String> uploads, Deadline deadline) {
        var proposal = new Committer.EditProposal(
                tableId, cluster.state().incarnation(), new TableUpdate.Edits(change, uploads));
        while (true) {
            try {
                Deadline patience = deadline.atMostMillis(CHANGE_MILLIS);
                Committer.Verdict verdict = patience.await(
                        peers.call(committerOf(tableId), Committer.EDIT, proposal, patience.remainingMillis()));
                return ofVersion(tableId, verdict.version(), deadline);
            } catch (TidewaterException e) {
                pauseAfter(e, deadline);
            }
        }
    }

    private static void pauseAfter(TidewaterException failure, Deadline deadline) {
        if (!failure.code().isTransient() || deadline.hasPassed()) {
            throw failure;
        }
        Threads.backOff(RETRY_MILLIS);
    }

    private String committerOf(long tableId) {
        return cluster.state().table(tableId).committer();
    }

    @Override
    public boolean hasCondemned(long tableId, long version) {
        KnownVersion newest = versions.newest(tableId);
        return newest != null && version < newest.root().condemnedBelow();
    }

    @Override
    public Turn takeTurn(long tableId, Queue queue, Deadline deadline) {
        AskedTurn turn = new AskedTurn(tableId, queue, deadline);
        roles.protect(tableId, turn, turn.ended);
        threads.execute(turn::keepAsking);
        return turn;
    }

    private final class AskedTurn implements Turn {
        private final long id = ThreadLocalRandom.current().nextLong();
        private final CompletableFuture<Long> start = new CompletableFuture<>();
        private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
        private final long tableId;
        private final Queue queue;
        private final Deadline deadline;

        AskedTurn(long tableId, Queue queue, Deadline deadline) {
            this.queue = queue;
            this.tableId = tableId;
            this.deadline = deadline;
        }

        void keepAsking() {
            try {
                while (!ended.isDone()) {
                    ask();
                    if (start.isDone()) {
                        ended.copy()
                                .completeOnTimeout(true, ASK_MILLIS, TimeUnit.MILLISECONDS)
                                .join();
                    }
                }
                peers.send(committerOf(tableId), EditTurns.ASK, new EditTurns.Ask(tableId, queue, id, true, null));
            } catch (RuntimeException e) {
                start.completeExceptionally(e);
            }
        }

        private void ask() {
            try {
                Deadline patience = Deadline.afterMillis(3 * ASK_MILLIS);
                long version = patience.await(peers.call(
                        committerOf(tableId),
                        EditTurns.ASK,
                        new EditTurns.Ask(tableId, queue, id, false, timeLeft()),
                        patience.remainingMillis()));
                if (version != EditTurns.NOT_YET) {
                    start.complete(version);
                }
            } catch (TidewaterException e) {
                if (EditTurns.isRefusal(e) && !start.isDone()) {
                    throw e;
                }
                pauseAfter(e, deadline);
            }
        }

        /** A new committer must not refuse a turn that has started. */
        private @Nullable Integer timeLeft() {
            return start.isDone() || cluster.featureLevel() < 8 ? null : deadline.remainingMillis();
        }

        @Override
        public CompletableFuture<Long> start() {
            return start;
        }

        @Override
        public void close() {
            ended.complete(true);
        }
    }
}
