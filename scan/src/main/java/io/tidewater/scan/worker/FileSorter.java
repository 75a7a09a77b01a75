package io.tidewater.scan.worker;

import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.scan.task.ScanProtocol.StoredFile;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;

/** Makes {@link SortedCopies} by merging one cached file as though the table had another key. */
record FileSorter(Cluster cluster, FileCache cache, ParquetFiles parquet) implements SortedCopies.Sorter {
    private static final long FETCH_MILLIS = 60_000;
    /** The log needs the disk more. */
    private static final long SPARE_DISK_BYTES = 1L << 30;

    @Override
    public int fieldCount(long tableId) {
        TablePlacement table = cluster.state().tables().get(tableId);
        return table == null ? 1 : table.definition().fieldCount();
    }

    @Override
    public List<StoredFile> sort(long tableId, StoredFile file, int fieldId) throws IOException {
        TableDefinition table = cluster.state().table(tableId).definition().toBuilder()
                .keyFieldId(fieldId)
                .build();
        try (FileCache.Lease whole = cache.at(ObjectStore.Priority.BACKGROUND)
                .open(file.key(), file.sizeBytes(), Deadline.afterMillis(FETCH_MILLIS))) {
            if (Files.getFileStore(whole.path()).getUsableSpace() < SPARE_DISK_BYTES + 4 * file.sizeBytes()) {
                throw new IOException("the disk is short of room");
            }
            return parquet
                    .merge(table, List.of(whole.path()), new ParquetFiles.Merge(false, Long.MAX_VALUE, Floors.NONE))
                    .stream()
                    .map(copy -> new StoredFile(copy.path().toString(), copy.sizeBytes(), copy.rowCount()))
                    .toList();
        }
    }
}
