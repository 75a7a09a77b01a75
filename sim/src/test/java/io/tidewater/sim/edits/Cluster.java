package io.tidewater.sim.edits;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** One incarnation's nodes, and the messages between them. It runs on after a restore, though no client hears it. */
final class Cluster {
    final Store store;
    final List<Log> logs;

    private final Network network;
    private final TableKind kind;
    private final Bug bug;
    /** The newest version that each partition's leader has heard of. */
    private final List<Version> heard = new ArrayList<>();

    private final List<Committer> committers = new ArrayList<>();
    private int stalledPartition;
    private long stallEndsMillis;

    Cluster(Network network, Store store, TableKind kind, List<Log> logs, Bug bug) {
        this.network = network;
        this.store = store;
        this.kind = kind;
        this.logs = logs;
        this.bug = bug;
        logs.forEach(_ -> heard.add(store.pointer));
        replaceCommitter();
        network.every(300, () -> logs.forEach(this::seal));
        network.every(100, () -> committers.forEach(Committer::work));
        network.every(500, () -> spread(committers.getLast().known()));
        network.every(1_000, this::collect);
        // A leader closes a reservation whose coordinator seems to be gone. It may be wrong about that.
        network.every(
                3_000,
                () -> logs.forEach(
                        log -> List.copyOf(log.reservations.keySet()).forEach(leader(log.partition)::close)));
    }

    void replaceCommitter() {
        committers.add(
                new Committer(network, store, bug, heard.get(network.random.nextInt(heard.size())), this::spread));
    }

    /** One leader cannot upload its seals for a while. */
    void stallSeals() {
        stalledPartition = network.random.nextInt(logs.size());
        stallEndsMillis = network.nowMillis() + network.random.nextInt(5_000);
    }

    void remove(int key) {
        committer().change(version -> version.withRemoval(key));
    }

    /** ERASEs and floors reach readers by the table's definition, which is not modelled: every node has them at once. */
    StoredTable table(Version version) {
        return new StoredTable(kind, logs, version.edits(), store.pointer.removals(), bug);
    }

    void write(Request request, Values values, Consumer<Leader.Answer> reply) {
        leaderOf(request).write(request, values);
        leaderOf(request).findWritten(request).ifPresent(reply);
    }

    void status(Request request, Consumer<Leader.Answer> reply) {
        Leader leader = leaderOf(request);
        leader.status(request, heard.get(leader.log().partition)).ifPresent(reply);
        seal(leader.log());
    }

    void edit(Request request, Consumer<Leader.Answer> reply) {
        Leader leader = leaderOf(request);
        leader.findWritten(request).ifPresent(reply);
        leader.reserve(request)
                .ifPresent(reservation -> network.send(() -> {
                    Committer committer = committer();
                    committer.takeTurn(version -> askLeaders(cut -> {
                        // The last edit comes from the catalog, since it may not be announced yet.
                        Cut basis = version.withBasis(new Cut(cut.logs(), version.editEnd()));
                        network.send(() -> logs.forEach(this::seal));
                        table(version)
                                .compute(reservation, basis, network.random.nextLong())
                                .ifPresentOrElse(
                                        edit -> commit(edit, reply),
                                        () -> network.send(() -> {
                                            committer.endTurn();
                                            leader.close(reservation);
                                        }));
                    }));
                }));
    }

    /** Gives a read's cut, and a version that has its edits. */
    void read(BiConsumer<Cut, Version> then) {
        askLeaders(asked -> {
            Version own = heard.get(network.random.nextInt(heard.size()));
            // The leader that named the edit has its version, so a read needs neither the store nor the committer.
            Version version = own.editEnd() >= asked.edits()
                    ? own
                    : heard.get(logs.stream()
                            .filter(log -> log.announced() >= asked.edits())
                            .findFirst()
                            .orElseThrow()
                            .partition);
            Cut cut = bug == Bug.READ_UNANNOUNCED_EDITS ? new Cut(asked.logs(), version.editEnd()) : asked;
            then.accept(bug == Bug.CUT_BELOW_BASIS ? cut : version.withBasis(cut), version);
        });
    }

    private void commit(Edit edit, Consumer<Leader.Answer> reply) {
        Request request = edit.reservation().request();
        Leader leader = leaderOf(request);
        store.request(
                () -> store.files.add(edit.file()),
                _ -> committer()
                        .commit(
                                edit,
                                version -> network.send(() -> {
                                    Long end = version.outcomes().get(edit.reservation());
                                    if (end != null && bug == Bug.ACKNOWLEDGE_BEFORE_SETTLING) {
                                        reply.accept(new Leader.Answer(
                                                true, end, request.sequence() + 1, request.generation()));
                                    }
                                    network.send(() -> {
                                        hear(leader.log().partition, version);
                                        leader.findWritten(request).ifPresent(reply);
                                    });
                                })));
    }

    /** Each leader answers at its own moment, with its position and the latest edit that it has announced. */
    private void askLeaders(Consumer<Cut> then) {
        Cut[] answers = new Cut[logs.size()];
        for (Log log : logs) {
            network.send(() -> {
                if (answers[log.partition] == null) {
                    answers[log.partition] = new Cut(
                            logs.stream()
                                    .map(other -> other.partition == log.partition ? log.end() : 0)
                                    .toList(),
                            log.announced());
                    if (Arrays.stream(answers).allMatch(Objects::nonNull)) {
                        network.send(() -> then.accept(
                                Arrays.stream(answers).reduce(Cut::union).orElseThrow()));
                    }
                }
            });
        }
    }

    private void seal(Log log) {
        boolean isStalled = log.partition == stalledPartition && network.nowMillis() < stallEndsMillis;
        if (!isStalled
                && log.end()
                        > heard.get(log.partition).logs().get(log.partition).end()) {
            List<Log.Entry> entries = List.copyOf(log.entries);
            store.read(_ -> committer().change(version -> version.withSeal(log.partition, entries)));
        }
    }

    private void spread(Version version) {
        logs.forEach(log -> network.send(() -> hear(log.partition, version)));
    }

    private void hear(int partition, Version version) {
        if (version.number() > heard.get(partition).number()) {
            heard.set(partition, version);
        }
        leader(partition).settle(heard.get(partition));
    }

    private void collect() {
        Version version = committer().known();
        store.request(() -> store.files.removeIf(file -> version.condemns(file, bug)), _ -> {});
    }

    /** During faults, some messages still go to a deposed one. */
    private Committer committer() {
        return network.isFaulty && network.random.nextInt(20) == 0
                ? committers.get(network.random.nextInt(committers.size()))
                : committers.getLast();
    }

    private Leader leaderOf(Request request) {
        return leader(request.producer() % logs.size());
    }

    private Leader leader(int partition) {
        return new Leader(logs.get(partition), bug);
    }
}
