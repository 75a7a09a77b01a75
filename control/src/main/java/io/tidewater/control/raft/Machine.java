package io.tidewater.control.raft;

import io.tidewater.control.state.Change;
import io.tidewater.control.state.ControlState;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/**
 * Applies committed changes. Ratis's one applying thread writes, and any thread reads.
 *
 * <p>A snapshot is a big-endian CRC32C followed by the encoded whole {@link Change}.
 */
final class Machine extends BaseStateMachine {
    static final Message APPLIED = Message.valueOf("applied");

    private static final Message OUT_OF_DATE = Message.valueOf("out of date");

    /** The latest snapshot, as it should be on the disk. */
    private record Saved(Path file, ByteBuffer content) {}

    private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
    private final Path incarnationFile;
    private final Runnable onRoleChange;

    private volatile ControlState state = ControlState.EMPTY;
    private volatile long incarnation;
    private volatile long lastChangeIndex = -1;
    private volatile @Nullable Throwable logFailure;

    /** Guarded by {@link #storage}. */
    private @Nullable Saved saved;

    /** The incarnation has a file of its own because it must be known before the log is replayed. */
    Machine(Path incarnationFile, Runnable onRoleChange) {
        this.incarnationFile = incarnationFile;
        this.onRoleChange = onRoleChange;
    }

    static Change changeOf(LogEntryProto entry) {
        return Change.decode(entry.getStateMachineLogEntry().getLogData().toByteArray());
    }

    ControlState state() {
        return state;
    }

    long incarnation() {
        return incarnation;
    }

    long lastChangeIndex() {
        return lastChangeIndex;
    }

    /** After one failed write Ratis refuses every later entry, and still calls itself alive. */
    @Nullable
    Throwable logFailure() {
        return logFailure;
    }

    /** Ratis sends a snapshot as it lies on the disk. This writes it again if it is damaged or gone, and says whether it did. */
    boolean mendSnapshot() throws IOException {
        synchronized (storage) {
            if (saved == null) {
                return false;
            }
            try {
                CheckedFile.read(saved.file());
                return false;
            } catch (IOException e) {
                LOG.warn("The controller's snapshot is written again from memory: {}", e.toString());
                CheckedFile.write(saved.file(), saved.content().array());
                return true;
            }
        }
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
        logFailure = cause;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage) throws IOException {
        getLifeCycle()
                .startAndTransition(
                        () -> {
                            super.initialize(server, groupId, raftStorage);
                            storage.init(raftStorage);
                            if (Files.exists(incarnationFile)) {
                                incarnation = ByteBuffer.wrap(CheckedFile.read(incarnationFile))
                                        .getLong();
                            }
                            loadSnapshot();
                            requireNoSkippedSnapshot(raftStorage
                                    .getStorageDir()
                                    .getStateMachineDir()
                                    .toPath());
                        },
                        IOException.class);
    }

    @Override
    public void pause() {
        if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
            getLifeCycle().transition(LifeCycle.State.PAUSED);
        }
    }

    @Override
    public void reinitialize() throws IOException {
        getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return storage;
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        Change change = changeOf(entry);
        boolean current = change.baseVersion() == state.version();
        if (current && change.version() != state.version()) {
            advance(change.applyTo(state), entry.getIndex());
        }
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        return CompletableFuture.completedFuture(current ? APPLIED : OUT_OF_DATE);
    }

    @Override
    public long takeSnapshot() throws IOException {
        TermIndex last = getLastAppliedTermIndex();
        File file = storage.getSnapshotFile(last.getTerm(), last.getIndex());
        byte[] content = Change.whole(state).encode();
        CheckedFile.write(file.toPath(), content);
        FileInfo info = new FileInfo(file.toPath(), MD5FileUtil.computeAndSaveMd5ForFile(file));
        storage.updateLatestSnapshot(new SingleFileSnapshotInfo(info, last));
        keep(file.toPath(), content);
        return last.getIndex();
    }

    @Override
    public void notifyLeaderReady() {
        onRoleChange.run();
    }

    @Override
    public void notifyNotLeader(Collection<TransactionContext> pending) {
        onRoleChange.run();
    }

    private void loadSnapshot() throws IOException {
        SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
        if (snapshot != null) {
            byte[] content = CheckedFile.read(snapshot.getFile().getPath());
            Change whole = Change.decode(content);
            keep(snapshot.getFile().getPath(), content);
            advance(whole.applyTo(ControlState.EMPTY), snapshot.getIndex());
            setLastAppliedTermIndex(snapshot.getTermIndex());
        }
    }

    private void keep(Path file, byte[] content) {
        synchronized (storage) {
            saved = new Saved(file, ByteBuffer.wrap(content));
        }
    }

    /** Ratis takes a snapshot whose digest it cannot read for no snapshot at all. */
    private void requireNoSkippedSnapshot(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            if (lastChangeIndex < 0
                    && files.anyMatch(file -> SimpleStateMachineStorage.SNAPSHOT_REGEX
                            .matcher(file.getFileName().toString())
                            .matches())) {
                throw new IOException("A snapshot in %s cannot be read".formatted(folder));
            }
        }
    }

    private void advance(ControlState next, long index) {
        if (next.incarnation() > incarnation) {
            try {
                CheckedFile.write(
                        incarnationFile,
                        ByteBuffer.allocate(Long.BYTES)
                                .putLong(next.incarnation())
                                .array());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            incarnation = next.incarnation();
        }
        state = next;
        lastChangeIndex = index;
    }
}
