package io.tidewater.check.rule;

import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Batch;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Call.Failure;
import io.tidewater.check.history.Digest;
import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event;
import io.tidewater.check.history.Event.Cut;
import io.tidewater.check.history.Event.Purpose;
import io.tidewater.check.history.Event.Source;
import io.tidewater.check.history.Placed;
import io.tidewater.check.history.Receipt;
import io.tidewater.check.history.Selection;
import io.tidewater.check.history.Span;
import io.tidewater.check.history.Via;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Makes up a history of a table with one partition. Each step takes a second, and starts after the one before. */
final class Story {
    private static final long STEP_MICROS = 1_000_000;

    private final List<Entry> entries = new ArrayList<>();

    Story() {
        add(new Event.Began(Event.Began.FORMAT, 1, ""));
    }

    static long position(int epoch, int index) {
        return ((long) epoch << 32) + index;
    }

    /** The batch, with its first row at this position. */
    static Receipt at(Batch batch, long first) {
        return new Receipt(batch, 0, first + batch.rows() - 1, "token");
    }

    static Placed placed(Receipt receipt) {
        return new Placed(receipt.batch(), 0, receipt.first(), digestOf(false, receipt));
    }

    static Digest digestOf(boolean markedOnly, Receipt... receipts) {
        return Stream.of(receipts)
                .map(receipt -> receipt.batch().digest(receipt.first(), Long.MAX_VALUE, markedOnly))
                .reduce(Digest.EMPTY, Digest::plus);
    }

    static Failure error(int status, String code, String outcome) {
        return new Failure(status, code, "", outcome, true);
    }

    Call call(Failure failure) {
        return new Call(Via.HTTP, "n1", entries.size() * STEP_MICROS - 1, failure);
    }

    Story add(Event event) {
        entries.add(new Entry(entries.size() * STEP_MICROS, event));
        return this;
    }

    Story acknowledged(AckLevel level, Receipt receipt) {
        return acknowledged(level, level, receipt);
    }

    Story acknowledged(AckLevel asked, AckLevel reached, Receipt receipt) {
        return add(new Event.Write(
                call(null), receipt.batch(), Purpose.IN_ORDER, asked, 0, 3_000, reached, receipt, false, true));
    }

    Story failed(Batch batch, Failure failure) {
        return add(new Event.Write(
                call(failure), batch, Purpose.IN_ORDER, AckLevel.REPLICATED, 0, 3_000, null, null, false, true));
    }

    Story status(Batch batch, AckLevel written) {
        return add(new Event.Status(call(null), batch, 0, written, batch.sequence(), 1));
    }

    Story waited(Receipt receipt, String stage, Failure failure) {
        return add(new Event.Wait(call(failure), receipt, stage));
    }

    Story read(Source source, Receipt after, Long at, Digest digest) {
        Cut cut = at == null ? null : new Cut(0, "cut", new long[] {at});
        return add(new Event.Read(call(null), source, after, cut, false, Set.of(), Map.of(0, digest)));
    }

    Story lostAt(long position) {
        Cut cut = new Cut(0, "cut", new long[] {position});
        Call lost = call(error(410, Call.POSITION_LOST, ""));
        return add(new Event.Read(lost, Source.TABLE, null, cut, false, Set.of(), Map.of()));
    }

    Story readFromOutside(Digest digest) {
        Call call = new Call(Via.ICEBERG, "n1", call(null).startMicros(), null);
        return add(new Event.Read(call, Source.TABLE, null, null, false, Set.of(), Map.of(0, digest)));
    }

    Story readRecent(boolean replay, Span owed, Span table, Span view) {
        return add(new Event.RecentRead(call(null), replay, owed, table, view));
    }

    Story readRecentSince(Failure failure, boolean mayHaveExpired, Span owed, Span found) {
        return add(new Event.RecentIncrement(call(failure), owed, owed.first(), mayHaveExpired, found, found));
    }

    Story watermark(String stage, long position) {
        return watermark(call(null), stage, position);
    }

    Story watermark(Call call, String stage, long position) {
        return add(new Event.Watermarks(call, Map.of(stage, new long[] {position})));
    }

    Story listed(Receipt... receipts) {
        return add(new Event.Listing(
                call(null), Stream.of(receipts).map(Story::placed).toList(), true));
    }

    Story define(Event.Definition.Verb verb, Failure failure) {
        return add(new Event.Definition(call(failure), verb, "side"));
    }

    Story lookUp(Selection selection, Receipt after, long cut, Selection.Amounts found) {
        return add(new Event.Lookup(call(null), selection, after, null, new long[] {cut}, found, null));
    }

    Story lookUp(Selection selection, long cut, Selection.Amounts found, int lines) {
        return add(new Event.Lookup(call(null), selection, null, null, new long[] {cut}, found, lines));
    }

    Story readSince(AckLevel follow, long since, long cut, Digest digest) {
        Cut from = new Cut(0, "cut", new long[] {since});
        Map<Integer, Digest> digests = digest.rows() == 0 ? Map.of() : Map.of(0, digest);
        return add(new Event.Increment(call(null), Source.TABLE, follow, from, null, new long[] {cut}, digests));
    }

    Story lostSince(AckLevel follow, long since) {
        Cut from = new Cut(0, "cut", new long[] {since});
        Call lost = call(error(410, Call.POSITION_LOST, ""));
        return add(new Event.Increment(lost, Source.TABLE, follow, from, null, null, Map.of()));
    }

    Story name(Event.Naming.Change change, String table, String column, String newName) {
        return add(new Event.Naming(call(null), change, table, column, newName));
    }

    Story writeTo(String table, String column, long value, Failure failure) {
        return add(new Event.NamedWrite(call(failure), table, column, value, 7));
    }

    Story readFrom(String table, String column, Long... values) {
        return add(new Event.NamedRead(call(null), table, column, List.of(values)));
    }

    Story key(Event.KeyUse.Action action, Failure failure) {
        return add(new Event.KeyUse(call(failure), action, "key"));
    }

    Story retain(int days) {
        return add(new Event.Retention(call(null), "aged", days));
    }

    Story writeAged(long number, int ageDays) {
        return add(new Event.AgedWrite(call(null), "aged", number, ageDays));
    }

    Story readAged(Long... numbers) {
        return add(new Event.AgedRead(call(null), "aged", false, null, List.of(numbers)));
    }

    Story crash() {
        return add(new Event.Fault("kill", "n1", true));
    }

    Story restore() {
        return crash().add(new Event.AllDisksLost());
    }

    /** Ends the run, and gives the names of the rules that it broke. */
    Set<String> broken() {
        add(new Event.Finished());
        return new Judge()
                .judge(entries.iterator(), entries.iterator())
                .violations()
                .keySet();
    }
}
