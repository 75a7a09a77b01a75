package io.tidewater.check.rule;

import io.tidewater.check.history.Call;
import io.tidewater.check.history.Digest;
import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event.Increment;
import io.tidewater.check.history.Event.Lookup;
import io.tidewater.check.history.Event.Read;
import io.tidewater.check.history.Event.Source;
import io.tidewater.check.history.Via;

/** A read has all that any client knew to be replicated before it began, but for partitions that it lists as behind. */
final class ReadsFresh implements Rule {
    private ObservedFloors replicated = new ObservedFloors();

    @Override
    public void beginEra(Ledger ledger, Violations violations) {
        replicated = new ObservedFloors();
    }

    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        if (entry.event() instanceof Read read && read.call().succeeded()) {
            if (!read.staleOk() && !read.behind().isEmpty()) {
                violations.add("A read is behind without stale_ok");
            } else if (read.at() == null
                    && read.source() != Source.KEY
                    && read.call().via() != Via.ICEBERG) {
                check(read, ledger, violations);
            }
        }
        if (entry.event() instanceof Lookup lookup && lookup.cut() != null) {
            checkCut(entry, lookup.call(), lookup.at() == null, lookup.cut(), ledger, violations);
        }
        if (entry.event() instanceof Increment read && read.cut() != null && read.follow() == null) {
            checkCut(entry, read.call(), read.at() == null, read.cut(), ledger, violations);
        }
        for (Claim claim : Claim.in(entry.event())) {
            if (claim.isReplicated()) {
                replicated.raise(entry, claim.partition(), claim.position());
            }
        }
    }

    private void checkCut(Entry entry, Call call, boolean fresh, long[] cut, Ledger ledger, Violations violations) {
        for (int partition = 0; partition < cut.length; partition++) {
            long owed = ledger.upTo(partition, replicated.before(call.startMicros(), partition), false)
                    .last();
            if (fresh && cut[partition] < owed) {
                violations.add("Partition %s had reached %s before the read began".formatted(partition, owed));
                return;
            }
            replicated.raise(entry, partition, cut[partition]);
        }
    }

    private void check(Read read, Ledger ledger, Violations violations) {
        for (int partition = 0; partition < ledger.partitions(); partition++) {
            long floor = replicated.before(read.call().startMicros(), partition);
            long owed =
                    ledger.upTo(partition, floor, read.source().isMarkedOnly()).last();
            if (!read.behind().contains(partition)
                    && read.digests().getOrDefault(partition, Digest.EMPTY).last() < owed) {
                violations.add("Partition %s had reached %s before the read began".formatted(partition, owed));
                return;
            }
        }
    }
}
