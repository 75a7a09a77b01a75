package io.tidewater.derived.build;

import io.tidewater.scan.FileRange;
import io.tidewater.spi.lake.DataFile;
import java.util.ArrayList;
import java.util.List;

/** Divides a slice's files into jobs. It does no I/O. */
final class SliceJobs {
    private static final int MAX_JOB_PARTS = 256;

    private SliceJobs() {}

    /** Neighbouring files stay together, and a large one is cut by its bytes. Bounds are left out, since no job needs them. */
    static List<List<FileRange>> of(List<DataFile> files, long jobRows) {
        List<List<FileRange>> jobs = new ArrayList<>();
        long rows = 0;
        for (DataFile file : files) {
            DataFile bare =
                    new DataFile(file.key(), file.sizeBytes(), file.rowCount(), file.level(), file.writer(), List.of());
            long count = Math.max(1, Math.ceilDiv(file.rowCount(), jobRows));
            for (long part = 0; part < count; part++) {
                long partRows = file.rowCount() / count;
                if (jobs.isEmpty()
                        || rows + partRows > jobRows
                        || jobs.getLast().size() == MAX_JOB_PARTS) {
                    jobs.add(new ArrayList<>());
                    rows = 0;
                }
                jobs.getLast()
                        .add(new FileRange(
                                bare, file.sizeBytes() * part / count, file.sizeBytes() * (part + 1) / count));
                rows += partRows;
            }
        }
        return jobs;
    }
}
