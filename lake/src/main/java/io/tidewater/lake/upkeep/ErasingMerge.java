package io.tidewater.lake.upkeep;

import io.tidewater.core.Deadline;
import io.tidewater.lake.catalog.ErasureConditions;
import io.tidewater.lake.commit.Uploader;
import io.tidewater.spi.lake.ErasedRowFinder;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.TableDefinition;
import java.nio.file.Path;
import java.util.List;

/** Merges local files, and leaves out the rows of the ERASEs that their table has in a rewrite. Calls block. */
public record ErasingMerge(ParquetFiles parquet, ErasedRowFinder finder, ErasureConditions conditions) {
    private static final long FIND_MILLIS = 3_600_000;

    ErasedRowFinder.Found find(TableDefinition table, List<Path> files) {
        List<Erasure> erasures = table.erasures().inRewrite();
        if (erasures.isEmpty()) {
            return ErasedRowFinder.Found.NONE;
        }
        Deadline deadline = Deadline.afterMillis(FIND_MILLIS);
        return finder.find(
                table,
                erasures.stream()
                        .map(erasure -> conditions.get(erasure, deadline))
                        .toList(),
                files,
                deadline);
    }

    /** If more rows are erased than can be {@code found} at once, it takes several passes. */
    List<ParquetFiles.Written> run(
            TableDefinition table, List<Path> inputs, ParquetFiles.Merge how, ErasedRowFinder.Found found) {
        List<ParquetFiles.Written> written = pass(table, inputs, how, found);
        for (ErasedRowFinder.Found last = found; !last.isWhole(); ) {
            List<ParquetFiles.Written> unfinished = written;
            try {
                List<Path> paths =
                        unfinished.stream().map(ParquetFiles.Written::path).toList();
                last = find(table, paths);
                written = pass(table, paths, how, last);
            } finally {
                unfinished.forEach(Uploader::discard);
            }
        }
        return written;
    }

    private List<ParquetFiles.Written> pass(
            TableDefinition table, List<Path> inputs, ParquetFiles.Merge how, ErasedRowFinder.Found found) {
        return parquet.merge(
                table,
                inputs,
                new ParquetFiles.Merge(
                        how.splitByDay(), how.targetFileBytes(), how.floors(), found.rows(), how.sorting()));
    }
}
