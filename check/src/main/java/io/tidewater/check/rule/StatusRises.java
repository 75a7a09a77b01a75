package io.tidewater.check.rule;

import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Batch;
import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event.Status;
import io.tidewater.check.history.Placed;
import io.tidewater.check.history.Via;
import java.util.HashMap;
import java.util.Map;

/** A status call says {@code durable} of a batch that any answer had called durable before it began. */
final class StatusRises implements Rule {
    private final ObservedFloors durable = new ObservedFloors();
    private final Map<Batch, Long> saidDurableMicros = new HashMap<>();

    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        // The Java client's answers are a next sequence, which has no level.
        if (entry.event() instanceof Status status && status.call().via() == Via.HTTP) {
            if (status.written() == AckLevel.DURABLE) {
                saidDurableMicros.putIfAbsent(status.batch(), entry.micros());
            } else if (status.written() != null && wasDurable(status, ledger)) {
                violations.add("The level of a durable batch has fallen");
            }
        }
        Claim.in(entry.event()).stream()
                .filter(Claim::isDurable)
                .forEach(claim -> durable.raise(entry, claim.partition(), claim.position()));
    }

    private boolean wasDurable(Status status, Ledger ledger) {
        long startMicros = status.call().startMicros();
        Placed placed = ledger.find(status.batch());
        return saidDurableMicros.getOrDefault(status.batch(), Long.MAX_VALUE) < startMicros
                || (placed != null && placed.last() <= durable.before(startMicros, placed.partition()));
    }
}
