package io.tidewater.check.rule;

import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Batch;
import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event;
import io.tidewater.check.history.Event.Status;
import io.tidewater.check.history.Event.Wait;
import io.tidewater.check.history.Event.Write;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Set;

/** By the end, every producer's batch that may have been written has had a final answer. */
final class AllSettled implements Rule {
    private final BitSet settled = new BitSet();
    private final Set<Batch> uncertain = new LinkedHashSet<>();

    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        switch (entry.event()) {
            case Write write when write.batch().producer() == Batch.NO_PRODUCER -> {}
            // No answer can make a batch under a used sequence any less written than it is.
            case Write write
            when write.reaches(AckLevel.REPLICATED) || write.purpose() == Event.Purpose.IMPOSTOR ->
                settle(write.batch());
            case Write write
            when !write.call().addedNothing() && !settled.get(indexOf(write.batch())) -> uncertain.add(write.batch());
            case Status status when status.call().succeeded() -> settle(status.batch());
            case Wait wait
            when wait.call().succeeded() && !wait.stage().equals(AckLevel.ACCEPTED.text()) ->
                settle(wait.receipt().batch());
            // After a restore a producer asks only for its next sequence, which settles all before it.
            case Event.AllDisksLost _ -> Set.copyOf(uncertain).forEach(this::settle);
            case Event.Finished _ -> uncertain.forEach(batch -> violations.add("Nothing has settled " + batch));
            default -> {}
        }
    }

    private void settle(Batch batch) {
        settled.set(indexOf(batch));
        uncertain.remove(batch);
    }

    private static int indexOf(Batch batch) {
        return Math.toIntExact(batch.id());
    }
}
