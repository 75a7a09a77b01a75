package io.tidewater.derived.build;

import io.tidewater.derived.store.Days;
import io.tidewater.derived.store.Slice;
import io.tidewater.scan.FileRange;
import io.tidewater.spi.lake.DataFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Divides days into slices by the bounds of their files, and a slice's files into jobs. A file that lies across two slices is read for
 * both, so days are parted only where few rows do. It does no I/O.
 */
final class SlicePlanner {
    /** The rows that are read again are at most those of the files that end in a slice, divided by this. */
    private static final int OWN_ROWS_PER_REPEATED = 4;

    private static final int MAX_JOB_PARTS = 256;

    /** The rows of the files whose latest day this is, and of those whose earliest. */
    private static final class Ends {
        long latestRows;
        long earliestRows;
    }

    private final Days whole;
    private final NavigableMap<Integer, Ends> byDay = new TreeMap<>();

    SlicePlanner(Days whole) {
        this.whole = whole;
    }

    /** @param days of one file. They overlap the whole */
    void add(Days days, long rows) {
        Days inside = days.intersect(whole);
        byDay.computeIfAbsent(inside.last(), _ -> new Ends()).latestRows += rows;
        byDay.computeIfAbsent(inside.first(), _ -> new Ends()).earliestRows += rows;
    }

    /** Earliest first. Together they have every day of every file. */
    List<Slice> slices() {
        List<Slice> slices = new ArrayList<>();
        long openRows = 0;
        long endedRows = 0;
        int last = byDay.isEmpty() ? 0 : byDay.lastKey();
        for (Map.Entry<Integer, Ends> day : byDay.descendingMap().entrySet()) {
            openRows += day.getValue().latestRows - day.getValue().earliestRows;
            endedRows += day.getValue().earliestRows;
            if (endedRows > 0 && openRows <= endedRows / OWN_ROWS_PER_REPEATED) {
                slices.add(new Slice(new Days(day.getKey(), last), Slice.State.PLANNED, endedRows, List.of()));
                endedRows = 0;
                last = openRows > 0 ? day.getKey() - 1 : Objects.requireNonNullElse(byDay.lowerKey(day.getKey()), 0);
            }
        }
        return List.copyOf(slices.reversed());
    }

    /** Neighbouring files stay together, and a large one is cut by its bytes. Bounds are left out, since no job needs them. */
    static List<List<FileRange>> jobsOf(List<DataFile> files, long jobRows) {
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
