package io.tidewater.check.rule;

import io.tidewater.check.history.Digest;
import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event.Read;
import io.tidewater.check.history.Via;

/**
 * An Iceberg reader has every row that was called durable before it began. Other rules show that it has only durable
 * rows.
 */
final class OutsideReadsDurable implements Rule {
    private final ObservedFloors durable = new ObservedFloors();

    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        if (entry.event() instanceof Read read
                && read.call().via() == Via.ICEBERG
                && read.call().succeeded()) {
            for (int partition = 0; partition < ledger.partitions(); partition++) {
                long owed = ledger.upTo(partition, durable.before(read.call().startMicros(), partition), false)
                        .last();
                if (read.digests().getOrDefault(partition, Digest.EMPTY).last() < owed) {
                    violations.add(
                            "Partition %s was durable up to %s before the read began".formatted(partition, owed));
                    return;
                }
            }
        }
        Claim.in(entry.event()).stream()
                .filter(Claim::isDurable)
                .forEach(claim -> durable.raise(entry, claim.partition(), claim.position()));
    }
}
