package io.tidewater.check.rule;

import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event.Write;
import io.tidewater.check.history.Placed;
import io.tidewater.check.history.Receipt;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** A position never names two rows, even when the first of them was lost, or all disks were. */
final class PositionsUnique implements Rule {
    private record Holder(long first, long last, long batchId) {}

    /** By partition and first position: every batch that any era's ledger or any acknowledgment has placed. */
    private final Map<Integer, TreeMap<Long, Holder>> holders = new HashMap<>();

    @Override
    public void beginEra(Ledger ledger, Violations violations) {
        for (Placed placed : ledger.batches()) {
            take(
                    placed.partition(),
                    new Holder(placed.first(), placed.last(), placed.batch().id()),
                    violations);
        }
    }

    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        if (entry.event() instanceof Write write && write.receipt() != null) {
            Receipt receipt = write.receipt();
            take(
                    receipt.partition(),
                    new Holder(
                            receipt.first(), receipt.position(), receipt.batch().id()),
                    violations);
        }
    }

    private void take(int partition, Holder holder, Violations violations) {
        TreeMap<Long, Holder> taken = holders.computeIfAbsent(partition, _ -> new TreeMap<>());
        var nearest = taken.floorEntry(holder.last());
        if (nearest == null || nearest.getValue().last() < holder.first()) {
            taken.put(holder.first(), holder);
        } else if (!nearest.getValue().equals(holder)) {
            violations.add("In partition %s, %s overlaps %s".formatted(partition, holder, nearest.getValue()));
        }
    }
}
