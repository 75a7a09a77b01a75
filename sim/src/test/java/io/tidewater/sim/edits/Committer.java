package io.tidewater.sim.edits;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** One term of a table's committer. It never learns that it was deposed, so only the conditional PUT keeps it safe. */
final class Committer {
    private static final int PATIENCE_MILLIS = 1_000;

    private record Waiting(Edit edit, Consumer<Version> then) {}

    private final Network network;
    private final Store store;
    private final Bug bug;
    private final int incarnation;
    private final Consumer<Version> news;
    private final List<UnaryOperator<Version>> changes = new ArrayList<>();
    private final List<Waiting> edits = new ArrayList<>();
    /** Turns only spare wasted work. {@link Version#withEdit} keeps edits in order without them. */
    private final Deque<Consumer<Version>> turns = new ArrayDeque<>();

    private Version known;
    private long turnEndsMillis;
    private long commitEndsMillis;

    Committer(Network network, Store store, Bug bug, Version known, Consumer<Version> news) {
        this.network = network;
        this.store = store;
        this.bug = bug;
        this.known = known;
        this.news = news;
        incarnation = known.incarnation();
    }

    Version known() {
        return known;
    }

    void takeTurn(Consumer<Version> then) {
        turns.add(then);
        work();
    }

    void endTurn() {
        turnEndsMillis = 0;
        work();
    }

    void change(UnaryOperator<Version> change) {
        changes.add(change);
        work();
    }

    void commit(Edit edit, Consumer<Version> then) {
        edits.add(new Waiting(edit, then));
        work();
    }

    void work() {
        if (!turns.isEmpty() && network.nowMillis() >= turnEndsMillis) {
            turnEndsMillis = network.nowMillis() + PATIENCE_MILLIS;
            turns.remove().accept(known);
        }
        if (network.nowMillis() < commitEndsMillis) {
            return;
        }
        Version next = known;
        for (UnaryOperator<Version> change : changes) {
            next = change.apply(next);
        }
        changes.clear();
        List<Waiting> judged = new ArrayList<>();
        for (Waiting waiting : edits) {
            if (!next.isTooEarlyFor(waiting.edit(), bug)) {
                next = next.withEdit(waiting.edit(), bug);
                judged.add(waiting);
            }
        }
        edits.removeAll(judged);
        if (next.number() > known.number() || !judged.isEmpty()) {
            put(known, next, judged);
        }
    }

    private void put(Version expected, Version next, List<Waiting> judged) {
        commitEndsMillis = network.nowMillis() + PATIENCE_MILLIS;
        // The first request stands for the uploads of the version's metadata.
        store.read(_ -> store.replace(expected, next, seen -> {
            if (seen.incarnation() != incarnation && bug != Bug.OLD_INCARNATION_COMMITS) {
                return;
            }
            known = seen.number() > known.number() ? seen : known;
            news.accept(known);
            judged.forEach(waiting -> waiting.then().accept(seen));
            commitEndsMillis = 0;
            turnEndsMillis = judged.isEmpty() ? turnEndsMillis : 0;
            work();
        }));
    }
}
