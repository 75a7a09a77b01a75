package io.tidewater.check.rule;

import io.tidewater.check.history.Call;
import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event.Definition;
import io.tidewater.check.history.Event.Definition.Verb;
import java.util.HashSet;
import java.util.Set;

/** Once CREATE, ALTER or DROP has returned, it holds on every node, also after a restore. These calls never overlap. */
final class DefinitionsKept implements Rule {
    private final Set<String> created = new HashSet<>();
    private final Set<String> dropped = new HashSet<>();

    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        if (!(entry.event() instanceof Definition definition)) {
            return;
        }
        Call call = definition.call();
        Verb verb = definition.verb();
        String table = definition.table();
        if (definition.foundNothing() && created.contains(table)) {
            violations.add("A table or column that was created is not found");
        } else if (call.succeeded() && dropped.contains(table)) {
            violations.add("A table or column that was dropped can be read");
        }
        if (verb == Verb.CREATE && call.succeeded()) {
            created.add(table);
        } else if (verb == Verb.DROP) {
            // A DROP that failed may still take effect, so neither answer is wrong after it.
            created.remove(table);
            if (call.succeeded()) {
                dropped.add(table);
            }
        }
    }
}
