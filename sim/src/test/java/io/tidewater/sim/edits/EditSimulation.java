package io.tidewater.sim.edits;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** One seed's run: producers, readers and faults for 20 simulated seconds, and then time to settle. */
final class EditSimulation {
    private static final int PRODUCERS = 4;
    private static final int FAULT_MILLIS = 20_000;
    private static final int SETTLE_MILLIS = 30_000;

    private final Network network;
    private final Random random;
    private final Bug bug;
    private final TableKind kind;
    private final Promises promises = new Promises();
    /** Each producer's request that has no final answer yet. */
    private final List<Request> open = new ArrayList<>();

    private Cluster cluster;
    private Version backup;
    private int requests;

    EditSimulation(long seed, Bug bug) {
        this.bug = bug;
        network = new Network(seed);
        random = network.random;
        kind = TableKind.values()[random.nextInt(TableKind.values().length)];
        backup = Version.first(kind == TableKind.ORDERED ? 1 : 2 + random.nextInt(2));
        List<Log> logs = backup.logs().stream()
                .map(log -> new Log(log.partition, List.of()))
                .toList();
        cluster = new Cluster(network, new Store(network, backup), kind, logs, bug);
    }

    /** @return how many edits the table has in the end */
    int run() {
        for (int producer = 0; producer < PRODUCERS; producer++) {
            begin(producer, 0, 0);
        }
        duringFaults(60, this::read);
        duringFaults(2_000, this::fault);
        network.every(200, () -> promises.checkWrites(cluster));
        network.runUntil(FAULT_MILLIS);
        network.isFaulty = false;
        network.runUntil(FAULT_MILLIS + SETTLE_MILLIS);

        Version last = cluster.store.pointer;
        assertThat(open).as("EVERY_REQUEST_SETTLES").isEmpty();
        assertThat(last.outcomes()).as("NOTHING_IS_LEFT").isEmpty();
        last.logs()
                .forEach(log ->
                        assertThat(log.reservations).as("NOTHING_IS_LEFT").isEmpty());
        assertThat(cluster.store.files).as("NOTHING_IS_LEFT").hasSameSizeAs(last.edits());
        // An edit that nobody asks about again must show too.
        cluster.read((cut, version) -> promises.read(cluster.table(version), cut, last.editEnd()));
        network.runUntil(FAULT_MILLIS + SETTLE_MILLIS + 100);
        return last.edits().size();
    }

    private void duringFaults(int meanGapMillis, Runnable action) {
        network.every(meanGapMillis, () -> {
            if (network.isFaulty) {
                action.run();
            }
        });
    }

    private void begin(int producer, int sequence, int generation) {
        if (network.isFaulty) {
            Request request = new Request(requests++, producer, sequence, generation, statement(producer));
            open.add(request);
            attempt(request, false);
        }
    }

    /** The first two producers only stream. */
    private Statement statement(int producer) {
        int key = random.nextInt(Promises.KEYS);
        int version = kind == TableKind.VERSIONED ? (int) network.nowMillis() / 3_000 + random.nextInt(2) : 0;
        Values values = new Values(key, version, 1_000L * requests);
        return switch (producer < 2 ? 0 : random.nextInt(kind == TableKind.PLAIN ? 3 : 5)) {
            case 0 -> new Statement.Insert(key, values);
            case 1 -> new Statement.Delete(key);
            case 2 -> new Statement.Replace(key, values);
            default -> new Statement.Increment(key);
        };
    }

    private void attempt(Request request, boolean asksStatus) {
        if (!open.contains(request)) {
            return;
        }
        boolean asBatch = request.producer() < 2 || random.nextBoolean();
        network.send(() -> {
            Cluster asked = cluster;
            Consumer<Leader.Answer> reply = answer -> network.send(() -> answered(asked, request, answer));
            if (asksStatus) {
                asked.status(request, reply);
            } else if (asBatch && request.statement() instanceof Statement.Insert insert) {
                asked.write(request, insert.values(), reply);
            } else {
                asked.edit(request, reply);
            }
        });
        network.after(100 + random.nextInt(1_200), () -> attempt(request, asksStatus || random.nextInt(3) == 0));
    }

    private void answered(Cluster asked, Request request, Leader.Answer answer) {
        if (asked.equals(cluster) && open.remove(request)) {
            promises.answered(request, answer);
            read();
            network.after(
                    random.nextInt(300), () -> begin(request.producer(), answer.nextSequence(), answer.generation()));
        }
    }

    private void read() {
        Cluster asked = cluster;
        long seen = promises.highestEditSeen();
        asked.read((cut, version) -> {
            if (asked.equals(cluster)) {
                promises.read(asked.table(version), cut, seen);
            }
        });
    }

    private void fault() {
        Store store = cluster.store;
        switch (random.nextInt(12)) {
            case 0, 1, 2 -> cluster.replaceCommitter();
            case 3, 4 -> cluster.remove(random.nextInt(Promises.KEYS));
            case 5, 6 -> {
                store.isDown = true;
                network.after(random.nextInt(2_000), () -> store.isDown = false);
            }
            case 7 -> backup = store.pointer;
            case 8, 9 -> cluster.stallSeals();
            case 10 -> restore(store);
            default -> {
                promises.wentBackTo(backup);
                restore(new Store(network, backup));
            }
        }
    }

    /** Starts a cluster with empty disks. Its positions leap over all that the last one has given out. */
    private void restore(Store store) {
        promises.lostDisks();
        Version version = store.pointer.restoredAs(cluster.store.pointer.incarnation() + 1);
        store.pointer = version;
        List<Log> logs = new ArrayList<>();
        for (Log lost : cluster.logs) {
            Log log = new Log(lost.partition, version.logs().get(lost.partition).entries);
            while (log.end() < lost.end() + 20) {
                log.append(new Log.Gap());
            }
            log.append(bug == Bug.RESTORE_FORGETS_EDITS ? new Log.Gap() : new Log.Start(version.editEnd()));
            logs.add(log);
        }
        cluster = new Cluster(network, store, kind, logs, bug);
    }
}
