package io.tidewater.check.rule;

import io.tidewater.check.history.Digest;
import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event.Read;
import io.tidewater.check.history.Event.Source;
import io.tidewater.check.history.Receipt;
import java.util.Map;
import java.util.Objects;

/**
 * A read of the table, the view or the index has exactly a prefix of each partition, so nothing that was read has
 * vanished. With {@code at}, the prefix ends at that watermark or cut. With {@code after}, it includes that token.
 */
final class ReadsExact implements Rule {
    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        if (!(entry.event() instanceof Read read) || !read.call().succeeded() || !ledger.covers(entry)) {
            return;
        }
        if (read.source() == Source.KEY) {
            Receipt receipt = Objects.requireNonNull(read.after());
            Digest expected = receipt.batch().digest(receipt.first(), Long.MAX_VALUE, false);
            if (!read.digests().equals(Map.of(receipt.partition(), expected))) {
                violations.add("A lookup by key should have found " + expected);
            }
            return;
        }
        for (int partition = 0; partition < ledger.partitions(); partition++) {
            Digest found = read.digests().getOrDefault(partition, Digest.EMPTY);
            long end = read.at() != null ? read.at().positions()[partition] : found.last();
            if (read.after() != null && read.after().partition() == partition) {
                end = Math.max(end, read.after().position());
            }
            Digest expected = ledger.upTo(partition, end, read.source().isMarkedOnly());
            if (!found.equals(expected)) {
                violations.add("Partition %s up to %s has %s, but the read gave %s"
                        .formatted(partition, end, expected, found));
                return;
            }
        }
    }
}
