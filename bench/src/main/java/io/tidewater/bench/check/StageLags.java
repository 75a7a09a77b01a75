package io.tidewater.bench.check;

import io.tidewater.bench.workload.TableSpec;
import io.tidewater.core.protocol.Watermarks;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Turns one table's watermarks into lags, and checks that none goes backward. One thread uses it.
 *
 * <p>A stage's lag is the time since the last moment whose acknowledged rows it has passed in every partition. Moments
 * are sampled, so the figure is too high by up to the gap between two of them.
 */
public final class StageLags {
    /** Beyond this many, moments are not kept, and a stage that is so far behind seems further behind still. */
    private static final int MAX_MOMENTS = 2_400;

    /** Older moments are thinned to those at which the watermarks were asked for. */
    private static final long DETAIL_NANOS = 2_000_000_000;

    private record Moment(long nanos, long[] acknowledged, boolean polled) {}

    private final WriteLedger ledger;
    private final TableSpec table;
    private final Deque<Moment> moments = new ArrayDeque<>();
    private final Map<String, Positions> highest = new HashMap<>();
    private final Map<String, Long> passedNanos = new LinkedHashMap<>();

    public StageLags(WriteLedger ledger, TableSpec table, long nowNanos) {
        this.ledger = ledger;
        this.table = table;
        highest.put("durable", ledger.durable());
        table.laterStages().forEach(stage -> passedNanos.put(stage, nowNanos));
    }

    /** Notes what is acknowledged now. {@code polled} says that the watermarks are about to be asked for. */
    public void mark(long nowNanos, boolean polled) {
        if (moments.size() < MAX_MOMENTS) {
            moments.add(new Moment(nowNanos, ledger.acknowledged().snapshot(), polled));
        }
    }

    /** Returns the lag of each stage after replication, in nanoseconds, as of the last {@link #mark}. */
    public Map<String, Long> update(Watermarks watermarks, long markNanos) {
        watermarks.stages().forEach((stage, marks) -> {
            // An accepted position may be lost with its leader.
            if (!stage.equals("accepted")) {
                raise(stage, marks.positions());
            }
        });
        Map<String, Long> lags = new LinkedHashMap<>();
        passedNanos.replaceAll(this::lastPassed);
        passedNanos.forEach((stage, passed) -> lags.put(stage, markNanos - passed));
        long passedByAll = markNanos - Collections.max(lags.values());
        moments.removeIf(moment ->
                moment.nanos() - passedByAll <= 0 || (!moment.polled() && markNanos - moment.nanos() > DETAIL_NANOS));
        return lags;
    }

    private void raise(String stage, long[] positions) {
        Positions known = highestOf(stage);
        for (int partition = 0; partition < positions.length; partition++) {
            long before = known.raise(partition, positions[partition]);
            if (positions[partition] != Watermarks.UNPROVEN && positions[partition] < before) {
                ledger.verdict()
                        .wrong("the %s watermark of partition %s of %s fell from %s to %s"
                                .formatted(stage, partition, table.name(), before, positions[partition]));
            }
        }
    }

    private long lastPassed(String stage, long passedBefore) {
        long[] reached = highestOf(stage).snapshot();
        long passed = passedBefore;
        for (Moment moment : moments) {
            if (moment.nanos() - passed <= 0) {
                continue;
            }
            if (IntStream.range(0, reached.length).anyMatch(index -> reached[index] < moment.acknowledged()[index])) {
                break;
            }
            passed = moment.nanos();
        }
        return passed;
    }

    private Positions highestOf(String stage) {
        return highest.computeIfAbsent(stage, _ -> new Positions(table.partitions()));
    }
}
