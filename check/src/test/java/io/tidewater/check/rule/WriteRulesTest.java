package io.tidewater.check.rule;

import static io.tidewater.check.history.AckLevel.ACCEPTED;
import static io.tidewater.check.history.AckLevel.DURABLE;
import static io.tidewater.check.history.AckLevel.REPLICATED;
import static io.tidewater.check.rule.Stories.A;
import static io.tidewater.check.rule.Stories.B;
import static io.tidewater.check.rule.Stories.B_MOVED;
import static io.tidewater.check.rule.Stories.IDS;
import static io.tidewater.check.rule.Stories.LOST;
import static io.tidewater.check.rule.Stories.ONLY_A;
import static io.tidewater.check.rule.Stories.REFUSED;
import static io.tidewater.check.rule.Stories.RIVAL_OF_B;
import static io.tidewater.check.rule.Stories.UNKNOWN;
import static io.tidewater.check.rule.Stories.allows;
import static io.tidewater.check.rule.Stories.catches;
import static io.tidewater.check.rule.Story.at;
import static io.tidewater.check.rule.Story.error;

import io.tidewater.check.history.Batch;
import io.tidewater.check.history.Call.Failure;
import io.tidewater.check.history.Digest;
import io.tidewater.check.history.Event;
import io.tidewater.check.history.Placed;
import io.tidewater.check.history.Receipt;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** The rules for what was acknowledged, where it stands, and what a status or an error says of it. */
class WriteRulesTest {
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
}
