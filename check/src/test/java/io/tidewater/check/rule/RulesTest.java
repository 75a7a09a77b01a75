package io.tidewater.check.rule;

import static io.tidewater.check.history.Level.ACCEPTED;
import static io.tidewater.check.history.Level.DURABLE;
import static io.tidewater.check.history.Level.REPLICATED;
import static io.tidewater.check.rule.Story.at;
import static io.tidewater.check.rule.Story.digestOf;
import static io.tidewater.check.rule.Story.error;
import static io.tidewater.check.rule.Story.position;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.tidewater.check.history.Batch;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Call.Failure;
import io.tidewater.check.history.Digest;
import io.tidewater.check.history.Event;
import io.tidewater.check.history.Event.Definition.Verb;
import io.tidewater.check.history.Event.KeyUse.Action;
import io.tidewater.check.history.Event.Naming.Change;
import io.tidewater.check.history.Event.Source;
import io.tidewater.check.history.Level;
import io.tidewater.check.history.Placed;
import io.tidewater.check.history.Receipt;
import io.tidewater.check.history.Selection;
import io.tidewater.check.history.Selection.Amounts;
import io.tidewater.check.history.Selection.Shape;
import io.tidewater.check.history.Span;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Each rule catches a violation planted in a history, no other rule does, and what is allowed passes. */
class RulesTest {
    /** Of batches with both marked and unmarked rows. */
    private static final long[] IDS = LongStream.range(0, 100)
            .filter(id -> {
                Batch batch = new Batch(id, 0, 0);
                long marked = batch.digest(1, Long.MAX_VALUE, true).rows();
                return marked > 0 && marked < batch.rows();
            })
            .toArray();

    private static final Receipt A = at(new Batch(IDS[0], 0, 0), position(1, 1));
    private static final Receipt B = at(new Batch(IDS[1], 0, 1), A.position() + 1);
    private static final Receipt B_MOVED = at(B.batch(), position(2, 1));
    private static final Receipt RIVAL_OF_B = at(new Batch(IDS[2], 0, 1), B.first());
    private static final Failure LOST = error(410, Call.POSITION_LOST, "");
    private static final Failure UNKNOWN = error(504, "TIMEOUT", "unknown");
    private static final Failure REFUSED = error(429, "OVERLOADED", "not_written");
    private static final Digest ONLY_A = digestOf(false, A);
    private static final Digest BOTH = digestOf(false, A, B);

    @TestFactory
    Stream<DynamicTest> whatIsAllowedPasses() {
        return Stream.of(
                allows(
                        "every kind of read",
                        story -> story.acknowledged(DURABLE, B)
                                .watermark("view:totals", A.position())
                                .read(Source.TABLE, A, null, BOTH)
                                .read(Source.VIEW, null, A.position(), ONLY_A)
                                .read(Source.SEARCH, B, null, digestOf(true, A, B))
                                .read(Source.KEY, A, null, ONLY_A)
                                .listed(A, B)),
                allows(
                        "an accepted batch lost in a crash and sent again",
                        story -> story.acknowledged(ACCEPTED, B)
                                .watermark("accepted", B.position())
                                .crash()
                                .waited(B, "replicated", LOST)
                                .acknowledged(REPLICATED, B_MOVED)
                                .listed(A, B_MOVED)),
                allows(
                        "a restore without what was only replicated",
                        story -> story.watermark("durable", A.position())
                                .acknowledged(REPLICATED, B)
                                .listed(A, B)
                                .restore()
                                .waited(B, "durable", LOST)
                                .read(Source.TABLE, null, null, ONLY_A)
                                .listed(A)),
                allows("a lower watermark from a call that overlapped", story -> {
                    Call slow = story.call(null);
                    return story.acknowledged(REPLICATED, B)
                            .watermark(slow, "replicated", A.position())
                            .watermark("replicated", Event.Watermarks.UNPROVED)
                            .listed(A, B);
                }),
                allows(
                        "a stale read that says so",
                        story -> story.acknowledged(REPLICATED, B)
                                .add(new Event.Read(
                                        story.call(null), Source.TABLE, null, null, true, Set.of(0), Map.of(0, ONLY_A)))
                                .listed(A, B)));
    }

    @TestFactory
    Stream<DynamicTest> levels() {
        return Stream.of(
                catches(
                        "LevelsKept",
                        "a lost replicated batch",
                        story -> story.acknowledged(REPLICATED, B).listed(A)),
                catches(
                        "LevelsKept",
                        "a moved batch",
                        story -> story.acknowledged(REPLICATED, B).listed(A, B_MOVED)),
                catches(
                        "LevelsKept",
                        "too low a level",
                        story -> story.acknowledged(DURABLE, REPLICATED, B).listed(A, B)),
                catches(
                        "AcceptedKept",
                        "a loss in a planned stop",
                        story -> story.acknowledged(ACCEPTED, B)
                                .add(new Event.Fault("restart", "n1", false))
                                .waited(B, "replicated", LOST)
                                .status(B.batch(), null)
                                .listed(A)),
                catches(
                        "DurableKept",
                        "a durable batch lost before it was listed",
                        story -> story.listed(A)
                                .acknowledged(DURABLE, B)
                                .restore()
                                .listed(A)),
                catches(
                        "DurableKept",
                        "a loss below the durable watermark",
                        story -> story.watermark("durable", A.position())
                                .listed(A)
                                .restore()
                                .listed()));
    }

    @TestFactory
    Stream<DynamicTest> rowsAndPositions() {
        Receipt skipping = at(new Batch(IDS[1], 0, 2), B.first());
        Placed changed =
                new Placed(A.batch(), 0, A.first(), new Digest(ONLY_A.rows(), ONLY_A.sum() + 1, ONLY_A.last()));
        return Stream.of(
                catches(
                        "ExactlyOnce",
                        "a duplicate",
                        story -> story.acknowledged(REPLICATED, B).listed(A, B, B_MOVED)),
                catches(
                        "ExactlyOnce",
                        "a gap",
                        story -> story.acknowledged(REPLICATED, skipping).listed(A, skipping)),
                catches(
                        "ExactlyOnce",
                        "a changed row",
                        story -> story.add(new Event.Listing(story.call(null), List.of(changed), true))),
                catches(
                        "PositionsUnique",
                        "the position of a lost row, used again",
                        story -> story.acknowledged(ACCEPTED, B)
                                .crash()
                                .status(B.batch(), null)
                                .acknowledged(REPLICATED, RIVAL_OF_B)
                                .listed(A, RIVAL_OF_B)),
                catches(
                        "PositionsUnique",
                        "a position used again after a restore",
                        story -> story.acknowledged(REPLICATED, B)
                                .listed(A, B)
                                .restore()
                                .acknowledged(REPLICATED, RIVAL_OF_B)
                                .listed(A, RIVAL_OF_B)));
    }

    @TestFactory
    Stream<DynamicTest> reads() {
        return Stream.of(
                catchesRead("ReadsExact", "a hole", Source.TABLE, null, null, digestOf(false, B)),
                catchesRead("ReadsExact", "rows counted twice", Source.VIEW, null, null, digestOf(false, A, A, B)),
                catchesRead("ReadsExact", "rows beyond the cut", Source.VIEW, null, A.position(), BOTH),
                catchesRead("ReadsExact", "less than the cut", Source.SEARCH, null, B.position(), digestOf(true, A)),
                catchesRead("ReadsExact", "a search with rows that do not match", Source.SEARCH, null, null, BOTH),
                catchesRead("ReadsExact", "a key that is not found", Source.KEY, B, null, Digest.EMPTY),
                catchesRead("ReadsFresh", "a stale read", Source.TABLE, null, null, ONLY_A),
                catches(
                        "ReadsExact",
                        "a read without its token's rows",
                        story -> story.acknowledged(ACCEPTED, B)
                                .read(Source.TABLE, B, null, ONLY_A)
                                .status(B.batch(), REPLICATED)
                                .listed(A, B)),
                catches(
                        "ReadsExact",
                        "rows that were read and vanished",
                        story -> story.acknowledged(ACCEPTED, B)
                                .read(Source.TABLE, null, null, BOTH)
                                .crash()
                                .status(B.batch(), null)
                                .listed(A)));
    }

    @TestFactory
    Stream<DynamicTest> tokensAndWatermarks() {
        return Stream.of(
                catches(
                        "TokensHonoured",
                        "a lost token that is honoured",
                        story -> story.acknowledged(ACCEPTED, B)
                                .crash()
                                .waited(B, "replicated", null)
                                .listed(A)),
                catches(
                        "TokensHonoured",
                        "POSITION_LOST for rows that are there",
                        story -> story.waited(A, "durable", LOST).listed(A)),
                catches(
                        "TokensHonoured",
                        "a read at a cut with lost rows",
                        story -> story.read(Source.TABLE, null, B.position(), ONLY_A)
                                .listed(A)),
                catches(
                        "WatermarksRise",
                        "a step back",
                        story -> story.watermark("index:notes", A.position())
                                .watermark("index:notes", position(1, 0))
                                .listed(A)),
                catches(
                        "WatermarksRise",
                        "a watermark below a finished wait",
                        story -> story.waited(A, "view:totals", null)
                                .watermark("view:totals", 0)
                                .listed(A)),
                catches(
                        "WatermarksRise",
                        "a watermark on a lost row",
                        story -> story.watermark("queryable", B.position()).listed(A)));
    }

    @TestFactory
    Stream<DynamicTest> uncertainWritesAndErrors() {
        return Stream.of(
                catches(
                        "StatusFinal",
                        "not_written, and then written",
                        story -> story.failed(B.batch(), UNKNOWN)
                                .status(B.batch(), null)
                                .listed(A, B)),
                catches(
                        "StatusFinal",
                        "written, and then lost",
                        story -> story.failed(B.batch(), UNKNOWN)
                                .status(B.batch(), REPLICATED)
                                .listed(A)),
                catches(
                        "RefusalsAddNothing",
                        "a refused batch in the table",
                        story -> story.failed(B.batch(), REFUSED).listed(A, B)),
                catches(
                        "AllSettled",
                        "a write left uncertain",
                        story -> story.failed(B.batch(), UNKNOWN).listed(A)),
                catches(
                        "ErrorsProper",
                        "a refusal without a hint",
                        story -> story.failed(B.batch(), new Failure(429, "OVERLOADED", "", "not_written", false))
                                .listed(A)),
                catches(
                        "ErrorsProper",
                        "a forgotten sequence",
                        story -> story.failed(B.batch(), error(409, "SEQUENCE_GAP", "not_written"))
                                .listed(A)),
                catches(
                        "ErrorsProper",
                        "a failed write without an outcome",
                        story -> story.failed(B.batch(), error(504, "TIMEOUT", ""))
                                .status(B.batch(), null)
                                .listed(A)),
                catches(
                        "PlannedChangesFailNothing",
                        "a write refused in a planned stop",
                        story -> story.add(new Event.Fault("restart", "n2", false))
                                .failed(B.batch(), error(503, "UNAVAILABLE", "not_written"))
                                .listed(A)),
                catches("MakesProgress", "a stall", story -> story.listed(A).add(new Event.Stalled("a write"))),
                catches(
                        "MakesProgress",
                        "a node that ends",
                        story -> story.listed(A).add(new Event.Exited("n1", ""))));
    }

    @TestFactory
    Stream<DynamicTest> outsideReads() {
        return Stream.of(
                allows(
                        "a snapshot without a row that is only replicated",
                        story -> story.readFromOutside(Digest.EMPTY).listed(A)),
                catches(
                        "OutsideReadsDurable",
                        "a snapshot without a durable row",
                        story -> story.watermark("durable", A.position())
                                .readFromOutside(Digest.EMPTY)
                                .listed(A)),
                catches(
                        "ReadsExact",
                        "a snapshot with a file twice",
                        story -> story.readFromOutside(digestOf(false, A, A)).listed(A)),
                catches(
                        "DurableKept",
                        "a snapshot's row that a restore loses",
                        story -> story.readFromOutside(digestOf(false, A))
                                .listed(A)
                                .restore()
                                .listed()));
    }

    @TestFactory
    Stream<DynamicTest> retention() {
        Span older = Span.of(6, 4, 9);
        Span newer = Span.of(3, 7, 9);
        Span holed = Span.of(5, 4, 9);
        return Stream.of(
                allows("rows that stay beyond their time", story -> story.readRecent(false, newer, older, older)),
                catches(
                        "RetentionExact",
                        "rows that go too soon",
                        story -> story.readRecent(false, older, newer, newer)),
                catches("RetentionExact", "a gap", story -> story.readRecent(false, newer, holed, holed)),
                catches(
                        "RetentionExact",
                        "a view with another floor",
                        story -> story.readRecent(false, newer, newer, older)),
                catches(
                        "RetentionExact",
                        "a replay with other rows",
                        story -> story.readRecent(true, newer, older, older)));
    }

    @TestFactory
    Stream<DynamicTest> definitions() {
        String column = Event.Definition.COLUMN_PREFIX + 1;
        return Stream.of(
                catches(
                        "DefinitionsKept",
                        "an added column that is not known",
                        story -> story.add(new Event.Definition(story.call(null), Verb.CREATE, column))
                                .add(new Event.Definition(
                                        story.call(error(400, "INVALID_SQL", "")), Verb.SELECT, column))),
                catches(
                        "DefinitionsKept",
                        "a table lost in a restore",
                        story -> story.define(Verb.CREATE, null)
                                .listed(A)
                                .restore()
                                .define(Verb.SELECT, error(404, Call.NOT_FOUND, ""))),
                catches(
                        "DefinitionsKept",
                        "a dropped table that is read",
                        story -> story.define(Verb.CREATE, null)
                                .define(Verb.DROP, null)
                                .define(Verb.SELECT, null)
                                .listed(A)));
    }

    @TestFactory
    Stream<DynamicTest> lookups() {
        Selection all = new Selection(Shape.TOTAL, metersOf(A, B), null);
        Selection newest = new Selection(Shape.NEWEST, metersOf(A, B), null);
        Selection future = new Selection(Shape.ROWS, metersOf(A, B), 1_000_000L);
        Selection minutes = new Selection(Shape.MINUTES, metersOf(A, B), null);
        Amounts both = amountsOf(A).plus(amountsOf(B));
        return Stream.of(
                allows(
                        "every shape",
                        story -> story.lookUp(all, A, A.position(), amountsOf(A))
                                .lookUp(newest, null, A.position(), anAmountOf(A, false))
                                .lookUp(future, null, A.position(), Amounts.NONE)
                                .acknowledged(REPLICATED, B)
                                .lookUp(all, null, B.position(), both)
                                .listed(A, B)),
                catches(
                        "LookupsExact",
                        "a view's group in two parts",
                        story -> story.lookUp(
                                        minutes,
                                        A.position(),
                                        amountsOf(A),
                                        A.batch().rows() + 1)
                                .listed(A)),
                catchesLookup("LookupsExact", "less than the cut", all, B.position(), amountsOf(A)),
                catchesLookup("LookupsExact", "rows counted twice", all, B.position(), both.plus(amountsOf(B))),
                catchesLookup("LookupsExact", "rows before the time bound", future, B.position(), both),
                catchesLookup("LookupsExact", "a late row as the newest", newest, B.position(), anAmountOf(A, true)),
                catchesLookup("LookupsExact", "a cut beyond the table", all, B.position() + 1, both),
                catchesLookup("ReadsFresh", "an exact answer at an old cut", all, A.position(), amountsOf(A)),
                catches(
                        "LookupsExact",
                        "a cut short of the token",
                        story -> story.acknowledged(ACCEPTED, B)
                                .lookUp(all, B, A.position(), amountsOf(A))
                                .status(B.batch(), REPLICATED)
                                .listed(A, B)));
    }

    @TestFactory
    Stream<DynamicTest> increments() {
        String rule = "IncrementsExact";
        return Stream.of(
                allows(
                        "a follower that gets each row once, and may lag",
                        story -> story.acknowledged(REPLICATED, B)
                                .readSince(REPLICATED, 0, A.position(), digestOf(false, A))
                                .readSince(REPLICATED, A.position(), A.position(), Digest.EMPTY)
                                .readSince(null, A.position(), B.position(), digestOf(false, B))
                                .listed(A, B)),
                allows(
                        "a replicated cut that a restore takes",
                        story -> story.listed(A)
                                .restore()
                                .lostSince(REPLICATED, A.position())
                                .listed()),
                catchesSince(rule, "rows again", REPLICATED, B.position(), digestOf(false, A, B)),
                catchesSince(rule, "rows passed over", REPLICATED, B.position(), Digest.EMPTY),
                catchesSince(rule, "a cut that goes back", REPLICATED, 0, Digest.EMPTY),
                catchesSince("ReadsFresh", "an old cut", null, A.position(), Digest.EMPTY),
                catches(
                        rule,
                        "a cut that is called lost",
                        story -> story.lostSince(null, A.position()).listed(A)),
                catches(
                        rule,
                        "a durable follower that cannot go on",
                        story -> story.listed(A)
                                .restore()
                                .lostSince(DURABLE, A.position())
                                .listed(A)),
                catches(
                        rule,
                        "a lost cut that is read on from",
                        story -> story.listed(A)
                                .restore()
                                .readSince(REPLICATED, A.position(), position(9, 0), Digest.EMPTY)
                                .listed()),
                catches(
                        "DurableKept",
                        "a durable follower's rows that a restore takes",
                        story -> story.readSince(DURABLE, 0, A.position(), digestOf(false, A))
                                .listed(A)
                                .restore()
                                .listed()));
    }

    @TestFactory
    Stream<DynamicTest> levelsOfStatuses() {
        return Stream.of(
                allows(
                        "a level that rises",
                        story -> story.status(A.batch(), REPLICATED)
                                .status(A.batch(), DURABLE)
                                .listed(A)),
                catches(
                        "StatusRises",
                        "a level that falls",
                        story -> story.status(A.batch(), DURABLE)
                                .status(A.batch(), REPLICATED)
                                .listed(A)),
                catches(
                        "StatusRises",
                        "a level behind the watermark",
                        story -> story.watermark("durable", A.position())
                                .status(A.batch(), REPLICATED)
                                .listed(A)));
    }

    @TestFactory
    Stream<DynamicTest> names() {
        String rule = "NamesFollowed";
        return Stream.of(
                allows(
                        "values that follow their column",
                        story -> reused(story).readFrom("b", "c0", 1L).readFrom("a", "c0")),
                allows(
                        "an uncertain write that lands late",
                        story -> reused(story).writeTo("b", "c1", 2, UNKNOWN).readFrom("a", "c0", 2L)),
                allows(
                        "a value that a restore takes",
                        story -> reused(story).restore().readFrom("b", "c0")),
                allows(
                        "a retry that is recognised",
                        story -> reused(story).add(new Event.Resend(story.call(null), 1, true, 7))),
                catches(
                        rule,
                        "a table that comes back empty",
                        story -> reused(story)
                                .name(Change.DROP, "b", null, null)
                                .name(Change.UNDROP, "b", null, null)
                                .readFrom("b", "c0")),
                catches(
                        rule,
                        "a read of the name's last table",
                        story -> reused(story).readFrom("a", "c0", 1L)),
                catches(
                        rule,
                        "a write that went elsewhere",
                        story -> reused(story).writeTo("a", "c0", 2, null).readFrom("a", "c0")),
                catches(
                        rule,
                        "a refused write that lands",
                        story -> reused(story).writeTo("a", "c0", 2, REFUSED).readFrom("a", "c0", 2L)),
                catches(
                        rule,
                        "a write to a dropped column",
                        story ->
                                reused(story).name(Change.DROP, "a", "c0", null).writeTo("a", "c0", 2, null)),
                catches(
                        rule,
                        "a column that is denied",
                        story -> reused(story).writeTo("a", "c0", 2, error(400, "INVALID_ROW", "not_written"))),
                catches(
                        rule,
                        "a retry that is written again",
                        story -> reused(story).add(new Event.Resend(story.call(null), 1, false, 8))),
                catches(
                        "ErrorsProper",
                        "a retry that is taken for other rows",
                        story -> reused(story)
                                .add(new Event.Resend(
                                        story.call(error(409, "SEQUENCE_REUSED", "not_written")), 1, false, 0))));
    }

    @TestFactory
    Stream<DynamicTest> keys() {
        Failure unknownKey = error(401, Call.UNAUTHENTICATED, "");
        return Stream.of(
                allows(
                        "either answer after a revocation that failed",
                        story -> story.key(Action.CREATE, null)
                                .key(Action.REVOKE, UNKNOWN)
                                .key(Action.READ, null)
                                .key(Action.READ, unknownKey)),
                catches(
                        "KeysKept",
                        "a revoked key that works",
                        story -> story.key(Action.CREATE, null)
                                .key(Action.REVOKE, null)
                                .key(Action.READ, null)),
                catches(
                        "KeysKept",
                        "a valid key that is refused",
                        story -> story.key(Action.CREATE, null).key(Action.READ, unknownKey)),
                catches(
                        "KeysKept",
                        "a read without the right",
                        story -> story.key(Action.CREATE, null).key(Action.TRESPASS, null)),
                catches("OneCluster", "a second cluster that serves", story -> story.add(new Event.Usurped("n1"))));
    }

    @TestFactory
    Stream<DynamicTest> backfills() {
        String rule = "BackfillsKept";
        return Stream.of(
                allows(
                        "a row that goes by the retention before",
                        story -> story.retain(30)
                                .writeAged(1, 60)
                                .retain(90)
                                .readAged(1L)
                                .readAged()),
                allows(
                        "a row that goes by a later retention",
                        story -> story.retain(90).writeAged(1, 60).retain(30).readAged()),
                catches(
                        rule,
                        "a backfill under an old floor",
                        story -> story.retain(30).retain(90).writeAged(1, 60).readAged()),
                catches(
                        rule,
                        "a row that comes back",
                        story -> story.retain(30)
                                .writeAged(1, 60)
                                .readAged()
                                .retain(90)
                                .readAged(1L)),
                catches(
                        rule,
                        "a row twice",
                        story -> story.retain(30).writeAged(1, 1).readAged(1L, 1L)));
    }

    /** Table b has the value 1, which was written under the name that a new table now has. */
    private static Story reused(Story story) {
        return story.name(Change.CREATE, "a", null, null)
                .writeTo("a", "c0", 1, null)
                .name(Change.RENAME, "a", null, "b")
                .name(Change.CREATE, "a", null, null);
    }

    private static List<Long> metersOf(Receipt... receipts) {
        return Stream.of(receipts)
                .map(Receipt::batch)
                .flatMap(batch -> IntStream.range(0, batch.rows()).mapToObj(batch::meterOf))
                .toList();
    }

    private static Amounts amountsOf(Receipt receipt) {
        Batch batch = receipt.batch();
        return IntStream.range(0, batch.rows())
                .mapToObj(line -> Amounts.of(batch.amountOf(line)))
                .reduce(Amounts.NONE, Amounts::plus);
    }

    private static Amounts anAmountOf(Receipt receipt, boolean late) {
        Batch batch = receipt.batch();
        return IntStream.range(0, batch.rows())
                .filter(line -> (batch.secondOf(line) < 0) == late)
                .mapToObj(line -> Amounts.of(batch.amountOf(line)))
                .findFirst()
                .orElseThrow();
    }

    private static DynamicTest catchesLookup(String rule, String name, Selection selection, long cut, Amounts found) {
        return catches(
                rule,
                name,
                story -> story.acknowledged(REPLICATED, B)
                        .lookUp(selection, null, cut, found)
                        .listed(A, B));
    }

    private static DynamicTest catchesSince(String rule, String name, Level follow, long cut, Digest digest) {
        return catches(
                rule,
                name,
                story -> story.acknowledged(REPLICATED, B)
                        .readSince(follow, A.position(), cut, digest)
                        .listed(A, B));
    }

    private static DynamicTest catchesRead(
            String rule, String name, Source source, Receipt after, Long at, Digest digest) {
        return catches(
                rule,
                name,
                story -> story.acknowledged(REPLICATED, B)
                        .read(source, after, at, digest)
                        .listed(A, B));
    }

    private static DynamicTest catches(String rule, String name, UnaryOperator<Story> steps) {
        return dynamicTest(name, () -> assertThat(brokenBy(steps)).as(name).containsExactly(rule));
    }

    private static DynamicTest allows(String name, UnaryOperator<Story> steps) {
        return dynamicTest(name, () -> assertThat(brokenBy(steps)).as(name).isEmpty());
    }

    /** Every story opens with a replicated batch. */
    private static Set<String> brokenBy(UnaryOperator<Story> steps) {
        return steps.apply(new Story().acknowledged(REPLICATED, A)).broken();
    }
}
