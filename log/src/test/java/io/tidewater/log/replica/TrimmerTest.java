package io.tidewater.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.PartitionId;
import io.tidewater.core.Position;
import io.tidewater.log.Batches;
import io.tidewater.log.wal.FileDisk;
import io.tidewater.log.wal.Wal;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class TrimmerTest {
    private static final int SEGMENT_BYTES = 64 << 10;
    private static final int ROWS = 1_000;

    private final BlockingQueue<Runnable> done = new LinkedBlockingQueue<>();

    @Test
    void aStuckPartitionThatIsTooLargeToMoveAtOnceDoesNotPinTheLog(@TempDir Path folder) throws InterruptedException {
        try (FileDisk disk = new FileDisk(folder, done::add)) {
            Wal wal = new Wal(disk, SEGMENT_BYTES, new SplittableRandom(1));
            Backlog backlog = newBacklog();
            Replay.run(wal, backlog);
            Trimmer trimmer = new Trimmer(wal, backlog, 256 << 10, 0, SEGMENT_BYTES, 16 << 10);
            Replica stuck = started(0, wal, backlog);
            Replica busy = started(1, wal, backlog);
            for (int batch = 0; batch < 10; batch++) {
                append(stuck);
            }
            for (int batch = 0; batch < 300; batch++) {
                append(busy);
                busy.learnDurable(busy.last());
                trimmer.step(List.of(stuck, busy));
                if (batch % 4 == 3) {
                    sync(wal);
                }
            }

            assertThat(wal.sizeBytes()).isLessThan(1 << 20);
        }

        try (FileDisk disk = new FileDisk(folder, _ -> {})) {
            Replica stuck = Replay.run(new Wal(disk, SEGMENT_BYTES, new SplittableRandom(2)), newBacklog()).stream()
                    .filter(replica -> replica.id().partition() == 0)
                    .findAny()
                    .orElseThrow();
            assertThat(stuck.lastNumber()).isEqualTo(11);
            for (int batch = 0; batch < 10; batch++) {
                assertThat(stuck.read(batch + 2).batch().column(0).longAt(0)).isEqualTo(batch + 1);
            }
        }
    }

    private void sync(Wal wal) throws InterruptedException {
        for (wal.sync(); wal.synced() < wal.end(); wal.sync()) {
            done.take().run();
        }
    }

    private static Backlog newBacklog() {
        return new Backlog(1_000_000, new ProducerBudget(100, 8 << 10));
    }

    private static Replica started(int partition, Wal wal, Backlog backlog) {
        Replica replica = new Replica(new PartitionId(1, partition), wal, backlog);
        replica.installReceived();
        replica.append(LogRecord.Kind.START, Position.of(1, 0), LogRecord.Origin.NOBODY, Wal.NO_BYTES);
        return replica;
    }

    private static void append(Replica replica) {
        replica.append(
                LogRecord.Kind.ROWS,
                replica.last().position() + ROWS,
                LogRecord.Origin.NOBODY,
                Batches.counting(replica.lastNumber(), ROWS).bytes());
    }
}
