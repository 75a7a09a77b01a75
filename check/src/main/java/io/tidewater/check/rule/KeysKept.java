package io.tidewater.check.rule;

import io.tidewater.check.history.Call;
import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event.KeyUse;
import java.util.HashSet;
import java.util.Set;

/** On every node, a key works from its creation until its revocation, and only within its rights. */
final class KeysKept implements Rule {
    private final Set<String> live = new HashSet<>();
    private final Set<String> revoked = new HashSet<>();

    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        if (!(entry.event() instanceof KeyUse use)) {
            return;
        }
        Call call = use.call();
        switch (use.action()) {
            case CREATE -> live.add(use.key());
            case REVOKE -> {
                // One that failed may still take effect, so neither answer is wrong after it.
                live.remove(use.key());
                if (call.succeeded()) {
                    revoked.add(use.key());
                }
            }
            case READ, TRESPASS -> {
                if (call.succeeded() && use.action() == KeyUse.Action.TRESPASS) {
                    violations.add("A key read a table that it has no right to");
                } else if (call.succeeded() && revoked.contains(use.key())) {
                    violations.add("A revoked key works");
                } else if (call.failedWith(Call.UNAUTHENTICATED) && live.contains(use.key())) {
                    violations.add("A valid key is refused");
                }
            }
        }
    }
}
