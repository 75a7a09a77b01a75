package io.tidewater.scan.worker;

import io.tidewater.columns.parquet.FileStatistics;
import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.task.ScanProtocol.StoredFile;
import io.tidewater.scan.task.TableRead;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.objects.FileCache;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Lets statements on this node read tables in place, and tells how their rows are spread. Any thread may call, and calls block. */
public final class LocalTables {
    private static final int SAMPLED_FILES = 32;

    /**
     * The rows in the files that a read's filters leave, and in the hot tier.
     *
     * @param matchingFileRows an estimate of how many of those in files have the values that the filters name
     */
    public record Size(long fileRows, double matchingFileRows, long hotRows) {
        public long rows() {
            return fileRows + hotRows;
        }
    }

    /** The bounds of a page, and for how many of the table's rows it stands. */
    public record Sample(long lower, long upper, double rows) {}

    /** @param leasableBytes what statements may still hold of the cache, so that short reads find room */
    record Dependencies(
            Engine engine,
            Cluster cluster,
            Catalog catalog,
            Scans scans,
            MemoryPool memory,
            OpenFiles.Shared files,
            AtomicLong leasableBytes) {
        /** See {@link OpenFiles#inRounds}. */
        void inRounds(List<DataFile> wanted, Deadline deadline, Consumer<OpenFiles> reader) {
            OpenFiles.inRounds(
                    files,
                    wanted.stream()
                            .map(file -> new StoredFile(file.key(), file.sizeBytes(), file.rowCount()))
                            .toList(),
                    OpenFiles.inStore(files, false, deadline, () -> {}),
                    deadline,
                    reader);
        }

        TableVersion pin(TableRead read, Deadline deadline) {
            CompletableFuture<TableVersion> version = catalog.pinFor(read.cut(), deadline);
            try {
                return deadline.await(version);
            } catch (TidewaterException e) {
                version.thenAccept(TableVersion::close);
                throw e;
            }
        }
    }

    private final Dependencies dependencies;

    public LocalTables(
            NodeContext node, Engine engine, Cluster cluster, Catalog catalog, FileCache cache, Scans scans) {
        dependencies = new Dependencies(
                engine,
                cluster,
                catalog,
                scans,
                node.memory(),
                OpenFiles.Shared.of(cache, node.bytesFor(MemoryShare.FILE_FOOTERS) / 2, node.memory()),
                new AtomicLong(cache.capacityBytes() / 2));
    }

    /** The caller must close it. {@code check} runs now and then, and throws to stop. */
    public LocalInputs newInputs(Deadline deadline, Runnable check) {
        return new LocalInputs(dependencies, deadline, check);
    }

    public Size sizeOf(TableRead read, Deadline deadline) {
        try (TableVersion version = dependencies.pin(read, deadline);
                Stream<DataFile> files = version.files(read.filters(), null, deadline)) {
            long rows = 0;
            double matching = 0;
            for (Iterator<DataFile> rest = files.iterator(); rest.hasNext(); ) {
                DataFile file = rest.next();
                rows += file.rowCount();
                matching += file.rowCount() * Selectivity.of(read.filters(), file);
            }
            return new Size(rows, matching, read.hotRows(version.boundary()));
        }
    }

    /** The pages of a column in some of a read's files, which have {@code fileRows} in all. A file's chance grows with its rows. */
    public List<Sample> sample(TableRead read, Column column, long fileRows, Deadline deadline) {
        long stride = Math.max(1, fileRows / SAMPLED_FILES);
        try (TableVersion version = dependencies.pin(read, deadline);
                Stream<DataFile> all = version.files(read.filters(), null, deadline)) {
            List<DataFile> chosen = new ArrayList<>();
            long passed = 0;
            for (Iterator<DataFile> files = all.iterator(); files.hasNext(); ) {
                DataFile file = files.next();
                if (passed / stride < (passed + file.rowCount()) / stride) {
                    chosen.add(file);
                }
                passed += file.rowCount();
            }
            List<List<FileStatistics.PageBounds>> pages = new ArrayList<>();
            dependencies.inRounds(
                    chosen,
                    deadline,
                    files -> pages.addAll(
                            files.prepare((file, footer) -> FileStatistics.boundsOf(file, footer, column.fieldId()))));
            List<Sample> samples = new ArrayList<>();
            for (int index = 0; index < chosen.size(); index++) {
                double weight = Math.max(1, (double) stride / chosen.get(index).rowCount());
                pages.get(index)
                        .forEach(page -> samples.add(new Sample(page.lower(), page.upper(), page.rows() * weight)));
            }
            return samples;
        }
    }
}
