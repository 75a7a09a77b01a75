package io.tidewater.check.rule;

import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event.RestoredUse;

/** A restored cluster honours no token from after a DELETE, ERASE or ALTER TABLE that its backup lacks. */
final class UndoneTokensLost implements Rule {
    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        if (entry.event() instanceof RestoredUse use
                && use.undone()
                && use.call().succeeded()) {
            violations.add("A token has outlived the restore that undid its statement");
        }
    }
}
