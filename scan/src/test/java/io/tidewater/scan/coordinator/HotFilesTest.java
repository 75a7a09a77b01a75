package io.tidewater.scan.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.spi.lake.DataFile;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HotFilesTest {
    private static final DataFile FILE = new DataFile("f", 64 << 20, 1, 1, "b", List.of());

    private final List<CompletableFuture<Void>> copies = new ArrayList<>();
    private final HotFiles files = new HotFiles(
            "a",
            _ -> {
                copies.add(new CompletableFuture<>());
                return copies.getLast();
            },
            0);

    @Test
    void aDashboardsRateCopiesNothing() {
        IntStream.range(0, 60_000).forEach(lookup -> files.noteLookup(List.of(FILE), 10L * lookup));

        assertThat(copies).isEmpty();
    }

    @Test
    void readsMoveHereOnceTheCopyIsDoneAndBackWhenThisNodeIsTheSlowest() {
        IntStream.range(0, 60_000).forEach(lookup -> files.noteLookup(List.of(FILE), lookup));
        IntStream.range(0, 50).forEach(_ -> files.noteSlowest("b"));
        assertThat(copies).hasSize(1);
        assertThat(files.readerOf(FILE, "b", 0)).isEqualTo("b");

        copies.getFirst().complete(null);
        assertThat(files.readerOf(FILE, "b", 0.4)).isEqualTo("a");
        assertThat(files.readerOf(FILE, "b", 0.6)).isEqualTo("b");
        assertThat(files.readerOf(FILE, "c", 0)).isEqualTo("c");

        IntStream.range(0, 51).forEach(_ -> files.noteSlowest("a"));
        assertThat(files.readerOf(FILE, "b", 0)).isEqualTo("b");
    }
}
