package io.tidewater.log.sim;

import static io.tidewater.log.sim.World.TABLE;

import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.log.sim.Promises.Invariant;
import io.tidewater.spi.log.HotRows;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Asks leaders and followers for positions. An answer must reach all that any node had shown as replicated when the
 * question was put, and its rows join the history, which must keep them for good.
 */
final class SimReader {
    private final World world;
    private boolean stopped;

    SimReader(World world) {
        this.world = world;
    }

    /** Asks any node about any other, since a caller's idea of who leads may be old. */
    void keepAsking(int maxGapMillis) {
        Scheduler scheduler = world.scheduler;
        scheduler.every(1, maxGapMillis, () -> {
            if (stopped) {
                return;
            }
            SimNode leader = scheduler.chance(0.7)
                    ? world.leader(scheduler.between(0, world.partitions - 1))
                    : scheduler.oneOf(world.nodes);
            askFollower(scheduler.oneOf(world.nodes), leader, _ -> {});
            askLeader(leader, _ -> {});
        });
    }

    void stop() {
        stopped = true;
    }

    void askFollower(SimNode node, SimNode leader, Consumer<long[]> listener) {
        node.step(log -> log.proveFor(TABLE, leader.id(), checking(node, listener)));
    }

    void askLeader(SimNode node, Consumer<long[]> listener) {
        node.step(log -> {
            log.provePositions(TABLE, checking(node, listener));
            Consumer<long[]> check = checking(node, _ -> {});
            log.prove(TABLE, led -> {
                long[] positions = new long[world.partitions];
                Arrays.fill(positions, -1);
                led.forEach(one -> positions[one.partition()] = one.replicated());
                check.accept(positions);
            });
        });
    }

    private Consumer<long[]> checking(SimNode node, Consumer<long[]> listener) {
        long[] floors = IntStream.range(0, world.partitions)
                .mapToLong(world.promises::replicated)
                .toArray();
        return positions -> {
            for (int partition = 0; partition < positions.length; partition++) {
                if (positions[partition] >= 0) {
                    check(node, partition, positions[partition], floors[partition]);
                }
            }
            listener.accept(positions);
        };
    }

    private void check(SimNode node, int partition, long position, long floor) {
        Invariant.WATERMARKS_NEVER_GO_BACK.require(
                position >= floor,
                () -> "%s gives %s of partition %d after %s was shown"
                        .formatted(node.id(), Position.describe(position), partition, Position.describe(floor)));
        long shown = world.promises.replicated(partition);
        if (position > shown) {
            PositionRanges rest = PositionRanges.of(partition, shown, position);
            try (HotRows rows = node.log().reader().pin(TABLE, rest, Long.MAX_VALUE)) {
                Invariant.TOKENS_NAME_THEIR_ROWS.require(
                        rows.covered().equals(rest),
                        () -> "%s holds %s of %s".formatted(node.id(), rows.covered(), rest));
                world.promises.checkRows(rows);
            }
        }
    }
}
