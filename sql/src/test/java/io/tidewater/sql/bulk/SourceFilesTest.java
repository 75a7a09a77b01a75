package io.tidewater.sql.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.objects.StoreAddress;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceFilesTest {
    private static final List<String> KEYS = List.of(
            "a.parquet",
            "a.parquet.bak",
            "ab.parquet",
            "d/",
            "d/a.parquet",
            "d/e/b",
            "_k=1/c",
            "_SUCCESS",
            "d/.a.parquet",
            "d_$folder$");

    @ParameterizedTest
    @CsvSource({
        "a.parquet, a.parquet",
        "_SUCCESS, _SUCCESS",
        "d, ''",
        "*.parquet, a.parquet ab.parquet",
        "a?.parquet, ab.parquet",
        "*/*, d/a.parquet _k=1/c",
        "**/a.parquet, a.parquet d/a.parquet",
        "'', a.parquet a.parquet.bak ab.parquet d/a.parquet d/e/b _k=1/c"
    })
    void anAddressNamesItsFiles(String address, String expected) {
        FilePattern pattern = new FilePattern(StoreAddress.parse("s3://bucket/top/" + address));

        assertThat(pattern.folder()).hasToString("s3://bucket/top/");
        assertThat(KEYS.stream().filter(pattern::matches).collect(Collectors.joining(" ")))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "_UNFINISHED, has not finished",
        "a/b/_UNFINISHED, top/a/b/ holds an export",
        "t/_delta_log/0.json, dead rows"
    })
    void aFolderWhoseFilesAreNotItsRowsIsRefused(String key, String message) {
        assertThatThrownBy(() -> new FilePattern(StoreAddress.parse("s3://bucket/top/")).matches(key))
                .hasMessageContaining(message);
    }

    @Test
    void aMarkThatTheStoreAppliedLateDoesNotUndoAFinishedExport() {
        ObjectStore store = new MemoryObjectStore();
        FilePattern pattern = new FilePattern(StoreAddress.parse("s3://bucket/top/"));
        for (String key : List.of("_SUCCESS", "d/_UNFINISHED", "d/a.parquet")) {
            store.put(key, new byte[1], Deadline.afterMillis(60_000));
        }
        assertThatThrownBy(() -> pattern.list(store, "").next()).hasMessageContaining("has not finished");

        store.put("d/_SUCCESS", new byte[0], Deadline.afterMillis(60_000));

        assertThat(pattern.list(store, "").next().key()).isEqualTo("d/a.parquet");
    }

    @Test
    void aFileThatHasChangedSinceItsListingIsNotRead() {
        ObjectStore changed = new MemoryObjectStore() {
            @Override
            public Optional<Versioned> getVersionedRange(String key, long offset, int length, Deadline deadline) {
                return Optional.of(new Versioned(new byte[length], "\"second\""));
            }
        };
        SourceFile listed = new SourceFile(StoreAddress.parse("s3://bucket/top/"), "a", 100, "first");

        assertThatThrownBy(() -> listed.open(_ -> changed, () -> {}))
                .hasMessage("s3://bucket/top/a was changed or deleted while it was read");
    }
}
