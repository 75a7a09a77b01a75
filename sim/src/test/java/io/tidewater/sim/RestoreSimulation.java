package io.tidewater.sim;

import io.tidewater.control.store.ClusterRecord;
import io.tidewater.control.store.RecordKeeper;
import io.tidewater.log.sim.Promises.Invariant;
import io.tidewater.log.sim.Scheduler;
import io.tidewater.log.sim.Seeds;
import io.tidewater.spi.cluster.DefinitionsLease;
import io.tidewater.spi.task.Threads;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * One seeded run of clusters that follow one another on a store, or start on it by mistake. Each leaves a node behind that
 * goes on writing.
 */
public final class RestoreSimulation {
    static final Seeds SEEDS = new Seeds("sim", "RestoreSimulationTest", seed -> new RestoreSimulation(seed).run());
    static final RecordKeeper.Times TIMES = new RecordKeeper.Times(DefinitionsLease.WAIT_OUT_MILLIS);

    private static final List<Map<String, String>> ADDRESSES = List.of(Map.of("n1", "a:7402"), Map.of("n1", "b:7402"));
    /** Two sites that run at one place are on a machine and its clone. */
    private static final List<Map<String, String>> PLACES = List.of(Map.of("n1", "here"), Map.of("n1", "there"));

    private static final int FAULT_MILLIS = 120_000;
    private static final int RESTORE_MILLIS = 30_000;

    private final Scheduler scheduler;
    private final SharedStore store;
    private final Threads threads = Threads.virtual("lake");
    private final List<Site> sites = new ArrayList<>();
    private boolean calm;

    private RestoreSimulation(long seed) {
        scheduler = new Scheduler(seed);
        store = new SharedStore(scheduler, this::checkRaise);
    }

    public static void main(String[] arguments) {
        SEEDS.runFromCommandLine(arguments);
    }

    private long run() {
        try (threads) {
            store.faultRate = scheduler.oneOf(List.of(0.0, 0.0, 0.1));
            startSite(ADDRESSES.getFirst(), PLACES.getFirst());
            scheduler.every(2_000, 12_000, this::disturb);
            scheduler.every(100, 300, this::checkLeases);
            scheduler.runFor(FAULT_MILLIS);

            calm = true;
            store.faultRate = 0;
            sites.forEach(Site::loseVoters);
            scheduler.runFor(SharedStore.MAX_LATE_MILLIS);
            Site last = store.record().voters().isEmpty()
                    ? startSite(ADDRESSES.getFirst(), PLACES.getFirst())
                    : startSite(store.record().voters(), store.record().places());
            Invariant.PROGRESS_RESUMES.require(
                    scheduler.runUntil(last::hasDurableRows, RESTORE_MILLIS), () -> "Empty voters do not restore");
            scheduler.runFor(5_000);
            return scheduler.fingerprint();
        }
    }

    private Site startSite(Map<String, String> voters, Map<String, String> places) {
        sites.add(new Site(scheduler, store, threads, voters, places));
        return sites.getLast();
    }

    private void disturb() {
        if (calm) {
            return;
        }
        Site site = scheduler.oneOf(sites.subList(Math.max(0, sites.size() - 2), sites.size()));
        int millis = scheduler.between(500, 30_000);
        switch (scheduler.between(0, 7)) {
            case 0 -> {
                site.loseVoters();
                startSite(site.voters, site.places);
            }
            case 1 -> startSite(scheduler.oneOf(ADDRESSES), scheduler.oneOf(PLACES));
            case 2 -> site.pauseNode(millis);
            case 3 -> site.cutFromStore(millis);
            case 4 -> site.electLeader();
            case 5 -> site.overrule();
            default -> {}
        }
    }

    /** Only an operator may replace a cluster that is elsewhere, or that could have answered a claim. */
    private void checkRaise(Site by, ClusterRecord before) {
        Invariant.ACKNOWLEDGED_ROWS_ARE_KEPT.require(
                by.wasOverruled()
                        || (before.voters().equals(by.voters)
                                && before.places().equals(by.places)
                                && sites.stream()
                                        .noneMatch(
                                                site -> site.incarnation() == before.incarnation() && site.isLive())),
                () -> "Incarnation %d is replaced without an operator".formatted(before.incarnation()));
    }

    private void checkLeases() {
        long newest = sites.stream().mapToLong(Site::incarnation).max().orElseThrow();
        Invariant.TOKENS_NAME_THEIR_ROWS.require(
                sites.stream().noneMatch(site -> site.incarnation() < newest && site.holdsCheckedLease()),
                () -> "A replaced node serves beside incarnation " + newest);
    }
}
