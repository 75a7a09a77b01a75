package io.tidewater.check.rule;

import io.tidewater.check.history.Batch;
import io.tidewater.check.history.Placed;
import java.util.HashMap;
import java.util.Map;

/** Each batch is in the table once, whole and unchanged, and each producer's sequences run from 0 in one partition. */
final class ExactlyOnce implements Rule {
    @Override
    public void beginEra(Ledger ledger, Violations violations) {
        Map<Integer, Placed> lastOfProducer = new HashMap<>();
        for (Placed placed : ledger.batches()) {
            Batch batch = placed.batch();
            Placed previous = lastOfProducer.put(batch.producer(), placed);
            if (!placed.equals(ledger.find(batch))) {
                violations.add("A batch is there twice: %s and %s".formatted(ledger.find(batch), placed));
            } else if (!placed.digest().equals(batch.digest(placed.first(), Long.MAX_VALUE, false))) {
                violations.add("These are not the %s rows that were sent: %s".formatted(batch.rows(), placed));
            } else if (batch.producer() != Batch.NO_PRODUCER
                    && (previous == null ? batch.sequence() != 0 : !follows(placed, previous))) {
                violations.add(
                        "A producer's batches are out of sequence: %s comes after %s".formatted(placed, previous));
            }
        }
    }

    private static boolean follows(Placed placed, Placed previous) {
        return placed.partition() == previous.partition()
                && placed.batch().sequence() == previous.batch().sequence() + 1;
    }
}
