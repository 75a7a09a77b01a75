package io.tidewater.check.rule;

import io.tidewater.check.history.Entry;

/** One promise. It is shown each era's ledger, and then the era's entries in order. */
interface Rule {
    interface Violations {
        void add(String what);
    }

    default void beginEra(Ledger ledger, Violations violations) {}

    default void see(Entry entry, Ledger ledger, Violations violations) {}

    default void endEra(Ledger ledger, Violations violations) {}
}
