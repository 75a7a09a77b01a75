package io.tidewater.scan.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.columns.parquet.FileSource;
import io.tidewater.core.Deadline;
import io.tidewater.scan.task.ScanProtocol.StoredFile;
import io.tidewater.spi.objects.FileCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpenFileCacheTest {
    private static final StoredFile FILE = new StoredFile("file", 10, 1);

    private final OpenFileCache held = new OpenFileCache();
    private SparseCache cache;
    private int opens;

    @BeforeEach
    void store(@TempDir Path store, @TempDir Path directory) throws IOException {
        Files.write(store.resolve(FILE.key()), new byte[10]);
        cache = new SparseCache(store, directory);
        cache.admitsWholeness = true;
        cache.beforeOpen = () -> opens++;
    }

    @Test
    void aFileWithHolesIsNotHeld() {
        read(9).close();
        assertThat(cache.leases).hasValue(0);
    }

    @Test
    void aWholeFileIsOpenedOnceAndStaysUntilItsLastReaderIsDone() {
        read(10).close();
        opens = 0;
        FileSource reader = read(1);
        assertThat(opens).isZero();

        held.letGoOfAll();
        assertThat(cache.leases).hasValue(1);
        reader.close();
        assertThat(cache.leases).hasValue(0);
    }

    private FileSource read(int bytes) {
        FileSource source = held.open(cache, FILE, Deadline.afterMillis(30_000));
        source.fetch(List.of(new FileCache.Piece(0, bytes)));
        return source;
    }
}
