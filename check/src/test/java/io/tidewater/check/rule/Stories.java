package io.tidewater.check.rule;

import static io.tidewater.check.history.AckLevel.REPLICATED;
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
import io.tidewater.check.history.Receipt;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.DynamicTest;

/** The cast of the rules' tests, and their two checks: one rule alone catches a planted violation, and what is allowed passes. */
final class Stories {
    /** Of batches with both marked and unmarked rows. */
    static final long[] IDS = LongStream.range(0, 100)
            .filter(id -> {
                Batch batch = new Batch(id, 0, 0);
                long marked = batch.digest(1, Long.MAX_VALUE, true).rows();
                return marked > 0 && marked < batch.rows();
            })
            .toArray();

    static final Receipt A = at(new Batch(IDS[0], 0, 0), position(1, 1));
    static final Receipt B = at(new Batch(IDS[1], 0, 1), A.position() + 1);
    static final Receipt B_MOVED = at(B.batch(), position(2, 1));
    static final Receipt RIVAL_OF_B = at(new Batch(IDS[2], 0, 1), B.first());
    static final Failure LOST = error(410, Call.POSITION_LOST, "");
    static final Failure UNKNOWN = error(504, "TIMEOUT", "unknown");
    static final Failure REFUSED = error(429, "OVERLOADED", "not_written");
    static final Digest ONLY_A = digestOf(false, A);
    static final Digest BOTH = digestOf(false, A, B);

    private Stories() {}

    static DynamicTest catches(String rule, String name, UnaryOperator<Story> steps) {
        return dynamicTest(name, () -> assertThat(brokenBy(steps)).as(name).containsExactly(rule));
    }

    static DynamicTest allows(String name, UnaryOperator<Story> steps) {
        return dynamicTest(name, () -> assertThat(brokenBy(steps)).as(name).isEmpty());
    }

    /** Every story opens with a replicated batch. */
    private static Set<String> brokenBy(UnaryOperator<Story> steps) {
        return steps.apply(new Story().acknowledged(REPLICATED, A)).broken();
    }
}
