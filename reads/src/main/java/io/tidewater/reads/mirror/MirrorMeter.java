package io.tidewater.reads.mirror;

import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.cluster.MirrorUsage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Sums up, for the controller, each table's lookups and the memory that its mirrors need. It reads no clock, and one thread owns it. */
final class MirrorMeter {
    /** Of the latest second in the mean. */
    private static final double WEIGHT = 0.3;

    private static final double NEGLIGIBLE_PER_SECOND = 0.01;

    private static final class Reads {
        long thisSecond;
        double perSecond;
    }

    private final Map<Long, Reads> byTable = new HashMap<>();

    /** A read has found no mirror with all shards on this node. */
    void countRead(Subject subject) {
        if (MirrorOwners.isDivisible(subject)) {
            byTable.computeIfAbsent(subject.tableId(), _ -> new Reads()).thisSecond++;
        }
    }

    /** Call it once a second. It lists every table that is read here, if only through a view. */
    List<MirrorUsage.Table> measure(Map<EncodedSubject, Long> neededBytes) {
        Map<Long, Long> bytes = new TreeMap<>();
        neededBytes.keySet().forEach(encodedSubject -> bytes.put(encodedSubject.subject.tableId(), 0L));
        neededBytes.entrySet().stream()
                .filter(needed -> needed.getValue() > 0 && MirrorOwners.isDivisible(needed.getKey().subject))
                .collect(Collectors.groupingBy(
                        needed -> needed.getKey().whole(),
                        Collectors.averagingLong(needed ->
                                needed.getValue() * needed.getKey().subject.shardCount())))
                .forEach((whole, mean) -> bytes.merge(whole.subject.tableId(), mean.longValue(), Long::sum));
        byTable.forEach((tableId, reads) -> {
            reads.perSecond += WEIGHT * (reads.thisSecond - reads.perSecond);
            reads.thisSecond = 0;
            bytes.putIfAbsent(tableId, 0L);
        });
        byTable.values().removeIf(reads -> reads.perSecond < NEGLIGIBLE_PER_SECOND);
        return bytes.entrySet().stream()
                .map(table -> new MirrorUsage.Table(
                        table.getKey(), byTable.getOrDefault(table.getKey(), new Reads()).perSecond, table.getValue()))
                .toList();
    }
}
