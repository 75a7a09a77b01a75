package io.tidewater.check.rule;

import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event;
import io.tidewater.check.history.HistoryReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies every rule to a history. It reads the history twice, one era apart: ahead to build the era's ledger, and
 * behind to judge its entries. So memory grows with the batches written, and not with the calls made.
 */
public final class Judge {
    private final List<Rule> rules = List.of(
            new LevelsKept(),
            new AcceptedKept(),
            new DurableKept(),
            new ExactlyOnce(),
            new PositionsUnique(),
            new TokensHonoured(),
            new ReadsExact(),
            new LookupsExact(),
            new IncrementsExact(),
            new ReadsFresh(),
            new OutsideReadsDurable(),
            new RetentionExact(),
            new BackfillsKept(),
            new WatermarksRise(),
            new StatusFinal(),
            new StatusRises(),
            new HoldersApart(),
            new ValuesKept(),
            new CorrectionsExact(),
            new RowsAccounted(),
            new NothingRevived(),
            new ChangesAddUp(),
            new UndoneTokensLost(),
            new RefusalsAddNothing(),
            new DefinitionsKept(),
            new NamesFollowed(),
            new KeysKept(),
            new OneCluster(),
            new ErrorsProper(),
            new PlannedChangesFailNothing(),
            new AllSettled(),
            new MakesProgress());
    private final Verdict verdict = new Verdict();

    Judge() {}

    public static Verdict judge(Path history) throws IOException {
        try (Stream<Entry> ahead = HistoryReader.read(history);
                Stream<Entry> behind = HistoryReader.read(history)) {
            return new Judge().judge(ahead.iterator(), behind.iterator());
        }
    }

    Verdict judge(Iterator<Entry> ahead, Iterator<Entry> behind) {
        if (!ahead.hasNext()
                || !(ahead.next().event() instanceof Event.Began began)
                || began.format() > Event.Began.FORMAT) {
            throw new IllegalArgumentException(
                    "This is not a history of format %s or earlier".formatted(Event.Began.FORMAT));
        }
        behind.next();
        for (int era = 0; ahead.hasNext(); era++) {
            Ledger ledger = new Ledger(era, began.partitions());
            judgeEra(ledger, fill(ledger, ahead), behind);
        }
        return verdict;
    }

    /** Returns how many entries the era has. */
    private static long fill(Ledger ledger, Iterator<Entry> ahead) {
        long entries = 0;
        Event event;
        do {
            event = ahead.next().event();
            entries++;
            if (event instanceof Event.Listing listing) {
                ledger.add(listing);
            }
        } while (!(event instanceof Event.AllDisksLost) && ahead.hasNext());
        return entries;
    }

    private void judgeEra(Ledger ledger, long entries, Iterator<Entry> behind) {
        rules.forEach(rule -> rule.beginEra(ledger, violationsOf(rule, null)));
        for (long seen = 0; seen < entries; seen++) {
            Entry entry = behind.next();
            verdict.count(entry, ledger.covers(entry));
            rules.forEach(rule -> rule.see(entry, ledger, violationsOf(rule, entry)));
        }
        rules.forEach(rule -> rule.endEra(ledger, violationsOf(rule, null)));
    }

    private Rule.Violations violationsOf(Rule rule, @Nullable Entry evidence) {
        return what -> verdict.add(rule.getClass().getSimpleName(), what, evidence);
    }
}
