package io.tidewater.check.rule;

import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event.Watermarks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A watermark is no lower than anything that any node had said of its stage before it was asked for. Beyond
 * {@code accepted}, it names no row that is lost. Of the stages, only {@code durable} must outlast the loss of all
 * disks.
 */
final class WatermarksRise implements Rule {
    private final Map<String, ObservedFloors> stages = new HashMap<>();

    @Override
    public void beginEra(Ledger ledger, Violations violations) {
        stages.keySet().retainAll(List.of(AckLevel.DURABLE.text()));
    }

    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        for (Claim claim : Claim.in(entry.event())) {
            ObservedFloors floors = stages.computeIfAbsent(claim.stage(), _ -> new ObservedFloors());
            if (entry.event() instanceof Watermarks watermarks) {
                long floor = floors.before(watermarks.call().startMicros(), claim.partition());
                if (claim.position() < floor) {
                    violations.add("%s has gone back from %s".formatted(claim, floor));
                }
                if (claim.isReplicated()
                        && ledger.covers(entry)
                        && !ledger.knows(claim.partition(), claim.position())) {
                    violations.add(claim + " names a row that is not in the table");
                }
            }
            floors.raise(entry, claim.partition(), claim.position());
        }
    }
}
