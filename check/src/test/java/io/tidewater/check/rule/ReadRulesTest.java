package io.tidewater.check.rule;

import static io.tidewater.check.history.AckLevel.ACCEPTED;
import static io.tidewater.check.history.AckLevel.REPLICATED;
import static io.tidewater.check.rule.Stories.A;
import static io.tidewater.check.rule.Stories.B;
import static io.tidewater.check.rule.Stories.BOTH;
import static io.tidewater.check.rule.Stories.LOST;
import static io.tidewater.check.rule.Stories.ONLY_A;
import static io.tidewater.check.rule.Stories.allows;
import static io.tidewater.check.rule.Stories.catches;
import static io.tidewater.check.rule.Story.at;
import static io.tidewater.check.rule.Story.digestOf;
import static io.tidewater.check.rule.Story.position;

import io.tidewater.check.history.Digest;
import io.tidewater.check.history.Event.Source;
import io.tidewater.check.history.Receipt;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** The rules for reads of whole tables, by tokens, at watermarks and from outside. */
class ReadRulesTest {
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
                        "POSITION_LOST for a cut whose rows have outlived a restore",
                        story -> story.listed(A).restore().lostAt(A.position()).listed(A)),
                allows(
                        "the same for one that ends at the start of an epoch",
                        story ->
                                story.listed(A).restore().lostAt(position(2, 0)).listed(A)),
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

    private static DynamicTest catchesRead(
            String rule, String name, Source source, Receipt after, Long at, Digest digest) {
        return catches(
                rule,
                name,
                story -> story.acknowledged(REPLICATED, B)
                        .read(source, after, at, digest)
                        .listed(A, B));
    }
}
