package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.lake.format.Root;
import io.tidewater.lake.format.StateCodec;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.lake.sim.Bug;
import io.tidewater.lake.sim.SimulatedCommitter;
import io.tidewater.lake.sim.SimulatedSealer;
import io.tidewater.lake.sim.SimulatedTable;
import io.tidewater.lake.testing.FakeFiles;
import io.tidewater.lake.testing.FakeLeader;
import io.tidewater.lake.testing.FakeLog;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.Row;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.PartitionState;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The lake's deciding classes on one thread, in an order drawn from a seed. Every upload, message and conditional PUT
 * is an event that may wait any time or be lost. Two committers compete throughout, and deposed leaders go on sealing.
 */
final class HandoffSimulation implements SimulatedTable.Dependencies {
    private static final int PARTITIONS = 3;
    private static final LakeSettings SETTINGS = Tables.settings(
            "seal.max_bytes",
            "1KiB",
            "seal.interval",
            "500ms",
            "compaction.fan_in",
            "3",
            "compaction.target_bytes",
            "2KiB",
            "gc.grace",
            "0ms",
            "catalog.snapshot_retention",
            "4s");

    private final class Node {
        final FakeLeader leader = new FakeLeader(log);
        final SimulatedSealer sealer = new SimulatedSealer(table, leader, "n");
        final List<Root> pins = new ArrayList<>();
        Root known = table.head();
    }

    private final SplittableRandom random;

    private final FakeLog log = new FakeLog(PARTITIONS);
    private final SimulatedTable table;
    private final List<Runnable> events = new ArrayList<>();
    private final List<Node> nodes;
    private final SimulatedCommitter[] committerRoles;

    private long nowMillis;

    private boolean faulty = true;

    HandoffSimulation(long seed, Bug bug) {
        this.random = new SplittableRandom(seed);

        table = new SimulatedTable(PARTITIONS, SETTINGS, bug, random, this);
        nodes = List.of(new Node(), new Node());
        committerRoles = new SimulatedCommitter[] {new SimulatedCommitter(table), new SimulatedCommitter(table)};
        IntStream.range(0, PARTITIONS)
                .forEach(partition -> nodes.get(partition % 2).leader.led.add(partition));
    }

    /** Returns the names in the store at the end, which sum up the run. */
    List<String> run(int steps) {
        for (int step = 0; step < steps; step++) {
            nowMillis += random.nextInt(20);
            step();
            table.checkNeededObjectsExist();
            checkDurableIsInTheCatalog();
        }
        checkProgressOnceFaultsStop();
        return table.keys();
    }

    private void step() {
        Node node = nodes.get(random.nextInt(2));
        int which = random.nextInt(5) == 0 ? 1 : 0;
        int partition = random.nextInt(PARTITIONS);
        int roll = random.nextInt(100);
        if (roll < 45) {
            if (!events.isEmpty()) {
                // Mostly in order, or nothing would get through.
                events.remove(random.nextInt(4) == 0 ? random.nextInt(events.size()) : 0)
                        .run();
            }
        } else if (roll < 55) {
            log.write(
                    partition,
                    random.longs(1 + random.nextInt(4), 0, 2 * Tables.DAY).toArray());
        } else if (roll < 70) {
            tick(node);
        } else if (roll < 78) {
            committerRoles[which].commit();
        } else if (roll < 85) {
            node.known = table.laterVersion(node.known);
        } else {
            disturb(node, which, partition);
        }
    }

    private void disturb(Node node, int which, int partition) {
        switch (random.nextInt(12)) {
            case 0 -> log.fence(partition);
            case 1 -> {
                node.leader.led.add(partition);
                log.startEpoch(partition);
                nodes.forEach(other -> events.add(() -> {
                    if (other != node && node.leader.led.contains(partition)) {
                        other.leader.led.remove(partition);
                    }
                }));
            }
            case 2 -> {
                if (which == 0) {
                    node.sealer.hurry();
                } else {
                    node.sealer.hurry(partition);
                }
            }
            case 3 -> node.pins.add(node.known);
            case 4 -> node.pins.removeIf(_ -> random.nextBoolean());
            case 5 -> {
                committerRoles[which] = new SimulatedCommitter(table);
                nodes.forEach(any -> any.sealer.onPlacement(true));
            }
            case 6 -> committerRoles[which].checkpoint();
            case 7, 8 -> committerRoles[which].compact();
            case 9 -> committerRoles[which].sweep();
            default -> committerRoles[which].collect();
        }
    }

    @Override
    public boolean fails() {
        return faulty && random.nextInt(10) == 0;
    }

    private void tick(Node node) {
        node.sealer.tick(node.known, () -> committerRoles[fails() ? 1 : 0]);
    }

    @Override
    public long nowMillis() {
        return nowMillis;
    }

    @Override
    public void later(Runnable event) {
        events.add(event);
    }

    @Override
    public List<Row> rowsOf(HotRows rows) {
        return FakeFiles.rowsOf(rows);
    }

    @Override
    public void checkContent(Root root, List<Row> rows, List<PartitionState> state) {
        LakeCluster.assertSameRows(rows, log.rowsWithin(root.boundary()));
        assertThat(StateCodec.encode(state))
                .as("the side files hold the state at the boundary")
                .isEqualTo(StateCodec.encode(IntStream.range(0, PARTITIONS)
                        .mapToObj(partition -> log.stateAt(partition, root.recordNumbers()[partition]))
                        .toList()));
    }

    private void checkDurableIsInTheCatalog() {
        for (Node node : nodes) {
            for (int partition = 0; partition < PARTITIONS; partition++) {
                if (node.leader.durableEnd(partition).recordNumber()
                        > table.head().recordNumbers()[partition]) {
                    throw new AssertionError("A log was told that more is durable than the catalog holds");
                }
            }
        }
    }

    private void checkProgressOnceFaultsStop() {
        faulty = false;
        for (int round = 0; round < 200 && !table.head().ends().equals(log.ends()); round++) {
            nowMillis += 100;
            for (Node node : nodes) {
                node.known = table.head();
                tick(node);
            }
            for (SimulatedCommitter committerRole : committerRoles) {
                committerRole.commit();
                while (!events.isEmpty()) {
                    events.removeFirst().run();
                }
            }
        }
        assertThat(table.head().ends()).as("every record becomes durable").isEqualTo(log.ends());
    }

    @Override
    public Stream<Root> inUse() {
        return nodes.stream().flatMap(node -> Stream.concat(node.pins.stream(), Stream.of(node.known)));
    }
}
