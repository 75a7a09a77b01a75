package io.tidewater.check.fault;

import io.tidewater.check.client.HttpCalls;
import io.tidewater.check.fault.FaultKind.Group;
import io.tidewater.check.history.Event;
import io.tidewater.check.history.RecordedHistory;
import io.tidewater.check.testbed.Pause;
import io.tidewater.check.testbed.Testbed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries out single faults, and undoes all that are in force. Each is recorded before it takes effect. */
public final class Injector {
    private static final int STUTTERS = 20;
    private static final int DELAYS = 16;
    private static final int ENGINE_KILLS = 3;
    private static final long HEALTH_MILLIS = 1_000;
    private static final long STORE_CALL_MILLIS = 10_000;
    private static final List<Duration> CLOCK_JUMPS = List.of(
            Duration.ofMinutes(1),
            Duration.ofHours(2),
            Duration.ofDays(90),
            Duration.ofMinutes(-1),
            Duration.ofDays(-90));
    private static final String STORE_CRASH = "killed";
    private static final List<String> STORE_FAULTS = List.of(
            STORE_CRASH,
            "{\"down\": true}",
            "{\"latency_ms\": 200, \"jitter_ms\": 600}",
            "{\"throttle\": 0.5}",
            "{\"bytes_per_second\": 100000}",
            "{\"lose_reply\": 0.3}",
            "{\"apply_late\": 0.3}",
            "{\"latency_ms\": 50, \"jitter_ms\": 50, \"throttle\": 0.1, \"lose_reply\": 0.1, \"apply_late\": 0.1}");

    private final Testbed testbed;
    private final @Nullable NetworkFaults network;
    private final @Nullable Clocks clocks;
    private final Restores restores;
    private final HttpCalls http;
    private final RecordedHistory history;
    private final Progress progress;
    private final Consumer<Event> events;
    private final Set<String> stopped = new LinkedHashSet<>();
    private final Set<String> paused = new LinkedHashSet<>();
    private final Set<String> drained = new LinkedHashSet<>();
    private final Set<String> onOtherBuild = new LinkedHashSet<>();
    private int storeFault = -1;

    public Injector(
            Testbed testbed,
            @Nullable NetworkFaults network,
            @Nullable Clocks clocks,
            Restores restores,
            HttpCalls http,
            RecordedHistory history,
            Progress progress,
            Consumer<Event> events) {
        this.testbed = testbed;
        this.network = network;
        this.clocks = clocks;
        this.restores = restores;
        this.http = http;
        this.history = history;
        this.progress = progress;
        this.events = events;
    }

    /** Returns whether it takes this one node wholly out and leaves the rest alone, so that they must take over. */
    boolean inject(FaultKind kind, String node, SplittableRandom random) throws IOException {
        switch (kind) {
            case KILL -> kill(kind, List.of(node));
            case KILL_ALL -> kill(kind, testbed.nodes());
            case RESTART -> {
                announce(kind, node);
                stopped.add(node);
                testbed.stop(node);
            }
            case OTHER_BUILD -> stopForBuild(node, !onOtherBuild.contains(node));
            case ROLLING_UPGRADE -> rollBuilds();
            case PAUSE -> {
                announce(kind, node);
                paused.add(node);
                testbed.pause(node);
            }
            case CUT, ONE_WAY_CUT -> {
                return cut(kind, node, random);
            }
            case MINORITY_CUT -> cutOffTwo(random);
            case HUB_CUT -> cutFromAllButController(node);
            case LATE_NEWS -> delayNews(random);
            case CLOCK_JUMP -> jumpClocks(random);
            case RUNNING_SURVIVORS,
                    PAUSED_SURVIVORS,
                    STOPPED_SURVIVORS,
                    DISK_FROM_BEFORE_RESTORE,
                    ALL_DISKS_FROM_BEFORE_RESTORE,
                    RESTORE_AFTER_OUTAGE,
                    SECOND_CLUSTER -> restores.play(kind, node, random);
            case OLD_BACKUP -> {
                events.accept(new Event.Fault(kind.toString(), "", false));
                new OldBackup(testbed, http, history, progress).play();
            }
            case EMPTY_DISK -> {
                kill(kind, List.of(node));
                testbed.wipe(node);
            }
            case OLD_DISK -> rollBack(node, random);
            case CORRUPT_DISK -> {
                kill(kind, List.of(node));
                events.accept(new Event.Fault("damage", Disks.corrupt(testbed.stateOf(node), random), true));
            }
            case LOSE_ALL_DISKS -> {
                kill(kind, testbed.nodes());
                testbed.nodes().forEach(testbed::wipe);
                history.endEra();
            }
            case STUTTER -> stutter(random);
            case KILL_ENGINE -> {
                announce(kind, node);
                for (int kill = 0; kill < ENGINE_KILLS; kill++) {
                    testbed.killChildren(node);
                    Pause.millis(random.nextLong(3_000));
                }
            }
            case DRAIN -> {
                announce(kind, node);
                drained.add(node);
                progress.awaitOperation("drain", node);
            }
            case REPLACE -> replace(testbed.nodes().getLast());
            case STORE -> spoilStore(random);
        }
        return (kind.group() == Group.PROCESS || kind.group() == Group.DISK)
                && kind != FaultKind.KILL_ALL
                && kind != FaultKind.LOSE_ALL_DISKS;
    }

    /** Undoes all but drains and the store's faults, so that nodes also have to come back under those. */
    void healNodes() throws IOException {
        if (network != null) {
            network.heal();
        }
        paused.forEach(testbed::resume);
        paused.clear();
        stopped.forEach(testbed::start);
        stopped.clear();
    }

    /** Undoes what is left, which takes a store and a controller that answer. */
    void healRest() {
        if (testbed.isRunning(Testbed.STORE)) {
            setStoreFaults("{}");
        } else {
            testbed.start(Testbed.STORE);
        }
        progress.awaitStore();
        drained.forEach(node -> progress.awaitOperation("undrain", node));
        drained.clear();
    }

    private void kill(FaultKind kind, List<String> nodes) {
        announce(kind, String.join(" ", nodes));
        for (String node : nodes) {
            if (!stopped.contains(node) && !testbed.isRunning(node)) {
                events.accept(new Event.Exited(node, testbed.tailOf(node)));
            }
        }
        stopped.addAll(nodes);
        testbed.kill(nodes);
    }

    private void stopForBuild(String node, boolean isOther) {
        events.accept(new Event.Fault(isOther ? "restart on other build" : "restart on first build", node, false));
        stopped.add(node);
        testbed.stop(node);
        testbed.useOtherBuild(node, isOther);
        onOtherBuild.remove(node);
        if (isOther) {
            onOtherBuild.add(node);
        }
    }

    /** Takes each node in turn to the other build, or back if all run that. */
    private void rollBuilds() throws IOException {
        boolean isOther = !onOtherBuild.containsAll(testbed.nodes());
        for (String node : testbed.nodes()) {
            stopForBuild(node, isOther);
            healNodes();
            if (!progress.awaitRecovery()) {
                return;
            }
        }
    }

    /** Mostly too short for a failover, so that followers and twins have to answer for the node. */
    private void stutter(SplittableRandom random) {
        events.accept(new Event.Fault(FaultKind.STUTTER.toString(), "one node after another", true));
        for (int pause = 0; pause < STUTTERS; pause++) {
            String node = testbed.nodes().get(random.nextInt(testbed.nodes().size()));
            testbed.pause(node);
            Pause.millis(random.nextLong(30, random.nextInt(5) == 0 ? 2_500 : 400));
            testbed.resume(node);
            Pause.millis(random.nextLong(600));
        }
    }

    private boolean cut(FaultKind kind, String node, SplittableRandom random) throws IOException {
        NetworkFaults cuts = Objects.requireNonNull(network);
        List<String> others =
                testbed.nodes().stream().filter(other -> !other.equals(node)).toList();
        boolean whole = random.nextInt(3) > 0;
        List<String> peers = whole ? others : List.of(others.get(random.nextInt(others.size())));
        int way = random.nextInt(3);
        boolean outward = kind == FaultKind.CUT || way == 0;
        boolean inward = kind == FaultKind.CUT || way == 1;
        boolean fromStore = random.nextInt(3) == 0;
        String arrow = outward && inward ? "to and from" : outward ? "to" : inward ? "from" : "its connections to";
        announce(
                kind,
                "%s, %s %s%s".formatted(node, arrow, String.join(" ", peers), fromStore ? ", and the store" : ""));
        for (String peer : peers) {
            if (outward) {
                cuts.dropPackets(node, peer);
            }
            if (inward) {
                cuts.dropPackets(peer, node);
            }
            if (!outward && !inward) {
                cuts.dropConnections(node, peer);
            }
        }
        if (fromStore) {
            cuts.dropConnections(node, Testbed.STORE);
        }
        return whole && (outward || inward);
    }

    /** The two still reach each other, so they can hold a partition's quorum. Half the time they are the last two. */
    private void cutOffTwo(SplittableRandom random) throws IOException {
        NetworkFaults cuts = Objects.requireNonNull(network);
        List<String> nodes = new ArrayList<>(testbed.nodes().reversed());
        if (random.nextBoolean()) {
            Collections.shuffle(nodes, random);
        }
        List<String> minority = nodes.subList(0, 2);
        boolean fromStore = random.nextInt(3) == 0;
        announce(FaultKind.MINORITY_CUT, String.join(" ", minority) + (fromStore ? ", also from the store" : ""));
        for (String node : minority) {
            for (String peer : nodes.subList(2, nodes.size())) {
                cuts.dropPackets(node, peer);
                cuts.dropPackets(peer, node);
            }
            if (fromStore) {
                cuts.dropConnections(node, Testbed.STORE);
            }
        }
    }

    /** The node still hears of every statement, but not from most leaders and committers. */
    private void cutFromAllButController(String chosen) throws IOException {
        NetworkFaults cuts = Objects.requireNonNull(network);
        List<String> others = new ArrayList<>(testbed.nodes());
        others.remove(controllerSeenBy(chosen));
        String node = others.remove(Math.max(0, others.indexOf(chosen)));
        announce(FaultKind.HUB_CUT, node + " from " + String.join(" ", others));
        for (String peer : others) {
            cuts.dropPackets(node, peer);
            cuts.dropPackets(peer, node);
        }
    }

    private String controllerSeenBy(String node) {
        return http.get(node, "/health", HEALTH_MILLIS)
                .body()
                .path("controller")
                .asText();
    }

    /** One node after another misses what the controller sends, mostly too briefly to lose its leaderships. This heals all cuts. */
    private void delayNews(SplittableRandom random) throws IOException {
        NetworkFaults cuts = Objects.requireNonNull(network);
        announce(FaultKind.LATE_NEWS, "one node after another");
        for (int delay = 0; delay < DELAYS; delay++) {
            String node = testbed.nodes().get(random.nextInt(testbed.nodes().size()));
            String controller = controllerSeenBy(node);
            if (testbed.nodes().contains(controller) && !controller.equals(node)) {
                cuts.dropConnections(controller, node);
                Pause.millis(random.nextLong(400, random.nextInt(4) == 0 ? 3_000 : 900));
                cuts.heal();
                Pause.millis(random.nextLong(600));
            }
        }
    }

    /** One node at a time, and each in turn, so that every table's committer has its jump. */
    private void jumpClocks(SplittableRandom random) {
        Clocks wall = Objects.requireNonNull(clocks);
        for (String node : testbed.nodes()) {
            Duration jump = CLOCK_JUMPS.get(random.nextInt(CLOCK_JUMPS.size()));
            events.accept(new Event.Fault(FaultKind.CLOCK_JUMP.toString(), node + " by " + jump, false));
            wall.shift(node, jump);
            Pause.millis(random.nextLong(1_500, 4_000));
            wall.shift(node, Duration.ZERO);
        }
    }

    /** Copies the disk as a snapshot would, lets the node acknowledge more, and then puts the copy in its place. */
    private void rollBack(String node, SplittableRandom random) throws IOException {
        Path disk = testbed.stateOf(node);
        Path copy = disk.resolveSibling(node + ".old");
        events.accept(new Event.Fault("snapshot", node, true));
        testbed.pause(node);
        Disks.copy(disk, copy);
        testbed.resume(node);
        Pause.millis(random.nextLong(1_000, 8_000));
        kill(FaultKind.OLD_DISK, List.of(node));
        testbed.wipe(node);
        Files.move(copy, disk);
    }

    /**
     * Takes a node that is no voter out of the cluster for good. What is started later under its name is new to the
     * cluster.
     */
    private void replace(String node) {
        announce(FaultKind.REPLACE, node);
        progress.awaitOperation("drain", node);
        progress.awaitNoReplicas(node);
        stopped.add(node);
        testbed.stop(node);
        progress.awaitOperation("remove", node);
        testbed.wipe(node);
    }

    /** Takes them in turn from any start, so that a short run meets as many as it can. */
    private void spoilStore(SplittableRandom random) {
        storeFault = (storeFault < 0 ? random.nextInt(STORE_FAULTS.size()) : storeFault + 1) % STORE_FAULTS.size();
        String fault = STORE_FAULTS.get(storeFault);
        announce(FaultKind.STORE, fault);
        if (fault.equals(STORE_CRASH)) {
            testbed.kill(List.of(Testbed.STORE));
        } else {
            setStoreFaults(fault);
        }
    }

    private void setStoreFaults(String json) {
        var call = http.put(Testbed.STORE, "/_faults", json, STORE_CALL_MILLIS).call();
        if (!call.succeeded()) {
            // The store's "down" drops every connection, so the one that was kept open may be dead.
            call = http.put(Testbed.STORE, "/_faults", json, STORE_CALL_MILLIS).call();
        }
        if (!call.succeeded()) {
            throw new IllegalStateException("The store did not take its faults: " + call.failure());
        }
    }

    private void announce(FaultKind kind, String detail) {
        events.accept(
                new Event.Fault(kind.toString(), detail, kind != FaultKind.RESTART && kind.group() != Group.OTHER));
    }
}
