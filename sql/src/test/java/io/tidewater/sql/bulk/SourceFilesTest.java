package io.tidewater.sql.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.objects.ExternalStore;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.objects.StoreAddress;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
        "top/, top/_UNFINISHED, top/ holds an export that has not finished",
        "top/, top/a/b/_UNFINISHED, top/a/b/ holds an export",
        "top/part-*.parquet, top/_UNFINISHED top/part-1.parquet, top/ holds an export",
        "top/a, top/_UNFINISHED top/a, top/ holds an export",
        "top/*/a*, top/d/_UNFINISHED top/d/a, top/d/ holds an export",
        "top/d*/A, top/d/A top/d/_UNFINISHED, top/d/ holds an export",
        "top/, top/t/_delta_log/0.json, top/t/ holds a Delta",
        "top/*.parquet, top/_delta_log/0.json top/a.parquet, top/ holds a Delta",
        "top/**, top/.hoodie/0 top/r=1/a, top/ holds a Delta",
        "top/r=1/, top/_delta_log/0.json top/r=1/a, top/ holds a Delta",
        "top/r=1/s=2/a, top/_delta_log/0.json top/r=1/s=2/a, top/ holds a Delta",
        "top/*/*/a, top/t/R=1/a top/t/_delta_log/0.json, top/t/ holds a Delta",
        "top/*/*/a, top/t/_delta_log/0.json top/t/r=1/a, top/t/ holds a Delta"
    })
    void aFolderWhoseFilesAreNotItsRowsIsRefusedHoweverItIsNamed(String address, String keys, String message) {
        assertThatThrownBy(() -> found(address, keys)).hasMessageContaining(message);
    }

    @ParameterizedTest
    @CsvSource({
        "top/, top/_SUCCESS top/_UNFINISHED top/d/_SUCCESS top/d/_UNFINISHED top/d/a, d/a",
        "top/a*, top/_SUCCESS top/_UNFINISHED top/a, a",
        "top/*/a, top/c/_UNFINISHED top/d/a top/t/_delta_log/0.json top/t/b top/u/a, d/a u/a",
        "top/again/, top/_UNFINISHED top/again/a, a",
        "top/, _delta_log/0.json top/a, a"
    })
    void aMarkCountsOnlyBesideTheFilesAndWithoutACommit(String address, String keys, String expected) {
        assertThat(found(address, keys)).isEqualTo(expected);
    }

    @Test
    void aFolderWithoutACommitHasUnfinishedFilesThoughAnotherHasOne() {
        assertThatThrownBy(() -> found("top/", "top/_SUCCESS top/d/_UNFINISHED top/d/a.parquet"))
                .hasMessageContaining("has not finished");
    }

    @ParameterizedTest
    @CsvSource({"''", "part-*"})
    void anExportThatEndsDuringTheListingGivesAllItsFiles(String wildcard) {
        List<String> names = IntStream.range(0, 3)
                .mapToObj(number -> ExportFiles.nameOf("0123456789abcdef", number))
                .toList();
        ObjectStore store = new MemoryObjectStore() {
            @Override
            public synchronized List<Entry> list(String prefix, String startAfter, Deadline deadline) {
                List<Entry> page = super.list(prefix, startAfter, deadline);
                names.forEach(name -> put(name, new byte[1], deadline));
                put("_SUCCESS", new byte[0], deadline);
                delete(List.of("_UNFINISHED"), deadline).requireNone();
                return page;
            }
        };
        store.put("_UNFINISHED", new byte[1], soon());
        store.put(names.get(1), new byte[1], soon());

        assertThat(filesOf(new FilePattern(StoreAddress.parse("s3://bucket/top/" + wildcard)), store))
                .isEqualTo(names);
    }

    /** The nodes may read the folder top, and none above it. */
    private static String found(String address, String keys) {
        ExternalStore external = folder -> {
            if (!folder.path().startsWith("top/")) {
                throw new TidewaterException(ErrorCode.FORBIDDEN, "Outside");
            }
            ObjectStore store = new MemoryObjectStore();
            Stream.of(keys.split(" "))
                    .filter(key -> key.startsWith(folder.path()))
                    .forEach(key -> store.put(key.substring(folder.path().length()), new byte[1], soon()));
            return store;
        };
        FilePattern pattern = new FilePattern(StoreAddress.parse("s3://bucket/" + address));
        FileListing.requirePlainFolder(pattern, external, SourceFilesTest::soon);
        return String.join(" ", filesOf(pattern, external.open(pattern.folder())));
    }

    private static List<String> filesOf(FilePattern pattern, ObjectStore store) {
        FileListing listing = new FileListing(pattern, store, "", SourceFilesTest::soon);
        List<String> keys = new ArrayList<>();
        for (ObjectStore.Entry entry = listing.next(); entry != null; entry = listing.next()) {
            keys.add(entry.key());
        }
        return keys;
    }

    private static Deadline soon() {
        return Deadline.afterMillis(60_000);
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
