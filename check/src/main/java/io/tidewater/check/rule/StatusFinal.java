package io.tidewater.check.rule;

import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Batch;
import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event.Status;
import java.util.HashSet;
import java.util.Set;

/** A batch that a status call found written is in the table, and one that it found not written never will be. */
final class StatusFinal implements Rule {
    private final Set<Batch> notWritten = new HashSet<>();

    @Override
    public void beginEra(Ledger ledger, Violations violations) {
        notWritten.stream()
                .filter(batch -> ledger.find(batch) != null)
                .forEach(batch -> violations.add("The restore brought in the not_written " + batch));
    }

    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        if (!(entry.event() instanceof Status status) || !status.call().succeeded()) {
            return;
        }
        boolean inTable = ledger.find(status.batch()) != null;
        if (status.written() == null) {
            notWritten.add(status.batch());
            if (inTable) {
                violations.add("A batch that was not_written is in the table: " + ledger.find(status.batch()));
            } else if (status.nextGeneration() <= status.generation()) {
                violations.add("not_written came without a higher generation");
            }
        } else if (!status.written().atLeast(AckLevel.REPLICATED)) {
            violations.add("written came with a level below replicated");
        } else if (!inTable && ledger.covers(entry)) {
            violations.add("A batch that was written is not in the table");
        }
    }
}
