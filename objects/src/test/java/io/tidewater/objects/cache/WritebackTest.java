package io.tidewater.objects.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WritebackTest {
    private static final long MIB = 1 << 20;

    private final List<Long> steps = new ArrayList<>();
    private final Path folder;
    private final Path file;
    private final Writeback writeback;

    WritebackTest(@TempDir Path folder) {
        this.folder = folder;
        file = folder.resolve("copy");
        writeback = new Writeback(new DirtyPages(folder), steps::add);
    }

    @BeforeEach
    void writeFiles() throws IOException {
        Files.writeString(
                Files.createDirectories(folder.resolve("sys/vm")).resolve("dirty_expire_centisecs"), "3000\n");
        setDirtyPercent(10);
        Files.write(file, new byte[5 << 20]);
        writeback.add(file, MIB, 3 * MIB + 1, 0);
    }

    @Test
    void aFileIsWrittenInStepsShortlyBeforeItExpires() throws IOException {
        Files.setLastModifiedTime(file, FileTime.fromMillis(1_000));

        assertThat(writeback.writeNext(20_000)).isFalse();
        assertThat(writeback.writeNext(25_000)).isTrue();
        assertThat(writeback.writeNext(25_000)).isFalse();

        assertThat(steps).hasSize(4);
        assertThat(Files.getLastModifiedTime(file).toMillis())
                .as("or the cache would distrust it")
                .isEqualTo(1_000);
    }

    @Test
    void manyDirtyPagesMakeTheNewestFileDue() throws IOException {
        writeback.add(Files.write(folder.resolve("newer"), new byte[(4 << 20) + 1]), 4 * MIB, 1, 1);
        assertThat(writeback.writeNext(3)).isFalse();
        setDirtyPercent(85);

        writeback.writeNext(3);

        assertThat(steps).hasSize(1);
    }

    @Test
    void aDeletedFileIsNeitherWrittenNorMadeAgain() throws IOException {
        Files.delete(file);

        writeback.writeNext(25_000);

        assertThat(steps).isEmpty();
        assertThat(file).doesNotExist();
    }

    @Test
    void nothingWaitsWhereTheKernelDoesNotTell() {
        Writeback elsewhere = new Writeback(new DirtyPages(folder.resolve("absent")), steps::add);
        elsewhere.add(file, 0, MIB, 0);

        assertThat(elsewhere.writeNext(0)).isTrue();
    }

    private void setDirtyPercent(int percent) throws IOException {
        Files.writeString(
                folder.resolve("vmstat"),
                "nr_free_pages 7\nnr_dirty " + percent
                        + "\nnr_dirty_threshold 200\nnr_dirty_background_threshold 100\n");
    }
}
