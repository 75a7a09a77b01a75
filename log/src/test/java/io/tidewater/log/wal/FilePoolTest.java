package io.tidewater.log.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FilePoolTest {
    private static final int FILE_BYTES = 4_096;

    @Test
    void aDiskThatRefusedAFileIsTriedAgainThoughNoneIsNeeded(@TempDir Path parent)
            throws IOException, InterruptedException {
        Path folder = parent.resolve("log");
        BlockingQueue<Runnable> logThread = new LinkedBlockingQueue<>();
        try (FileDisk disk = new FileDisk(folder, logThread::add)) {
            FilePool pool = new FilePool(disk, FILE_BYTES);
            SegmentFile trimmed = pool.take(FILE_BYTES);
            Path away = Files.move(folder, parent.resolve("away"));
            assertThat(pool.hasSpare()).isFalse();
            pool.add(trimmed);
            Files.move(away, folder);
            assertThat(disk.isFullOrHung()).isTrue();

            pool.tick(1_000);

            assertThat(logThread.poll(30, TimeUnit.SECONDS))
                    .as("a chore has ended")
                    .isNotNull();
            assertThat(disk.isFullOrHung()).isFalse();
        }
    }

    @Test
    void unusedSparesAreDeletedOneEachSecond(@TempDir Path folder) {
        try (FileDisk disk = new FileDisk(folder, _ -> {})) {
            FilePool pool = new FilePool(disk, FILE_BYTES);
            for (int spare = 0; spare < 10; spare++) {
                pool.add(disk.allocate(FILE_BYTES));
            }
            for (long now = 61_000; now < 64_000; now += 20) {
                pool.tick(now);
            }
        }

        assertThat(folder.toFile().list()).hasSize(7);
    }
}
