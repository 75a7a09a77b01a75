package io.tidewater.log.sim;

import static io.tidewater.log.sim.World.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.Problem;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.log.sim.Requests.Reply;
import io.tidewater.spi.log.HotRows;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Admission and disk use, in simulated time. */
class BudgetTest {
    @Test
    void aFloodCannotStarveAQuietProducerOnAnotherLeader() {
        Scene scene = new Scene(2);
        scene.lake.maxSealBytes = 200_000;
        List<Reply<WriteAck>> flood = scene.pour(0, 2_000, 10);
        List<Reply<WriteAck>> quiet = scene.pour(1, 100, 200);
        scene.scheduler.runFor(20_000);

        assertThat(flood.stream()
                        .filter(reply -> reply.is(ErrorCode.OVERLOADED))
                        .count())
                .isBetween(flood.size() / 2L, flood.size() - 100L);
        assertThat(quiet).hasSizeGreaterThan(90).allMatch(reply -> reply.problem() == null);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "flood"})
    void aFloodIsNotForgottenWhenItsPartitionChangesLeader(String producer) {
        Scene scene = new Scene(3);
        scene.lake.down = true;
        long[] sequences = new long[3];
        IntPredicate accepts = partition -> {
            long sequence = producer.isEmpty() ? 0 : sequences[partition];
            Reply<WriteAck> reply =
                    scene.write(scene.world.promises.newWrite(partition, producer, sequence, 200), Level.REPLICATED);
            sequences[partition] += reply.problem() == null ? 1 : 0;
            return reply.problem() == null;
        };
        for (int move = 0; move < 6; move++) {
            boolean accepted;
            do {
                accepted = IntStream.range(0, 3).filter(accepts).toArray().length > 0;
            } while (accepted);
            scene.controller.elect(move % 3, "n" + (move + 1 + move / 3) % 3);
            scene.settle();
        }

        assertThat(scene.node(0).log().load().backlogBytes()).isLessThan(Scene.BUDGET_BYTES * 88 / 100);
    }

    @Test
    void aFollowerKeepsDurableRowsThatAViewWantsWithinHalfOfItsBudget() {
        Scene scene = new Scene(1);
        scene.node(1).step(log -> log.keepAfter(TABLE, new long[1]));
        long position = scene.write(0, 1, Level.REPLICATED).value().position();
        Predicate<Integer> hasFirstRow = node -> {
            PositionRanges first = PositionRanges.of(0, position - 1, position);
            try (HotRows rows = scene.node(node).log().reader().pin(TABLE, first, Long.MAX_VALUE)) {
                return rows.covered().equals(first);
            }
        };
        long rowsWritten = 0;
        long rowsKeptAnyway = 0;
        do {
            scene.write(0, 100, Level.REPLICATED);
            scene.scheduler.runFor(500);
            // An unsealed write is kept beside the window, and must not be taken for a part of it.
            scene.until(() -> scene.world.nodes.stream()
                    .allMatch(node -> node.log().load().backlogBytes() == 0));
            rowsWritten += 100;
            rowsKeptAnyway = hasFirstRow.test(2) ? rowsWritten : rowsKeptAnyway;
        } while (hasFirstRow.test(1) && rowsWritten < 100 * rowsKeptAnyway);

        // The log may keep three times the window and a segment, which is within half of the budget.
        assertThat(rowsWritten).isBetween(3 * rowsKeptAnyway, 8 * rowsKeptAnyway);
    }

    @Test
    void headroomForetellsTheFirstRefusalAndHintsGrowWithTheOutage() {
        Scene scene = new Scene(1);
        List<Reply<WriteAck>> replies = scene.pour(0, 100, 20);
        scene.scheduler.runFor(10_000);
        scene.lake.down = true;
        scene.scheduler.runFor(1_000);
        double headroomSeconds = scene.node(0).log().load().headroomSeconds();

        long millis = scene.until(() -> replies.getLast().is(ErrorCode.OVERLOADED));
        assertThat(headroomSeconds).isCloseTo(millis / 1000.0, withinPercentage(10));
        assertThat(replies.getLast().problem().retryAfterMillis()).isGreaterThan(1_000);

        scene.lake.down = false;
        assertThat(scene.until(() -> replies.getLast().problem() == null)).isLessThan(2_000);
    }

    @Test
    void aFullBacklogSurvivesARestartOfAllNodesWithoutTheStore() {
        Scene scene = new Scene(1);
        for (int batch = 0; batch < 50; batch++) {
            scene.write(0, 1_000, Level.REPLICATED);
        }
        scene.until(() -> scene.node(2).log().load().backlogBytes() == 0);
        scene.lake.down = true;
        Reply<WriteAck> reply;
        do {
            reply = scene.write(0, 1_000, Level.REPLICATED);
        } while (reply.problem() == null);
        scene.scheduler.runFor(100);
        long backlogBytes = scene.node(0).log().load().backlogBytes();
        scene.world.nodes.forEach(SimNode::kill);
        scene.world.nodes.forEach(node -> node.disk.losePower());
        scene.world.nodes.forEach(SimNode::start);
        scene.settle();

        assertThat(scene.node(0).log().load().backlogBytes()).isCloseTo(backlogBytes, withinPercentage(0.1));
    }

    @Test
    void aBacklogOfManyRecordsSurvivesARestartAndDrains() {
        Scene scene = new Scene(1);
        scene.lake.down = true;
        long last = 0;
        for (int batch = 0; batch < 3_000; batch++) {
            last = scene.write(0, 1, Level.REPLICATED).value().position();
        }
        scene.world.nodes.forEach(SimNode::kill);
        scene.world.nodes.forEach(SimNode::start);
        scene.settle();
        scene.lake.down = false;

        scene.until(() ->
                scene.world.nodes.stream().allMatch(node -> node.log().load().backlogBytes() == 0));
        assertThat(scene.lake.durable(TABLE).getFirst().to().position()).isGreaterThanOrEqualTo(last);
    }

    @Test
    void aBatchLargerThanTheBudgetLeavesRoomForStatusCalls() {
        Scene scene = new Scene(1);
        scene.lake.down = true;
        int rows = (int) (2 * Scene.BUDGET_BYTES / Long.BYTES);
        assertThat(scene.write(0, rows, Level.REPLICATED).problem()).isNull();
        scene.scheduler.runFor(500);
        Write refused = scene.world.promises.newWrite(0, "p", 0, 1);
        assertThat(scene.write(refused, Level.REPLICATED).is(ErrorCode.OVERLOADED))
                .isTrue();

        Reply<WriteStatus> status =
                scene.ask(listener -> scene.requests.status(scene.world.leader(0), refused, 0, listener));

        assertThat(status.problem()).isNull();
        assertThat(status.value().written()).isFalse();
    }

    @Test
    void aFullDiskGivesRefusalsAndClearsByItself() {
        Scene scene = new Scene(1);
        scene.lake.down = true;
        scene.world.nodes.forEach(node -> node.disk.full = true);
        List<Reply<WriteAck>> replies = scene.pour(0, 100, 10);
        scene.until(() -> !replies.isEmpty() && replies.getLast().is(ErrorCode.OVERLOADED));
        assertThat(replies.getLast().problem().message()).containsAnyOf("disk is full", "have no room");

        scene.controller.elect(0, "n1");
        scene.settle();
        scene.lake.down = false;
        scene.until(() -> replies.getLast().problem() == null);
    }

    @Test
    void aStageThatIsBehindGivesRefusalsUnlessTheStoreIsDown() {
        Scene scene = new Scene(1);
        scene.world.nodes.forEach(node -> node.stageFill = 1.1);
        scene.scheduler.runFor(300);
        Problem refusal = scene.write(0, 1, Level.REPLICATED).problem();
        assertThat(refusal.message()).contains("view or search index");
        assertThat(refusal.retryAfterMillis()).isPositive();

        scene.lake.down = true;
        scene.scheduler.runFor(300);
        assertThat(scene.write(0, 1, Level.REPLICATED).problem()).isNull();
    }

    @Test
    void aStageThatLargeBatchesHavePutFarBehindRefusesNoQuietProducer() {
        Scene scene = new Scene(1);
        assertThat(scene.write(scene.world.promises.newWrite(0, "loader", 0, 5_000), Level.REPLICATED)
                        .problem())
                .isNull();
        scene.world.nodes.forEach(node -> node.stageFill = 3);
        scene.scheduler.runFor(300);

        Problem refusal = scene.write(scene.world.promises.newWrite(0, "loader", 1, 5_000), Level.REPLICATED)
                .problem();

        assertThat(refusal.message()).contains("view or search index");
        assertThat(scene.write(scene.world.promises.newWrite(0, "sensor", 0, 1), Level.REPLICATED)
                        .problem())
                .isNull();
    }

    @Test
    void compactionDebtGivesRefusalsUntilItIsPaid() {
        Scene scene = new Scene(1);
        scene.lake.unmergedFiles = 301;
        scene.scheduler.runFor(300);
        assertThat(scene.write(0, 1, Level.REPLICATED).problem().message()).contains("compaction");

        scene.lake.unmergedFiles = 200;
        scene.scheduler.runFor(300);
        assertThat(scene.write(0, 1, Level.REPLICATED).problem()).isNull();
    }

    @Test
    void aSlowOrFullFollowerDelaysNoAcknowledgment() {
        Scene scene = new Scene(1);
        scene.node(1).disk.maxSyncMillis = 2_000;
        scene.node(1).disk.full = true;
        for (int batch = 0; batch < 2_000; batch++) {
            long start = scene.scheduler.now();
            assertThat(scene.write(0, 100, Level.REPLICATED).problem()).isNull();
            assertThat(scene.scheduler.now() - start).isLessThan(20);
        }

        scene.node(1).disk.maxSyncMillis = 2;
        scene.node(1).disk.full = false;
        scene.scheduler.runFor(3_000);
        scene.node(0).kill();
        scene.until(() -> scene.isServed(0));
    }

    @Test
    void aPartitionThatIsNotSealedDoesNotPinTheLog() {
        Scene scene = new Scene(2);
        scene.lake.seals = partition -> partition == 0;
        long straggling = scene.write(1, 100, Level.REPLICATED).value().position();
        scene.pour(0, 200, 10);
        scene.scheduler.runFor(60_000);

        assertThat(scene.world.nodes).allMatch(node -> node.disk.sizeBytes() < Scene.BUDGET_BYTES);
        scene.world.nodes.forEach(SimNode::kill);
        scene.world.nodes.forEach(SimNode::start);
        scene.lake.seals = _ -> true;
        scene.until(() -> scene.lake.durable(TABLE).get(1).to().position() > straggling);
    }

    @Test
    void aDroppedTableFreesItsBacklog() {
        Scene scene = new Scene(1);
        scene.lake.down = true;
        for (int batch = 0; batch < 80; batch++) {
            scene.write(0, 1_000, Level.REPLICATED);
        }
        scene.controller.dropTable();
        scene.scheduler.runFor(1_000);

        assertThat(scene.world.nodes).allMatch(node -> node.log().load().backlogBytes() == 0);
        assertThat(scene.world.nodes).allMatch(node -> node.log().load().diskBytes() < 128 << 10);
    }
}
