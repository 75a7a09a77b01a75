package io.tidewater.log.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Level;
import io.tidewater.core.PartitionId;
import io.tidewater.core.Position;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.log.sim.Requests.Reply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Floods and quiet producers while the store is down. Partition p starts on nodes p, p + 1 and p + 2. */
class FairSharesTest {
    private static final int FLOOD_ROWS = 200;

    private final Map<String, Long> sequences = new HashMap<>();
    private Scene scene;

    @Test
    void floodsOnTwoLeadersStopWhenTheNodeThatTheyShareIsFull() {
        start(5, 5);
        flood("first", 0);
        flood("second", 3);

        assertThat(percentFull(0)).isLessThan(95);
        assertQuietProducersAndStatusCallsPass();
    }

    @Test
    void aNodeThatReturnsToMoreThanItsBudgetServesQuietProducers() {
        start(5, 5);
        scene.node(0).kill();
        scene.scheduler.runFor(3_000);
        flood("first", 0);
        flood("second", 3);
        scene.node(0).start();
        scene.scheduler.runFor(3_000);
        scene.controller.elect(4, "n0");
        scene.until(() -> scene.isServed(4));

        assertThat(percentFull(0)).isGreaterThanOrEqualTo(125);
        assertQuietProducersAndStatusCallsPass();
    }

    @Test
    void nodesThatMovesHaveOverfilledServeQuietProducersWithinABound() {
        overfillByMoves();
        assertThat(write("first", 0, FLOOD_ROWS)).isFalse();
        assertQuietProducersAndStatusCallsPass();

        long before = percentFull(0);
        int names = 0;
        while (write("passing" + names, 0, 20)) {
            names++;
        }
        assertThat(percentFull(0) - before).isBetween(10L, 25L);
    }

    @Test
    void anOverfilledNodeKeepsItsReserveThroughARestart() {
        overfillByMoves();
        assertThat(write("quiet", 0, 1)).isTrue();

        scene.node(0).kill();
        scene.node(0).start();
        scene.settle();
        scene.scheduler.runFor(1_500);

        assertThat(write("quiet", 0, 1)).isTrue();
        long before = percentFull(0);
        flood("first", 0);
        assertThat(percentFull(0) - before).isLessThanOrEqualTo(5);
        assertQuietProducersAndStatusCallsPass();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "flood"})
    void aFloodThatHasGivenUpStaysTheHeaviestThroughARestartOfAll(String flood) {
        start(3, 3);
        flood(flood, 0);
        IntStream.range(0, 12)
                .forEach(quiet ->
                        assertThat(write("quiet" + quiet, quiet % 3, 400)).isTrue());
        scene.world.nodes.forEach(SimNode::kill);
        scene.world.nodes.forEach(SimNode::start);
        scene.settle();
        scene.scheduler.runFor(1_500);

        assertThat(IntStream.range(0, 12)).allMatch(quiet -> write("quiet" + quiet, quiet % 3, 1));
    }

    @Test
    void restartsDoNotOpenTheReserveAgain() {
        start(3, 3);
        flood("flood", 0);
        int names = 0;
        for (int round = 0; round < 3; round++) {
            while (write("passing" + names, names % 3, 20)) {
                names++;
            }
            names++;
            assertThat(percentFull(0)).isLessThanOrEqualTo(101);
            for (SimNode node : scene.world.nodes) {
                node.kill();
                node.start();
                scene.settle();
                scene.scheduler.runFor(1_500);
            }
        }
    }

    @Test
    void aFloodWithoutNamesDoesNotTakeTheReserveThroughOtherLeaders() {
        start(3, 12);
        flood("", 0);
        IntStream.range(0, 12).forEach(partition -> flood("", partition));

        assertThat(percentFull(0)).isLessThanOrEqualTo(90);
        assertQuietProducersAndStatusCallsPass();
    }

    @Test
    void aFloodWithoutNamesIsRecalledBesideNamedProducers() {
        start(3, 1);
        assertThat(write("named", 0, 1)).isTrue();
        flood("", 0);
        scene.controller.elect(0, "n1");
        scene.settle();
        flood("", 0);

        assertThat(percentFull(0)).isLessThanOrEqualTo(81);
    }

    private void start(int nodes, int partitions) {
        scene = new Scene(nodes, partitions, Position.ROLLOVER_INDEX, 8 << 10);
        scene.lake.down = true;
    }

    private void overfillByMoves() {
        start(6, 6);
        flood("first", 0);
        flood("second", 3);
        List<List<String>> steps =
                List.of(List.of("n3", "n4", "n2"), List.of("n3", "n1", "n2"), List.of("n0", "n1", "n2"));
        for (List<String> replicas : steps) {
            scene.controller.reassign(3, replicas.get(0), replicas);
            scene.scheduler.runFor(3_000);
        }
        assertThat(percentFull(0)).isGreaterThan(125);
    }

    private void flood(String producer, int partition) {
        while (write(producer, partition, FLOOD_ROWS)) {
            scene.scheduler.runFor(5);
        }
        scene.scheduler.runFor(1_500);
    }

    private boolean write(String producer, int partition, int rows) {
        long sequence = producer.isEmpty() ? 0 : sequences.getOrDefault(producer, 0L);
        Write write = scene.world.promises.newWrite(partition, producer, sequence, rows);
        boolean written = scene.write(write, Level.REPLICATED).problem() == null;
        sequences.put(producer, written ? sequence + 1 : sequence);
        return written;
    }

    private void assertQuietProducersAndStatusCallsPass() {
        for (int partition = 0; partition < scene.world.partitions; partition++) {
            assertThat(write("quiet" + partition, partition, 1))
                    .as("a row for partition %d", partition)
                    .isTrue();
            Write unsent = scene.world.promises.newWrite(partition, producerOf(partition), 0, 1);
            Reply<WriteStatus> status = scene.ask(
                    listener -> scene.requests.status(scene.world.leader(unsent.partition), unsent, 0, listener));
            assertThat(status.problem()).isNull();
        }
    }

    private String producerOf(int partition) {
        return IntStream.range(0, 1_000)
                .mapToObj(number -> "unsure" + number)
                .filter(name -> PartitionId.ofProducer(name, scene.world.partitions) == partition)
                .findFirst()
                .orElseThrow();
    }

    private long percentFull(int node) {
        return 100 * scene.node(node).log().load().backlogBytes() / Scene.BUDGET_BYTES;
    }
}
