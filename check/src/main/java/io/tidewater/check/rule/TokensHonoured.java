package io.tidewater.check.rule;

import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event.Bounded;
import io.tidewater.check.history.Event.Wait;
import io.tidewater.check.history.Receipt;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/** A token works if its rows are at its position, and gets {@code POSITION_LOST} only if they never will be. */
final class TokensHonoured implements Rule {
    private final Set<Receipt> lost = new HashSet<>();

    @Override
    public void beginEra(Ledger ledger, Violations violations) {
        lost.stream()
                .filter(ledger::holds)
                .forEach(receipt -> violations.add("The restore revived the lost " + receipt));
    }

    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        switch (entry.event()) {
            case Wait wait -> {
                boolean needsRows = ledger.covers(entry) && !wait.stage().equals(AckLevel.ACCEPTED.text());
                check(wait.call(), wait.receipt(), needsRows, ledger, violations);
            }
            case Bounded read
            when read.after() != null -> check(read.call(), read.after(), ledger.covers(entry), ledger, violations);
            case Bounded read
            when read.at() != null -> {
                boolean whole = ledger.knows(read.at().positions());
                if (read.call().succeeded() && !whole && ledger.covers(entry)) {
                    violations.add("A cut with lost rows was read");
                }
                if (read.call().failedWith(Call.POSITION_LOST)
                        && whole
                        && (read.at().era() == ledger.era()
                                || namesOnlyRows(read.at().positions()))) {
                    violations.add("A cut was called lost although its rows are there");
                }
            }
            default -> {}
        }
    }

    /** The start of an epoch may stand for rows before it that a restore has lost. */
    private static boolean namesOnlyRows(long[] cut) {
        return Arrays.stream(cut).allMatch(position -> position == 0 || (int) position != 0);
    }

    private void check(Call call, Receipt receipt, boolean needsRows, Ledger ledger, Violations violations) {
        if (call.failedWith(Call.POSITION_LOST)) {
            lost.add(receipt);
            if (ledger.holds(receipt)) {
                violations.add("A token was called lost although its rows are there");
            }
        } else if (call.succeeded() && needsRows && !ledger.holds(receipt)) {
            violations.add("A token was honoured although its rows are not at its position");
        }
    }
}
