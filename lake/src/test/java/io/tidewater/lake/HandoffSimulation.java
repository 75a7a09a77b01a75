package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.lake.commit.Change;
import io.tidewater.lake.commit.CommitPlan;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.Keys;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.format.SideFile;
import io.tidewater.lake.format.StateCodec;
import io.tidewater.lake.seal.SealQueue;
import io.tidewater.lake.testing.FakeFiles;
import io.tidewater.lake.testing.FakeLeader;
import io.tidewater.lake.testing.FakeLog;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.Row;
import io.tidewater.lake.testing.Tables;
import io.tidewater.lake.upkeep.Garbage;
import io.tidewater.lake.upkeep.MergePolicy;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.log.Unsealed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The lake's deciding classes on one thread, in an order drawn from a seed. Every upload, message and conditional PUT is
 * an event that may wait any time or be lost. Two committers compete throughout, and deposed leaders go on sealing.
 */
final class HandoffSimulation {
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

    /** A mistake in the driver, which the invariants must catch. */
    enum Bug {
        NONE,
        UNCONDITIONAL_PUT,
        CLEAN_UP_AFTER_UNKNOWN_OUTCOME,
        DELETE_WITHOUT_CONDEMNING,
        IGNORE_PINS,
        DURABLE_ON_UPLOAD
    }

    private final class Node {
        final FakeLeader leader = new FakeLeader(log);
        final SealQueue queue = new SealQueue(SETTINGS, 0);
        final List<Root> pins = new ArrayList<>();
        Root known = head;
    }

    private final class Office {
        final Map<Change, LongConsumer> waiting = new LinkedHashMap<>();
        final Garbage garbage = new Garbage(SETTINGS.graceMillis());
        final MergePolicy policy = new MergePolicy(SETTINGS);
        Root base = head;

        /** Every call ends in an answer or a timeout, so a repeated change must not push out its twin's reply. */
        void enqueue(Change change, LongConsumer reply) {
            waiting.merge(change, reply, LongConsumer::andThen);
        }
    }

    private final SplittableRandom random;
    private final Bug bug;
    private final FakeLog log = new FakeLog(PARTITIONS);
    private final Map<String, byte[]> store = new TreeMap<>();
    private final Map<String, List<FileEntry>> manifests = new HashMap<>();
    private final Map<Long, Root> history = new HashMap<>();
    private final List<Runnable> events = new ArrayList<>();
    private final List<Node> nodes;
    private final Office[] offices;
    private Root head = Root.beforeFirst(Tables.readings(PARTITIONS));
    private long nowMillis;
    private long horizon;
    private int checkedSize;
    private boolean faulty = true;

    HandoffSimulation(long seed, Bug bug) {
        this.random = new SplittableRandom(seed);
        this.bug = bug;
        CommitPlan.Prepared first = new CommitPlan(head, _ -> List.of(), SETTINGS).prepare(0, 0, key -> key);
        store.putAll(first.objects());
        publish(first.root());
        nodes = List.of(new Node(), new Node());
        offices = new Office[] {new Office(), new Office()};
        IntStream.range(0, PARTITIONS)
                .forEach(partition -> nodes.get(partition % 2).leader.led.add(partition));
    }

    /** Returns the names in the store at the end, which sum up the run. */
    List<String> run(int steps) {
        for (int step = 0; step < steps; step++) {
            nowMillis += random.nextInt(20);
            step();
            checkNeededObjectsExist();
            checkDurableIsInTheCatalog();
        }
        checkProgressOnceFaultsStop();
        return List.copyOf(store.keySet());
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
            commit(offices[which]);
        } else if (roll < 85) {
            node.known = history.get(random.nextLong(node.known.version(), head.version() + 1));
            // A node takes up no version whose objects the collector has been allowed to delete.
            node.known = node.known.version() < horizon ? head : node.known;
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
            case 2 -> node.queue.hurry();
            case 3 -> node.pins.add(node.known);
            case 4 -> node.pins.removeIf(_ -> random.nextBoolean());
            case 5 -> {
                offices[which] = new Office();
                nodes.forEach(any -> any.queue.sendAgain());
            }
            case 6 -> checkpoint(offices[which]);
            case 7, 8 -> compact(offices[which]);
            case 9 -> sweep(offices[which]);
            default -> collect(offices[which]);
        }
    }

    private boolean fails() {
        return faulty && random.nextInt(10) == 0;
    }

    private void tick(Node node) {
        node.queue.settle(node.known);
        node.leader.markDurable(Tables.ID, node.known.ends());
        for (SealQueue.Attempt attempt : node.queue.toSend(nowMillis)) {
            Office office = offices[fails() ? 1 : 0];
            LongConsumer reply = version -> events.add(() -> {
                if (version < 0 || fails()) {
                    node.queue.unanswered(attempt, nowMillis);
                } else {
                    node.queue.answered(attempt, version);
                }
            });
            events.add(fails() ? () -> reply.accept(-1) : () -> office.enqueue(attempt.append(), reply));
        }
        long backlogBytes = node.leader.backlogBytes(Tables.ID);
        if (node.queue.shouldTake(new SealQueue.Load(backlogBytes, backlogBytes, 0), nowMillis)) {
            seal(
                    node,
                    node.leader
                            .unsealed(Tables.ID, node.queue.marks(), SETTINGS.sealMaxBytes())
                            .join());
        }
    }

    private void seal(Node node, Unsealed taken) {
        long bytes = taken.rows().batches().stream()
                .mapToLong(batch -> batch.batch().sizeBytes())
                .sum();
        long sealId = node.queue.taken(Change.Span.of(taken.deltas()), bytes, nowMillis);
        if (taken.deltas().isEmpty()) {
            return;
        }
        List<Row> rows = FakeFiles.rowsOf(taken.rows());
        DataFile file = rows.isEmpty() ? null : upload(node.known, 0, rows);
        events.add(() -> {
            if (fails()) {
                node.queue.failed(sealId, nowMillis);
                return;
            }
            node.queue.uploaded(sealId, Tables.append(taken.deltas(), file));
            if (bug == Bug.DURABLE_ON_UPLOAD) {
                node.leader.markDurable(Tables.ID, log.ends());
            }
        });
    }

    private DataFile upload(Root basis, int level, List<Row> rows) {
        String key = Keys.dataFile(Tables.ID, basis.version(), random.nextLong(), level, "n");
        store.put(key, Row.toBytes(rows));
        return Keys.describe(key, store.get(key).length, rows.size(), FakeFiles.boundsOf(rows));
    }

    private void commit(Office office) {
        office.base = fails() ? office.base : head;
        Root base = office.base;
        Map<Change, LongConsumer> batch = new LinkedHashMap<>(office.waiting);
        office.waiting.clear();
        CommitPlan plan = new CommitPlan(base, ref -> manifests.get(ref.key()), SETTINGS);
        batch.keySet().forEach(plan::offer);
        if (!plan.hasChanges()) {
            batch.values().forEach(reply -> reply.accept(base.version() == head.version() ? base.version() : -1));
            return;
        }
        CommitPlan.Prepared next = plan.prepare(random.nextLong(), nowMillis, key -> key);
        store.putAll(next.objects());
        manifests.putAll(next.manifests());
        boolean givenUp = fails();
        if (givenUp) {
            batch.values().forEach(reply -> reply.accept(-1));
            if (bug == Bug.CLEAN_UP_AFTER_UNKNOWN_OUTCOME) {
                store.keySet().removeAll(next.objects().keySet());
            }
        }
        events.add(() -> {
            boolean applied = (base.version() == head.version() || bug == Bug.UNCONDITIONAL_PUT) && !fails();
            if (applied) {
                publish(next.root());
            }
            if (applied && !givenUp) {
                office.base = next.root();
                office.garbage.add(next.retired(), next.root().version());
                batch.values().forEach(reply -> reply.accept(next.root().version()));
            } else if (!givenUp) {
                batch.forEach(office::enqueue);
            }
        });
    }

    private void compact(Office office) {
        Root root = office.base;
        List<FileEntry> free = entries(root)
                .filter(entry -> !entry.isSettled(root.table(), SETTINGS.settledBytes()))
                .toList();
        for (MergePolicy.Job job : office.policy.plan(root, free, 0, nowMillis)) {
            if (job.inputs().stream().allMatch(input -> store.containsKey(input.key()))) {
                List<FileEntry> outputs = rows(job.inputs().stream()).stream()
                        .collect(Collectors.groupingBy(
                                row -> job.splitByDay() ? (int) (row.timeMicros() / Tables.DAY) : job.day()))
                        .entrySet()
                        .stream()
                        .map(day -> new FileEntry(upload(root, 1, day.getValue()), day.getKey(), 0, 0))
                        .toList();
                submit(office, new Change.Replace(job.inputs(), outputs));
            }
        }
    }

    private void checkpoint(Office office) {
        Root root = head;
        String key = Keys.checkpoint(Tables.ID, root.version(), random.nextLong());
        store.put(key, SideFile.STATE.wrap(List.of(StateCodec.encode(state(root)))));
        submit(office, new Change.Fold(root.stateFiles(), new Root.StateFile(key, 1)));
    }

    private void submit(Office office, Change change) {
        events.add(() -> office.enqueue(change, _ -> {}));
    }

    private void sweep(Office office) {
        Set<String> named = names(office.base);
        for (String key : store.keySet()) {
            if (named.contains(key)) {
                continue;
            }
            if (Garbage.isCondemned(key, office.base) || bug == Bug.DELETE_WITHOUT_CONDEMNING) {
                office.garbage.addFound(key, office.base);
            } else if (random.nextInt(8) == 0) {
                submit(office, new Change.Condemn(Keys.version(key) + 1));
            }
        }
    }

    private void collect(Office office) {
        Garbage.Horizon at = office.garbage.observe(office.base, nowMillis);
        horizon = Math.max(horizon, at.version());
        List<Garbage.Versions> inUse =
                inUse().map(root -> Garbage.Versions.of(root.version())).toList();
        List<String> keys = office.garbage.deletable(at, bug == Bug.IGNORE_PINS ? List.of() : inUse);
        office.garbage.deleted(keys);
        events.add(() -> keys.forEach(store::remove));
    }

    private void publish(Root root) {
        assertThat(root.version()).as("versions form one history").isEqualTo(head.version() + 1);
        head = root;
        history.put(root.version(), root);
        checkNeededObjectsExist(root);
        LakeCluster.assertSameRows(rows(entries(root)), log.rowsWithin(root.boundary()));
        assertThat(StateCodec.encode(state(root)))
                .as("the side files hold the state at the boundary")
                .isEqualTo(StateCodec.encode(IntStream.range(0, PARTITIONS)
                        .mapToObj(partition -> log.stateAt(partition, root.recordNumbers()[partition]))
                        .toList()));
        entries(root)
                .forEach(entry -> assertThat(rows(Stream.of(entry)))
                        .as("a file holds nothing beyond its source version")
                        .allMatch(row -> row.position()
                                <= history.get(entry.sourceVersion()).boundary()[row.partition()]));
    }

    private void checkNeededObjectsExist() {
        if (store.size() != checkedSize) {
            checkedSize = store.size();
            Stream.concat(inUse(), head.kept().stream().map(snapshot -> history.get(snapshot.version())))
                    .forEach(this::checkNeededObjectsExist);
            checkNeededObjectsExist(head);
        }
    }

    private void checkNeededObjectsExist(Root root) {
        for (String key : names(root)) {
            if (!store.containsKey(key)) {
                throw new AssertionError("Version %d is in use, but %s is gone".formatted(root.version(), key));
            }
        }
    }

    private void checkDurableIsInTheCatalog() {
        for (Node node : nodes) {
            for (int partition = 0; partition < PARTITIONS; partition++) {
                if (node.leader.durableEnd(partition).recordNumber() > head.recordNumbers()[partition]) {
                    throw new AssertionError("A log was told that more is durable than the catalog holds");
                }
            }
        }
    }

    private void checkProgressOnceFaultsStop() {
        faulty = false;
        for (int round = 0; round < 200 && !head.ends().equals(log.ends()); round++) {
            nowMillis += 100;
            for (Node node : nodes) {
                node.known = head;
                tick(node);
            }
            for (Office office : offices) {
                commit(office);
                while (!events.isEmpty()) {
                    events.removeFirst().run();
                }
            }
        }
        assertThat(head.ends()).as("every record becomes durable").isEqualTo(log.ends());
    }

    private Stream<Root> inUse() {
        return nodes.stream().flatMap(node -> Stream.concat(node.pins.stream(), Stream.of(node.known)));
    }

    private Set<String> names(Root root) {
        Set<String> names = root.metadataKeys();
        entries(root).forEach(entry -> names.add(entry.key()));
        return names;
    }

    private Stream<FileEntry> entries(Root root) {
        return root.manifests().stream().flatMap(ref -> manifests.get(ref.key()).stream());
    }

    private List<Row> rows(Stream<FileEntry> entries) {
        return entries.flatMap(entry -> Row.fromBytes(store.get(entry.key())).stream())
                .toList();
    }

    private List<PartitionState> state(Root root) {
        return StateCodec.fold(
                PARTITIONS,
                root.stateFiles().stream()
                        .map(file -> SideFile.STATE.unwrap(file.key(), store.get(file.key())))
                        .toList());
    }
}
