package io.tidewater.check.rule;

import static io.tidewater.check.history.AckLevel.ACCEPTED;
import static io.tidewater.check.history.AckLevel.DURABLE;
import static io.tidewater.check.history.AckLevel.REPLICATED;
import static io.tidewater.check.rule.Stories.A;
import static io.tidewater.check.rule.Stories.B;
import static io.tidewater.check.rule.Stories.BOTH;
import static io.tidewater.check.rule.Stories.B_MOVED;
import static io.tidewater.check.rule.Stories.LOST;
import static io.tidewater.check.rule.Stories.ONLY_A;
import static io.tidewater.check.rule.Stories.allows;
import static io.tidewater.check.rule.Story.digestOf;

import io.tidewater.check.history.Call;
import io.tidewater.check.history.Event;
import io.tidewater.check.history.Event.Source;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Odd histories that break no rule. */
class AllowedStoriesTest {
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
}
