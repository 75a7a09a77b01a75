package io.tidewater.control.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.spi.testing.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.SizeInBytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ControlStateMachineTest {
    @Test
    void aSnapshotThatTheDiskRefusesGivesRatisNothingToLogAndIsTakenLater(@TempDir Path folder) throws IOException {
        try (RaftStorage storage = RaftStorage.newBuilder()
                        .setDirectory(folder.resolve("raft").toFile())
                        .setOption(RaftStorage.StartupOption.FORMAT)
                        .setStorageFreeSpaceMin(SizeInBytes.ZERO)
                        .build();
                ControlStateMachine machine = new ControlStateMachine(folder.resolve("incarnation"), () -> {})) {
            machine.getStateMachineStorage().init(storage);
            machine.notifyTermIndexUpdated(1, 7);
            Path snapshots = storage.getStorageDir().getStateMachineDir().toPath();
            Files.delete(snapshots);
            Files.createFile(snapshots);

            assertThat(machine.takeSnapshot()).isEqualTo(RaftLog.INVALID_LOG_INDEX);

            Files.delete(snapshots);
            Files.createDirectory(snapshots);
            Waiting.await("it is taken", Deadline.afterMillis(30_000), () -> machine.takeSnapshot() == 7);
        }
    }
}
