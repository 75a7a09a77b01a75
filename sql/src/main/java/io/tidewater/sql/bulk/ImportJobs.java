package io.tidewater.sql.bulk;

import io.tidewater.columns.parquet.ForeignFile;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Cuts files into jobs of about one size, in order, and numbers their rows without a gap. It does no I/O of its own. */
final class ImportJobs implements Iterator<ImportJob> {
    /** Rows that compress very well would otherwise make a job of minutes. */
    private static final long MAX_ROWS = 8 << 20;

    private static final int MAX_PIECES = 256;

    record Surveyed(SourceFile file, List<ForeignFile.Group> groups) {}

    private final Supplier<@Nullable Surveyed> files;
    private final RowTarget target;
    private final ImportOptions options;
    private final long jobBytes;
    private @Nullable Surveyed current;
    private int group;
    private long rowInFile;
    private long offset;
    private boolean hasEnded;

    /** @param files gives null after the last. Each file that it gives is taken whole */
    ImportJobs(Supplier<@Nullable Surveyed> files, RowTarget target, ImportOptions options, long jobBytes) {
        this.files = files;
        this.target = target;
        this.options = options;
        this.jobBytes = jobBytes;
    }

    @Override
    public boolean hasNext() {
        while (!hasEnded
                && (current == null
                        || group == current.groups.size()
                        || current.groups.get(group).rows() == 0)) {
            if (current != null && group < current.groups.size()) {
                group++;
            } else {
                current = files.get();
                hasEnded = current == null;
                group = 0;
                rowInFile = 0;
            }
        }
        return !hasEnded;
    }

    @Override
    public ImportJob next() {
        List<ImportJob.Piece> pieces = new ArrayList<>();
        long bytes = 0;
        long rows = 0;
        while (bytes < jobBytes && rows < MAX_ROWS && pieces.size() < MAX_PIECES && hasNext()) {
            Surveyed file = Objects.requireNonNull(current);
            int firstGroup = group;
            long firstRow = rowInFile;
            for (; bytes < jobBytes && rows < MAX_ROWS && group < file.groups.size(); group++) {
                bytes += file.groups.get(group).sizeBytes();
                rows += file.groups.get(group).rows();
                rowInFile += file.groups.get(group).rows();
            }
            pieces.add(new ImportJob.Piece(file.file, firstGroup, group - firstGroup, firstRow, rowInFile - firstRow));
        }
        if (pieces.isEmpty()) {
            throw new NoSuchElementException();
        }
        offset += rows;
        return new ImportJob(target, options, offset - rows, pieces);
    }
}
