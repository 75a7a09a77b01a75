package io.tidewater.log.sim;

import static io.tidewater.log.sim.World.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Level;
import io.tidewater.core.Position;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.log.protocol.LogLimits;
import io.tidewater.log.sim.Requests.Listener;
import io.tidewater.log.sim.Requests.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A settled simulated cluster, as a rule of three nodes, for tests that script what happens. Node {@code p % 3} leads partition p. */
final class Scene {
    static final long BUDGET_BYTES = 1 << 20;

    final Scheduler scheduler = new Scheduler(1);
    final World world;
    final ModelController controller;
    final ModelLake lake;
    final Requests requests;

    Scene(int partitions) {
        this(partitions, Position.ROLLOVER_INDEX);
    }

    Scene(int partitions, long rolloverIndex) {
        this(partitions, rolloverIndex, 256 << 10);
    }

    Scene(int partitions, long rolloverIndex, int messageBytes) {
        this(3, partitions, rolloverIndex, messageBytes);
    }

    Scene(int nodes, int partitions, long rolloverIndex, int messageBytes) {
        LogLimits limits = new LogLimits(
                BUDGET_BYTES,
                1_000_000,
                10,
                1 << 20,
                1 << 20,
                64 << 10,
                1 << 20,
                32 << 10,
                100,
                messageBytes,
                rolloverIndex);
        world = new World(scheduler, nodes, partitions, limits, ModelController::new, ModelLake::new);
        controller = (ModelController) world.control;
        lake = (ModelLake) world.lake;
        requests = new Requests(world);
        world.nodes.forEach(SimNode::start);
        scheduler.runFor(1_000);
        controller.createTable(1);
        settle();
    }

    SimNode node(int number) {
        return world.nodes.get(number);
    }

    void settle() {
        until(() -> IntStream.range(0, world.partitions).allMatch(this::isServed));
        scheduler.runFor(100);
        until(() -> world.nodes.stream().allMatch(node -> !node.isUp() || node.isCaughtUp()));
    }

    boolean isServed(int partition) {
        SimNode leader = world.leader(partition);
        int epoch = controller.assignment(partition).epoch();
        return leader.isUp()
                && !leader.isPaused()
                && leader.log().prove(TABLE).stream()
                        .anyMatch(led -> led.partition() == partition && led.epoch() == epoch);
    }

    /** Returns the simulated time that it took. */
    long until(BooleanSupplier condition) {
        long start = scheduler.now();
        assertThat(scheduler.runUntil(condition, 60_000)).as("reached in time").isTrue();
        return scheduler.now() - start;
    }

    <T> Reply<T> ask(Consumer<Listener<T>> request) {
        List<Reply<T>> replies = new ArrayList<>();
        request.accept(replies::add);
        until(() -> !replies.isEmpty());
        return replies.getFirst();
    }

    /** Writes without a producer. */
    Reply<WriteAck> write(int partition, int rows, Level level) {
        return write(world.promises.newWrite(partition, "", 0, rows), level);
    }

    Reply<WriteAck> write(Write write, Level level) {
        return ask(listener -> requests.write(world.leader(write.partition), write, 0, level, listener));
    }

    /** Writes at a fixed pace whatever the answers, which gather in the list. */
    List<Reply<WriteAck>> pour(int partition, int rows, int everyMillis) {
        List<Reply<WriteAck>> replies = new ArrayList<>();
        scheduler.every(everyMillis, everyMillis, () -> {
            Write write = world.promises.newWrite(partition, "", 0, rows);
            requests.write(world.leader(partition), write, 0, Level.REPLICATED, replies::add);
        });
        return replies;
    }
}
