package io.tidewater.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.Deadline;
import io.tidewater.spi.objects.CheckedFile;
import io.tidewater.spi.objects.FileCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpenListsTest {
    private record Copy(Path path, long fetchedBytes) implements FileCache.Lease {
        @Override
        public void close() {}
    }

    /** It gives each copy until that is forgotten. */
    private record Cache(Deque<Path> copies) implements FileCache {
        @Override
        public Lease open(String key, long sizeBytes, Deadline deadline) {
            return new Copy(copies.getFirst(), 0);
        }

        @Override
        public Lease open(String key, long sizeBytes, List<Piece> pieces, Deadline deadline) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Path scratchFile() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void adopt(String key, CheckedFile file) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void forget(String key, long sizeBytes) {
            copies.removeFirst();
        }
    }

    @Test
    void aCopyIsFetchedAgainWhicheverByteIsDamaged(@TempDir Path folder) throws IOException {
        PositionSet.Builder rows = new PositionSet.Builder();
        rows.add(0, 7);
        PositionSet dead = rows.build();
        RowMask mask = RowMask.only(1, List.of(RowList.of(dead, 0, 0).storedAs("list", false)));
        Path whole = Files.write(folder.resolve("whole"), dead.toBytes());

        for (int at = 0; at < dead.toBytes().length; at++) {
            byte[] damaged = dead.toBytes().clone();
            damaged[at] ^= 1;
            Cache cache = new Cache(new ArrayDeque<>(List.of(Files.write(folder.resolve("damaged"), damaged), whole)));

            assertThat(catchThrowable(() -> lists(cache, mask))).hasMessageContaining("damaged");
            assertThat(lists(cache, mask)).isTrue();
        }
    }

    private static boolean lists(FileCache cache, RowMask mask) {
        try (OpenLists lists = new OpenLists(cache, Deadline.afterMillis(60_000))) {
            return lists.open(mask).contains(0, 7);
        }
    }
}
