package io.tidewater.spi.lake;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Divides days into runs by the bounds of their files, for work that takes one run at a time. A file that lies across two runs is read
 * for both, so days are parted only where few rows do. It does no I/O.
 */
public final class DayRuns {
    /** The rows that are read again are at most those of the files that begin in a run, divided by this. */
    private static final int OWN_ROWS_PER_REPEATED = 4;

    /** @param rows of the files whose earliest day it has */
    public record Run(Days days, long rows) {}

    /** The rows of the files whose latest day this is, and of those whose earliest. */
    private static final class Ends {
        long latestRows;
        long earliestRows;
    }

    private final Days whole;
    private final NavigableMap<Integer, Ends> byDay = new TreeMap<>();

    public DayRuns(Days whole) {
        this.whole = whole;
    }

    /** @param days of one file. They overlap the whole */
    public void add(Days days, long rows) {
        Days inside = days.intersect(whole);
        byDay.computeIfAbsent(inside.last(), _ -> new Ends()).latestRows += Math.max(1, rows);
        byDay.computeIfAbsent(inside.first(), _ -> new Ends()).earliestRows += Math.max(1, rows);
    }

    /** Earliest first. Together they have every day of every file, and all but the first have at least so many rows. */
    public List<Run> runs(long leastRows) {
        List<Run> runs = new ArrayList<>();
        long openRows = 0;
        long endedRows = 0;
        int last = byDay.isEmpty() ? 0 : byDay.lastKey();
        for (Map.Entry<Integer, Ends> day : byDay.descendingMap().entrySet()) {
            openRows += day.getValue().latestRows - day.getValue().earliestRows;
            endedRows += day.getValue().earliestRows;
            Integer earlier = byDay.lowerKey(day.getKey());
            if (earlier == null
                    || (endedRows >= Math.max(1, leastRows) && openRows <= endedRows / OWN_ROWS_PER_REPEATED)) {
                runs.add(new Run(new Days(day.getKey(), last), endedRows));
                endedRows = 0;
                last = openRows > 0 || earlier == null ? day.getKey() - 1 : earlier;
            }
        }
        return List.copyOf(runs.reversed());
    }
}
