package io.tidewater.check.fault;

import io.tidewater.check.fault.FaultKind.Group;
import io.tidewater.check.testbed.Pause;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Draws rounds of faults from a seed. A round has one main fault, and may have a fault of the store under it and more
 * faults on top. It ends when the cluster has recovered. Only the main fault can harm a disk, so one disk is never lost
 * before the last has caught up.
 */
public final class Schedule {
    private static final long MAX_HOLD_MILLIS = 6_000;
    private static final long MAX_OUTAGE_MILLIS = 25_000;
    /** Long enough for names and keys to change while a node is away, although that must outwait its lease. */
    private static final long MIN_ABSENCE_MILLIS = 15_000;

    private static final long MAX_ABSENCE_MILLIS = 35_000;

    private final List<FaultKind> kinds;
    private final List<FaultKind> harmless;
    private final List<String> nodes;
    private final Injector injector;
    private final Progress progress;
    private final SplittableRandom seeds;
    private final List<FaultKind> deck = new ArrayList<>();

    public Schedule(
            List<FaultKind> kinds, List<String> nodes, Injector injector, Progress progress, SplittableRandom seeds) {
        this.kinds = kinds;
        this.harmless = kinds.stream()
                .filter(kind -> kind.group() == Group.PROCESS || kind.group() == Group.NETWORK)
                .toList();
        this.nodes = nodes;
        this.injector = injector;
        this.progress = progress;
        this.seeds = seeds;
    }

    /** Returns whether the cluster is whole again, so that another round may follow. */
    public boolean playRound() throws IOException {
        // Each round has its own generator, so that what one finds on a disk does not change the next.
        SplittableRandom random = seeds.split();
        Pause.millis(random.nextLong(1_000, 4_000));
        if (kinds.isEmpty()) {
            return true;
        }
        FaultKind main = draw();
        if (main == FaultKind.STORE) {
            injector.inject(main, any(nodes, random), random.split());
            Pause.millis(random.nextLong(MAX_HOLD_MILLIS, MAX_OUTAGE_MILLIS));
        } else if (main.group() == Group.RESTORE || main == FaultKind.ROLLING_UPGRADE) {
            injector.inject(main, any(nodes, random), random.split());
        } else {
            playOnNodes(main, random);
        }
        injector.healRest();
        return progress.awaitRecovery() || restartAll(random);
    }

    private void playOnNodes(FaultKind main, SplittableRandom random) throws IOException {
        String node = any(nodes, random);
        boolean storeToo = kinds.contains(FaultKind.STORE) && random.nextInt(3) == 0 && main != FaultKind.REPLACE;
        if (storeToo) {
            injector.inject(FaultKind.STORE, node, random.split());
            Pause.millis(random.nextLong(3_000));
        }
        boolean takenOut = injector.inject(main, node, random.split());
        if (takenOut && !storeToo && random.nextBoolean()) {
            progress.awaitFailover(nodes.get((nodes.indexOf(node) + 1) % nodes.size()));
        }
        boolean mayLinger = main == FaultKind.PAUSE || main.group() == Group.NETWORK;
        if (main == FaultKind.MINORITY_CUT || main == FaultKind.HUB_CUT || (mayLinger && random.nextInt(3) == 0)) {
            Pause.millis(random.nextLong(MIN_ABSENCE_MILLIS, MAX_ABSENCE_MILLIS));
        }
        hold(random);
        while (!harmless.isEmpty() && random.nextInt(3) == 0) {
            // Either two faults overlap, or the next one strikes while the cluster gets over the last.
            if (random.nextBoolean()) {
                injector.healNodes();
                hold(random);
            }
            injector.inject(any(harmless, random), any(nodes, random), random.split());
            hold(random);
        }
        injector.healNodes();
        if (storeToo) {
            hold(random);
        }
    }

    /** The stall is on record already. A restart may let the run go on to find more. */
    private boolean restartAll(SplittableRandom random) throws IOException {
        injector.inject(FaultKind.KILL_ALL, nodes.getFirst(), random);
        injector.healNodes();
        return progress.awaitRecovery();
    }

    /** From a shuffled deck, so that every kind comes once before any comes twice. */
    private FaultKind draw() {
        if (deck.isEmpty()) {
            deck.addAll(kinds);
            Collections.shuffle(deck, seeds);
        }
        return deck.removeLast();
    }

    /** Half are about as long as a lease or a failure timeout, where the races are. */
    private static void hold(SplittableRandom random) {
        Pause.millis(random.nextLong(200, random.nextBoolean() ? 2_000 : MAX_HOLD_MILLIS));
    }

    private static <T> T any(List<T> choices, SplittableRandom random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
