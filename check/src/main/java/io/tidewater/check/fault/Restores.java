package io.tidewater.check.fault;

import io.tidewater.check.client.HttpCalls;
import io.tidewater.check.history.Event;
import io.tidewater.check.history.RecordedHistory;
import io.tidewater.check.testbed.Pause;
import io.tidewater.check.testbed.Testbed;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Restores that something outlives, and one that must not happen. Each is played whole, with no other fault. */
public final class Restores {
    /** Longer than a lease, so that a node has to have noticed. */
    private static final long HAUNT_MILLIS = 15_000;
    /** Longer than it takes to start three nodes on busy cores and restore from the store. */
    private static final long SECOND_CLUSTER_MILLIS = 50_000;

    private static final long OUTAGE_MILLIS = 20_000;
    private static final long START_MILLIS = 25_000;
    private static final long POLL_MILLIS = 500;
    private static final String OLD = ".old";
    private static final String CURRENT = ".current";

    private final Testbed testbed;
    private final List<String> voters;
    private final List<String> others;
    private final RecordedHistory history;
    private final Progress progress;
    private final Consumer<Event> events;

    public Restores(Testbed testbed, int voters, RecordedHistory history, Progress progress, Consumer<Event> events) {
        this.testbed = testbed;
        this.voters = testbed.nodes().subList(0, voters);
        this.others = testbed.nodes().subList(voters, testbed.nodes().size());
        this.history = history;
        this.progress = progress;
        this.events = events;
    }

    void play(FaultKind kind, String node, SplittableRandom random) throws IOException {
        switch (kind) {
            case RUNNING_SURVIVORS -> outliveRunning(random);
            case PAUSED_SURVIVORS -> outlive(kind, others -> others.forEach(testbed::pause), testbed::resume);
            case STOPPED_SURVIVORS -> outlive(kind, testbed::kill, testbed::start);
            case DISK_FROM_BEFORE_RESTORE -> bringBackDisk(node, random);
            case ALL_DISKS_FROM_BEFORE_RESTORE -> bringBackAllDisks(random);
            case RESTORE_AFTER_OUTAGE -> restoreAfterOutage();
            case SECOND_CLUSTER -> startSecondCluster();
            default -> throw new IllegalArgumentException(kind + " is no restore");
        }
    }

    /** The voters lose their disks while the other nodes are away, and those come back once the restore is over. */
    private void outlive(FaultKind kind, Consumer<List<String>> sendAway, Consumer<String> bringBack) {
        events.accept(new Event.Fault(kind.toString(), String.join(" ", others), true));
        sendAway.accept(others);
        restore(voters);
        events.accept(new Event.Fault("return", String.join(" ", others), true));
        others.forEach(bringBack);
        dismiss(others);
    }

    /** The other nodes go on serving what they can without the voters, and are still running when those are back. */
    private void outliveRunning(SplittableRandom random) {
        events.accept(new Event.Fault(FaultKind.RUNNING_SURVIVORS.toString(), String.join(" ", others), true));
        testbed.kill(voters);
        voters.forEach(testbed::wipe);
        Pause.millis(random.nextLong(3_000));
        history.endEra(() -> {
            voters.forEach(testbed::start);
            progress.awaitRestore(voters);
        });
        dismiss(others);
    }

    /** The restore takes back all that the outage kept from the store, fences and generations too. */
    private void restoreAfterOutage() {
        events.accept(new Event.Fault(FaultKind.RESTORE_AFTER_OUTAGE.toString(), "", true));
        testbed.kill(List.of(Testbed.STORE));
        Pause.millis(OUTAGE_MILLIS);
        testbed.kill(testbed.nodes());
        testbed.start(Testbed.STORE);
        restore(testbed.nodes());
    }

    private void bringBackDisk(String node, SplittableRandom random) throws IOException {
        restoreKeeping(FaultKind.DISK_FROM_BEFORE_RESTORE, List.of(node), random);
        testbed.wipe(node);
        putBack(List.of(node), OLD);
        dismiss(List.of(node));
    }

    /** The whole replaced cluster runs again for a while, with its quorum. Then its successor's disks return. */
    private void bringBackAllDisks(SplittableRandom random) throws IOException {
        List<String> nodes = testbed.nodes();
        restoreKeeping(FaultKind.ALL_DISKS_FROM_BEFORE_RESTORE, nodes, random);
        setAside(nodes, CURRENT);
        putBack(nodes, OLD);
        Pause.millis(START_MILLIS + HAUNT_MILLIS);
        events.accept(new Event.Fault("dismiss", String.join(" ", nodes), true));
        nodes.forEach(testbed::wipe);
        putBack(nodes, CURRENT);
    }

    /** Restores the cluster from empty disks, having set aside those of some nodes. */
    private void restoreKeeping(FaultKind kind, List<String> nodes, SplittableRandom random) throws IOException {
        events.accept(new Event.Fault(kind.toString(), String.join(" ", nodes), true));
        setAside(nodes, OLD);
        restore(testbed.nodes());
        progress.awaitRecovery();
        Pause.millis(random.nextLong(3_000));
        events.accept(new Event.Fault("return", String.join(" ", nodes), true));
    }

    /** It kills every node. */
    private void setAside(List<String> nodes, String suffix) throws IOException {
        testbed.kill(testbed.nodes());
        for (String node : nodes) {
            Files.move(testbed.stateOf(node), testbed.stateOf(node).resolveSibling(node + suffix));
        }
    }

    private void putBack(List<String> nodes, String suffix) throws IOException {
        for (String node : nodes) {
            Files.move(testbed.stateOf(node).resolveSibling(node + suffix), testbed.stateOf(node));
        }
        nodes.forEach(testbed::start);
    }

    private void restore(List<String> nodes) {
        testbed.kill(nodes);
        nodes.forEach(testbed::wipe);
        history.endEra();
        nodes.forEach(testbed::start);
        progress.awaitRestore(nodes);
    }

    /** Clients try the nodes for a while. Those that have not joined by then get an operator's remedy, an empty disk. */
    private void dismiss(List<String> nodes) {
        Pause.millis(HAUNT_MILLIS);
        String witness = voters.stream()
                .filter(voter -> !nodes.contains(voter))
                .findFirst()
                .orElseThrow();
        for (String node : nodes) {
            if (!progress.hasJoined(node, witness)) {
                events.accept(new Event.Fault("dismiss", node, true));
                testbed.wipe(node);
                testbed.start(node);
            }
        }
    }

    private void startSecondCluster() {
        Testbed second = testbed.secondCluster();
        events.accept(new Event.Fault(FaultKind.SECOND_CLUSTER.toString(), "", false));
        try (HttpCalls http = new HttpCalls(second, history)) {
            second.nodes().forEach(second::start);
            long endMicros = history.nowMicros() + SECOND_CLUSTER_MILLIS * 1_000;
            Optional<String> serving = Optional.empty();
            while (serving.isEmpty() && history.nowMicros() < endMicros) {
                Pause.millis(POLL_MILLIS);
                serving = second.nodes().stream()
                        .filter(node ->
                                http.get(node, "/health", POLL_MILLIS).call().succeeded())
                        .findFirst();
            }
            serving.map(Event.Usurped::new).ifPresent(events);
        } finally {
            second.nodes().forEach(second::wipe);
        }
    }
}
