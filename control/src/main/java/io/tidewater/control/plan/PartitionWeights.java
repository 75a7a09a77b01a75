package io.tidewater.control.plan;

import io.tidewater.control.state.ControlState;
import io.tidewater.spi.cluster.Assignment;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The rows a second in each partition, by its leaders' reports. A weight stays with its partition when that moves. The
 * controller's leader keeps them in memory, so the next one starts without any.
 */
public final class PartitionWeights {
    /** A load that is not worth a pause, whichever node has it. */
    static final long NEGLIGIBLE_ROWS_PER_SECOND = 5_000;
    /** A node of any release has reported a whole period within this time. */
    private static final long REPORTED_MILLIS = 7_000;
    /** Heavy partitions are judged anew only when the ring's load has changed so many times, so that noise moves nothing. */
    private static final double CHANGED_RATIO = 1.5;
    /** By then every node has reported such a change. */
    private static final long SETTLED_MILLIS = 3_000;
    /** Small partitions stay spread by count, since they cost more in messages than in rows. */
    private static final double LIGHT_SHARE = 0.25;

    private static final class Table {
        final long[] rowsPerSecond;
        final boolean[] heavy;
        final long[] ledSinceMillis;
        List<Assignment> assignments;

        Table(List<Assignment> assignments, long nowMillis) {
            this.assignments = assignments;
            rowsPerSecond = new long[assignments.size()];
            heavy = new boolean[assignments.size()];
            ledSinceMillis = new long[assignments.size()];
            Arrays.fill(ledSinceMillis, nowMillis - REPORTED_MILLIS);
        }
    }

    private final Map<Long, Table> tables = new HashMap<>();
    private final Set<String> heardFrom = new HashSet<>();
    private final long startedAtMillis;
    private final boolean startedWithoutTables;
    private long totalRowsPerSecond;
    private long judgedRowsPerSecond;
    private long judgingUntilMillis = Long.MIN_VALUE;
    private int partitions;
    private int ringSize;

    public PartitionWeights(ControlState state, long nowMillis) {
        startedAtMillis = nowMillis;
        startedWithoutTables = state.tables().isEmpty();
        follow(state, nowMillis);
    }

    public void follow(ControlState state, long nowMillis) {
        tables.keySet().retainAll(state.tables().keySet());
        partitions = state.tables().values().stream()
                .mapToInt(table -> table.assignments().size())
                .sum();
        totalRowsPerSecond = tables.values().stream()
                .flatMapToLong(table -> Arrays.stream(table.rowsPerSecond))
                .sum();
        ringSize = state.ring().size();
        for (var placement : state.tables().entrySet()) {
            List<Assignment> assignments = placement.getValue().assignments();
            Table table = tables.computeIfAbsent(placement.getKey(), _ -> new Table(assignments, nowMillis));
            for (int partition = 0; partition < assignments.size(); partition++) {
                if (assignments.get(partition).epoch()
                        != table.assignments.get(partition).epoch()) {
                    table.ledSinceMillis[partition] = nowMillis;
                    table.heavy[partition] &= 2 * table.rowsPerSecond[partition] >= heavyFrom();
                }
            }
            table.assignments = assignments;
        }
    }

    /** The partitions that the report does not list share the rest of its rows, unless they are too new there to be in it. */
    public void hear(String nodeId, LeaderLoad load, long nowMillis) {
        heardFrom.add(nodeId);
        Map<Long, Map<Integer, Long>> listed = new HashMap<>();
        long rest = load.rowsPerSecond();
        for (LeaderLoad.Busy busy : load.busiest()) {
            listed.computeIfAbsent(busy.tableId(), _ -> new HashMap<>()).put(busy.partition(), busy.rowsPerSecond());
            rest -= busy.rowsPerSecond();
        }
        long each = rest <= 0
                ? 0
                : rest / Math.max(1, countLed(nodeId) - load.busiest().size());
        tables.forEach((tableId, table) -> {
            Map<Integer, Long> own = listed.getOrDefault(tableId, Map.of());
            for (int partition = 0; partition < table.heavy.length; partition++) {
                if (table.assignments.get(partition).leader().equals(nodeId)
                        && (own.containsKey(partition)
                                || nowMillis - table.ledSinceMillis[partition] >= REPORTED_MILLIS)) {
                    measure(table, partition, own.getOrDefault(partition, each));
                }
            }
        });
        if (totalRowsPerSecond > CHANGED_RATIO * judgedRowsPerSecond
                || CHANGED_RATIO * totalRowsPerSecond < judgedRowsPerSecond) {
            judgingUntilMillis = nowMillis + SETTLED_MILLIS;
        }
        if (nowMillis < judgingUntilMillis) {
            judgedRowsPerSecond = totalRowsPerSecond;
            for (Table table : tables.values()) {
                for (int partition = 0; partition < table.heavy.length; partition++) {
                    table.heavy[partition] = table.rowsPerSecond[partition] >= heavyFrom();
                }
            }
        }
    }

    private long countLed(String nodeId) {
        return tables.values().stream()
                .flatMap(table -> table.assignments.stream())
                .filter(assignment -> assignment.leader().equals(nodeId))
                .count();
    }

    /** A load that begins counts in full at once. Otherwise each report counts half. */
    private void measure(Table table, int partition, long measured) {
        long before = table.rowsPerSecond[partition];
        long weight = measured > 2 * before ? measured : (before + measured) / 2;
        table.rowsPerSecond[partition] = weight;
        totalRowsPerSecond += weight - before;
        table.heavy[partition] |= weight >= heavyFrom();
    }

    /** A node's whole share of lighter partitions is negligible, or a small part of its rows. */
    private double heavyFrom() {
        return Math.max((double) NEGLIGIBLE_ROWS_PER_SECOND * ringSize, LIGHT_SHARE * totalRowsPerSecond) / partitions;
    }

    /** Until then, a move for balance might undo what the last leader did for the load. */
    boolean areKnown(List<String> ring, long nowMillis) {
        return startedWithoutTables || nowMillis - startedAtMillis >= REPORTED_MILLIS || heardFrom.containsAll(ring);
    }

    long totalRowsPerSecond() {
        return totalRowsPerSecond;
    }

    /** Whether the ring's load is worth a pause. */
    public boolean haveWeight() {
        return totalRowsPerSecond >= NEGLIGIBLE_ROWS_PER_SECOND * ringSize;
    }

    /** Whether it has a fair part of the rows, however few those are. Rows can be dear enough to fill a node all the same. */
    boolean carriesLoad(long tableId, int partition) {
        return of(tableId, partition) >= LIGHT_SHARE * totalRowsPerSecond / partitions;
    }

    long of(long tableId, int partition) {
        Table table = tables.get(tableId);
        return table == null ? 0 : table.rowsPerSecond[partition];
    }

    /** Whether it has enough rows for its place to matter. */
    boolean isHeavy(long tableId, int partition) {
        Table table = tables.get(tableId);
        return table != null && table.heavy[partition];
    }
}
