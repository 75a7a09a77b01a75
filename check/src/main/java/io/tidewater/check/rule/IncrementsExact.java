package io.tidewater.check.rule;

import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Digest;
import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event.Cut;
import io.tidewater.check.history.Event.Increment;
import io.tidewater.check.history.Via;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A read with {@code since} has exactly the rows between that cut and the one that it returns, so a follower gets each row
 * once. It fails if either names a lost row, which a follower of {@code durable} never meets.
 */
final class IncrementsExact implements Rule {
    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        if (!(entry.event() instanceof Increment read)) {
            return;
        }
        List<Cut> given =
                Stream.of(read.since(), read.at()).filter(Objects::nonNull).toList();
        boolean whole = given.stream().allMatch(cut -> ledger.knows(cut.positions()));
        if (read.call().failedWith(Call.POSITION_LOST)) {
            if (read.follow() == AckLevel.DURABLE) {
                violations.add("A durable cut was called lost");
            } else if (whole && given.stream().allMatch(cut -> cut.era() == ledger.era())) {
                violations.add("A cut was called lost although its rows are there");
            }
        }
        if (!read.call().succeeded() || !ledger.covers(entry)) {
            return;
        }
        long[] cut = read.cut();
        if (!whole) {
            violations.add("A cut with lost rows was read");
        } else if (cut == null) {
            // PostgreSQL gives the cut in a further request, which can fail.
            if (read.call().via() != Via.POSTGRES) {
                violations.add("An answer came without its cut");
            }
        } else if (!ledger.knows(cut)) {
            violations.add("The cut names a row that is not in the table");
        } else if (read.at() != null && !ledger.hasSameRows(cut, read.at().positions())) {
            violations.add("The cut is not the one that was asked for");
        } else {
            compare(read, cut, ledger, violations);
        }
    }

    private static void compare(Increment read, long[] cut, Ledger ledger, Violations violations) {
        boolean markedOnly = read.source().isMarkedOnly();
        for (int partition = 0; partition < ledger.partitions(); partition++) {
            long since = read.since() == null ? 0 : read.since().positions()[partition];
            if (ledger.upTo(partition, since, false).last() > cut[partition]) {
                violations.add("The cut of partition %s is short of since".formatted(partition));
                return;
            }
            Digest found = read.digests().getOrDefault(partition, Digest.EMPTY);
            Digest before = ledger.upTo(partition, since, markedOnly);
            Digest expected = ledger.upTo(partition, cut[partition], markedOnly);
            if (!before.plus(found).equals(expected)) {
                violations.add("Partition %s goes from %s to %s, but the read gave %s"
                        .formatted(partition, before, expected, found));
                return;
            }
        }
    }
}
