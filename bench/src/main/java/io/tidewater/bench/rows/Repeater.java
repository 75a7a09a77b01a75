package io.tidewater.bench.rows;

import io.tidewater.bench.workload.TableSpec;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.random.RandomGenerator;

/**
 * Makes some of one producer's rows replace its earlier ones. Both lie in one partition, so a cut that has a repeat has the row that it
 * replaces, and each batch changes every answer by a known amount. One thread at a time uses it.
 */
public final class Repeater {
    private record Due(long micros, int version, long key, long timeMicros, int group, int poolRow) {}

    private final TableSpec.Repeats repeats;
    private final Queue<Due> due = new PriorityQueue<>(Comparator.comparingLong(Due::micros));

    public Repeater(TableSpec.Repeats repeats) {
        this.repeats = repeats;
    }

    /** Puts the repeats that are due in the place of a batch's first rows, and picks some of the others to be repeated. */
    public void apply(Rows rows, RandomGenerator random) {
        int row = 0;
        for (; row < rows.count() && !due.isEmpty() && due.element().micros <= rows.dueMicros(); row++) {
            Due next = due.remove();
            rows.set(row, next.key, next.timeMicros, next.group);
            rows.setRepeat(row, next.version, next.poolRow);
        }
        for (; row < rows.count(); row++) {
            double draw = random.nextDouble(1 - repeats.resent() - repeats.corrected());
            boolean isCorrected = draw < repeats.corrected();
            if (draw < repeats.corrected() + repeats.resent()) {
                long delayMicros = random.nextLong(1_000 * (isCorrected ? repeats.correctedMs() : repeats.resentMs()));
                due.add(new Due(
                        rows.dueMicros() + delayMicros,
                        isCorrected ? 1 : 0,
                        rows.key(row),
                        rows.timeMicros(row),
                        rows.group(row),
                        rows.poolRow(row)));
            }
        }
    }
}
