package io.tidewater.lake;

import static io.tidewater.lake.testing.LakeCluster.deadline;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Cut;
import io.tidewater.core.Floors;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.testing.FaultyStore;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.task.Threads;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The real drivers under random faults, with compaction and collection running hard. The seed picks the faults, while
 * threads pick the order. {@code -Dlake.fault_runs=N} makes more runs.
 */
class RandomFaultsTest {
    private static final int STEPS = 700;
    private static final int PARTITIONS = 6;

    @TempDir
    Path directory;

    private LakeCluster cluster;
    private Random random;
    private final Map<Integer, List<TableVersion>> pins = new HashMap<>();
    private final Map<LakeCluster.Node, long[]> lastBoundaries = new HashMap<>();

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("lake.fault_runs", 2));
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyVersionThatANodeCanPinIsExact(long seed) {
        random = new Random(seed);
        cluster = new LakeCluster(
                directory,
                3,
                Tables.readings(PARTITIONS),
                "seal.max_bytes",
                "1KiB",
                "seal.interval",
                "30ms",
                "seal.min_gap",
                "0ms",
                "compaction.fan_in",
                "3",
                "compaction.target_bytes",
                "32KiB",
                "gc.grace",
                "0ms",
                "gc.sweep_interval",
                "100ms",
                "catalog.snapshot_retention",
                "0ms");
        cluster.awaitDurable();
        breakStore();
        for (int step = 0; step < STEPS; step++) {
            cluster.write(
                    random.nextInt(PARTITIONS),
                    random.longs(5, 0, 3 * Tables.DAY).toArray());
            int node = random.nextInt(3);
            disturb(node);
            read(node);
            Threads.backOff(6);
        }
        pins.values().forEach(held -> held.forEach(this::release));
        cluster.store.pointerFault = () -> FaultyStore.Fault.NONE;
        cluster.store.afterPut = _ -> {};
        cluster.store.beforeGet = _ -> {};
        cluster.store.beforeLook = _ -> {};
        cluster.store.landLatePuts();
        cluster.publish();
        cluster.awaitDurable();
        cluster.assertAllDurable();
        cluster.awaitNoGarbage();
    }

    private void breakStore() {
        Random faults = new Random(random.nextLong());
        FaultyStore.Fault[] kinds = FaultyStore.Fault.values();
        cluster.store.pointerFault =
                () -> faults.nextInt(4) == 0 ? kinds[faults.nextInt(kinds.length)] : FaultyStore.Fault.NONE;
        Consumer<String> flaky = _ -> {
            int roll = faults.nextInt(100);
            if (roll == 0) {
                throw FaultyStore.unavailable();
            }
            Threads.backOff(roll == 1 ? 200 : 1);
        };
        cluster.store.afterPut = flaky;
        cluster.store.beforeGet = flaky;
        cluster.store.beforeLook = flaky;
    }

    private void disturb(int index) {
        int partition = random.nextInt(PARTITIONS);
        switch (random.nextInt(120)) {
            case 0, 1 -> {
                // The others hear later, so the old committer goes on for a while.
                cluster.setCommitter(index);
                cluster.node(index).cluster().publish(cluster.state());
            }
            case 2 -> restart(index);
            case 3, 4 -> {
                cluster.node(index).leader().led.add(partition);
                cluster.log.startEpoch(partition);
            }
            case 5, 6, 7, 8 -> {
                cluster.node(partition % 3).leader().led.add(partition);
                cluster.node((partition + 1) % 3).leader().led.remove(partition);
                cluster.node((partition + 2) % 3).leader().led.remove(partition);
            }
            case 9, 10 -> cluster.log.fence(partition);
            case 11, 12, 13, 14, 15 -> cluster.publish();
            case 16, 17, 18, 19, 20, 21 -> cluster.store.landLatePuts();
            case 22, 23, 24, 25 -> cluster.sealNow();
            default -> {}
        }
    }

    private void restart(int index) {
        pins.getOrDefault(index, List.of()).forEach(this::release);
        pins.remove(index);
        Set<Integer> led = cluster.node(index).leader().led;
        cluster.kill(index);
        cluster.launch(index);
        cluster.node(index).leader().led.addAll(led);
        cluster.setCommitter(random.nextInt(3));
        cluster.publish();
    }

    private void read(int index) {
        LakeCluster.Node node = cluster.node(index);
        long[] boundary = node.lake().catalog().knownBoundary(Tables.ID);
        if (boundary == null) {
            return;
        }
        long[] last = lastBoundaries.put(node, boundary);
        assertThat(last == null || new Cut(Tables.ID, boundary, 1, Floors.NONE).covers(last))
                .as("the boundary never falls")
                .isTrue();
        List<TableVersion> held = pins.computeIfAbsent(index, _ -> new ArrayList<>());
        held.add(node.lake().catalog().pin(Tables.ID, deadline()).join());
        if (held.size() > 5) {
            release(held.remove(random.nextInt(held.size())));
        }
    }

    private void release(TableVersion version) {
        while (true) {
            try {
                cluster.assertExact(version);
                version.close();
                return;
            } catch (TidewaterException e) {
                assertThat(e).hasMessage(FaultyStore.unavailable().getMessage());
            }
        }
    }
}
