package io.tidewater.check.rule;

import static io.tidewater.check.history.AckLevel.ACCEPTED;
import static io.tidewater.check.history.AckLevel.DURABLE;
import static io.tidewater.check.history.AckLevel.REPLICATED;
import static io.tidewater.check.rule.Stories.A;
import static io.tidewater.check.rule.Stories.B;
import static io.tidewater.check.rule.Stories.allows;
import static io.tidewater.check.rule.Stories.catches;
import static io.tidewater.check.rule.Story.digestOf;
import static io.tidewater.check.rule.Story.position;

import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Batch;
import io.tidewater.check.history.Digest;
import io.tidewater.check.history.Receipt;
import io.tidewater.check.history.Selection;
import io.tidewater.check.history.Selection.Amounts;
import io.tidewater.check.history.Selection.Shape;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** The rules for lookups, and reads of the rows since a cut. */
class ShortReadRulesTest {
    @TestFactory
    Stream<DynamicTest> lookups() {
        Selection all = new Selection(Shape.TOTAL, metersOf(A, B), null);
        Selection newest = new Selection(Shape.NEWEST, metersOf(A, B), null);
        Selection future = new Selection(Shape.ROWS, metersOf(A, B), 1_000_000L);
        Selection minutes = new Selection(Shape.MINUTES, metersOf(A, B), null);
        Selection matches = new Selection(Shape.MATCHES, metersOf(A, B), null);
        Selection seconds = new Selection(Shape.SECONDS, List.of(), 0L);
        Amounts both = amountsOf(A).plus(amountsOf(B));
        return Stream.of(
                allows(
                        "every shape",
                        story -> story.lookUp(all, A, A.position(), amountsOf(A))
                                .lookUp(newest, null, A.position(), anAmountOf(A, false))
                                .lookUp(future, null, A.position(), Amounts.NONE)
                                .lookUp(matches, A.position(), amountsOf(A, true), 1)
                                .lookUp(seconds, A.position(), amountsOf(A, false), 1)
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
                catchesLookup("LookupsExact", "rows that do not match", matches, B.position(), both),
                catchesLookup("LookupsExact", "an earlier answer alone", seconds, B.position(), amountsOf(A, false)),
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

    private static List<Long> metersOf(Receipt... receipts) {
        return Stream.of(receipts)
                .map(Receipt::batch)
                .flatMap(batch -> IntStream.range(0, batch.rows()).mapToObj(batch::meterOf))
                .toList();
    }

    private static Amounts amountsOf(Receipt receipt) {
        return amountsOf(receipt, true).plus(amountsOf(receipt, false));
    }

    private static Amounts amountsOf(Receipt receipt, boolean late) {
        return eachAmountOf(receipt, late).reduce(Amounts.NONE, Amounts::plus);
    }

    private static Amounts anAmountOf(Receipt receipt, boolean late) {
        return eachAmountOf(receipt, late).findFirst().orElseThrow();
    }

    private static Stream<Amounts> eachAmountOf(Receipt receipt, boolean late) {
        Batch batch = receipt.batch();
        return IntStream.range(0, batch.rows())
                .filter(line -> (batch.secondOf(line) < 0) == late)
                .mapToObj(line -> Amounts.of(batch.amountOf(line)));
    }

    private static DynamicTest catchesLookup(String rule, String name, Selection selection, long cut, Amounts found) {
        return catches(
                rule,
                name,
                story -> story.acknowledged(REPLICATED, B)
                        .lookUp(selection, null, cut, found)
                        .listed(A, B));
    }

    private static DynamicTest catchesSince(String rule, String name, AckLevel follow, long cut, Digest digest) {
        return catches(
                rule,
                name,
                story -> story.acknowledged(REPLICATED, B)
                        .readSince(follow, A.position(), cut, digest)
                        .listed(A, B));
    }
}
