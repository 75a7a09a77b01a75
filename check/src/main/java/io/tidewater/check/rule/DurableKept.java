package io.tidewater.check.rule;

import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Batch;
import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event.Read;
import io.tidewater.check.history.Event.Status;
import io.tidewater.check.history.Event.Write;
import io.tidewater.check.history.Placed;
import io.tidewater.check.history.Via;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Whatever an acknowledgment, status, wait or watermark called durable, or an outside reader saw, is in the same place
 * after a restore.
 */
final class DurableKept implements Rule {
    private final Map<Integer, Long> durablePositions = new HashMap<>();
    private final Set<Batch> durableBatches = new HashSet<>();
    private final Set<Placed> mustSurvive = new HashSet<>();

    @Override
    public void beginEra(Ledger ledger, Violations violations) {
        if (!ledger.isComplete()) {
            return;
        }
        mustSurvive.stream()
                .filter(placed -> !placed.equals(ledger.find(placed.batch())))
                .forEach(placed -> violations.add("The restore lost or moved the durable " + placed));
        durableBatches.stream()
                .filter(batch -> ledger.find(batch) == null)
                .forEach(batch -> violations.add("The restore lost the durable " + batch));
        durablePositions.forEach((partition, position) -> {
            if (!ledger.knows(partition, position)) {
                violations.add(
                        "The restore lost the durable position %s of partition %s".formatted(position, partition));
            }
        });
        mustSurvive.clear();
        durableBatches.clear();
    }

    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        for (Claim claim : Claim.in(entry.event())) {
            if (claim.isDurable()) {
                durablePositions.merge(claim.partition(), claim.position(), Math::max);
            }
        }
        switch (entry.event()) {
            case Write write when write.reaches(AckLevel.DURABLE) -> durableBatches.add(write.batch());
            case Status status when status.written() == AckLevel.DURABLE -> durableBatches.add(status.batch());
            case Read read
            when read.call().via() == Via.ICEBERG ->
                read.digests()
                        .forEach((partition, digest) -> durablePositions.merge(partition, digest.last(), Math::max));
            default -> {}
        }
    }

    @Override
    public void endEra(Ledger ledger, Violations violations) {
        ledger.batches().stream()
                .filter(placed -> placed.last() <= durablePositions.getOrDefault(placed.partition(), 0L))
                .forEach(mustSurvive::add);
    }
}
