package io.tidewater.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.PartitionId;
import io.tidewater.core.Position;
import io.tidewater.log.Batches;
import io.tidewater.log.wal.FileDisk;
import io.tidewater.log.wal.Wal;
import io.tidewater.spi.log.LogMark;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class TrimmerTest {
    private static final int SEGMENT_BYTES = 64 << 10;
    private static final int ROWS = 1_000;

    private final BlockingQueue<Runnable> done = new LinkedBlockingQueue<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStuckPartitionThatIsTooLargeToMoveAtOnceDoesNotPinTheLog(boolean isWritten, @TempDir Path folder)
            throws InterruptedException {
        try (FileDisk disk = new FileDisk(folder, done::add)) {
            Wal wal = new Wal(disk, SEGMENT_BYTES, new SplittableRandom(1));
            LogBacklog backlog = newBacklog();
            Replay.run(wal, backlog, (_, _) -> {});
            Trimmer trimmer = new Trimmer(wal, backlog, 256 << 10, 0, SEGMENT_BYTES, 16 << 10);
            Replica stuck = started(0, wal, backlog);
            Replica busy = started(1, wal, backlog);
            for (int batch = 0; batch < 10; batch++) {
                append(stuck);
            }
            for (int batch = 0; batch < 300; batch++) {
                append(busy);
                busy.learnDurable(busy.last());
                if (isWritten) {
                    append(stuck, 1);
                }
                trimmer.step(List.of(stuck, busy));
                if (batch % 4 == 3) {
                    sync(wal);
                }
            }

            assertThat(wal.sizeBytes()).isLessThan(1 << 20);
        }

        try (FileDisk disk = new FileDisk(folder, _ -> {})) {
            Replica stuck =
                    Replay.run(new Wal(disk, SEGMENT_BYTES, new SplittableRandom(2)), newBacklog(), (_, _) -> {})
                            .stream()
                            .filter(replica -> replica.id().partition() == 0)
                            .findAny()
                            .orElseThrow();
            assertThat(stuck.lastNumber()).isEqualTo(isWritten ? 311 : 11);
            for (int batch = 0; batch + 2 <= stuck.lastNumber(); batch++) {
                assertThat(stuck.read(batch + 2).batch().column(0).longAt(0)).isEqualTo(batch + 1);
            }
        }
    }

    @Test
    void aNodeThatCannotKeepAllWantedRowsKeepsItsLogShort(@TempDir Path folder) throws InterruptedException {
        try (FileDisk disk = new FileDisk(folder, done::add)) {
            Wal wal = new Wal(disk, SEGMENT_BYTES, new SplittableRandom(1));
            LogBacklog backlog = newBacklog();
            Replay.run(wal, backlog, (_, _) -> {});
            Trimmer trimmer = new Trimmer(wal, backlog, 1 << 30, 4 * SEGMENT_BYTES, SEGMENT_BYTES);
            trimmer.keepAfter(1, new long[1]);
            Replica busy = started(0, wal, backlog);
            long longestBytes = 0;
            for (int batch = 0; batch < 200; batch++) {
                append(busy);
                busy.learnDurable(busy.last());
                sync(wal);
                trimmer.step(List.of(busy));
                longestBytes = Math.max(longestBytes, wal.sizeBytes());
            }

            assertThat(longestBytes).isGreaterThan(3 * trimmer.allowanceBytes());
            assertThat(wal.sizeBytes()).isLessThan(2 * trimmer.allowanceBytes());
        }
    }

    /** Its durable mark rises, and its newest records are replaced, between the steps of its moves. */
    @Test
    void aRestartFindsEveryRecordOfAPartitionThatChangedWhileItWasMoved(@TempDir Path folder)
            throws InterruptedException {
        SplittableRandom random = new SplittableRandom(3);
        List<LogMark> expected = List.of();
        for (int run = 0; run < 12; run++) {
            try (FileDisk disk = new FileDisk(folder, done::add)) {
                Wal wal = new Wal(disk, SEGMENT_BYTES, new SplittableRandom(run));
                LogBacklog backlog = newBacklog();
                List<Replica> replicas = new ArrayList<>(Replay.run(wal, backlog, (_, _) -> {}));
                if (run == 0) {
                    replicas.addAll(List.of(started(0, wal, backlog), started(1, wal, backlog)));
                    IntStream.range(0, 20).forEach(_ -> append(replicas.getFirst()));
                }
                replicas.sort(Comparator.comparingInt(replica -> replica.id().partition()));
                Replica slow = replicas.getFirst();
                Replica busy = replicas.getLast();
                assertThat(replicas).hasSize(2);
                assertThat(unsealed(slow)).containsAll(expected);
                Trimmer trimmer = new Trimmer(wal, backlog, 64 << 10, 0, SEGMENT_BYTES, 16 << 10);
                for (int batch = random.nextInt(40, 120); batch > 0; batch--) {
                    append(busy);
                    busy.learnDurable(busy.last());
                    change(slow, random);
                    trimmer.step(replicas);
                    sync(wal);
                }
                expected = unsealed(slow);
            }
            done.clear();
        }
    }

    private static void change(Replica replica, SplittableRandom random) {
        int dice = random.nextInt(20);
        if (dice == 0) {
            append(replica);
            append(replica);
            replica.learnDurable(replica.mark(replica.durableNumber() + 1));
        } else if (dice == 1) {
            LogMark kept = replica.mark(replica.lastNumber() - 1);
            long start = Position.of(Position.epoch(replica.last().position()) + 1, 0);
            replica.accept(LogRecord.head(LogRecord.Kind.START, replica.id(), kept, start, 0, LogRecord.Origin.NOBODY));
        } else {
            append(replica, 1);
        }
    }

    /** As the disk has them. */
    private static List<LogMark> unsealed(Replica replica) {
        return LongStream.rangeClosed(replica.durableNumber() + 1, replica.lastNumber())
                .mapToObj(replica::read)
                .map(record -> new LogMark(record.number(), record.position()))
                .toList();
    }

    private void sync(Wal wal) throws InterruptedException {
        for (wal.sync(); wal.synced() < wal.end(); wal.sync()) {
            done.take().run();
        }
    }

    private static LogBacklog newBacklog() {
        return new LogBacklog(1_000_000, new ProducerBudget(100, 8 << 10));
    }

    private static Replica started(int partition, Wal wal, LogBacklog backlog) {
        Replica replica = new Replica(new PartitionId(1, partition), wal, backlog);
        replica.installReceived();
        replica.append(LogRecord.Kind.START, Position.of(1, 0), LogRecord.Origin.NOBODY, Wal.NO_BYTES);
        return replica;
    }

    private static void append(Replica replica) {
        append(replica, ROWS);
    }

    private static void append(Replica replica, int rows) {
        replica.append(
                LogRecord.Kind.ROWS,
                replica.last().position() + rows,
                LogRecord.Origin.NOBODY,
                Batches.counting(replica.lastNumber(), rows).bytes());
    }
}
