package io.tidewater.reads.mirror;

import static io.tidewater.reads.mirror.SimulatedTable.PARTITIONS;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.core.Problem;
import io.tidewater.reads.mirror.PullProtocol.Question;
import io.tidewater.reads.mirror.PullProtocol.Result;
import io.tidewater.spi.cluster.Assignment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The real {@link PullRounds} and {@link HubFeed} of several mirrors and hubs. Messages are late, out of order or lost, hubs restart and hear
 * late of new leaders, the table is altered, and recoveries lose rows. Every round must end with exactly its cut's rows, and a fresh cut.
 */
final class HubSimulation {
    static final List<String> HUBS = List.of("h0", "h1", "h2");

    /** Any further mirrors share these nodes. */
    private static final int NODES = 40;

    private static final long MILLI = 1_000_000;
    private static final long LATE = 10 * MILLI;
    private static final Result LOST = new Result(null, Problem.of(ErrorCode.UNAVAILABLE, "The call was lost"));

    private record Event(long atNanos, long order, Runnable work) {}

    /** Nodes that answer nothing, and links written as "from to" that carry nothing. */
    final Set<String> frozen = new HashSet<>();

    /** How long a follower takes to vouch, and the leader "a" to answer. */
    int vouchMillis;

    int slowLeaderMillis;
    /** Every replica takes from half of this to twice as long, as when its machine is full. */
    int busyMillis;

    /** What a replica's one thread takes for each row that it passes over. It works for callers that have given up, too. */
    int microsPerRow;

    /** The most that a call to a hub, and that hub's signs of life, wait for its thread. */
    int hubDelayMillis;

    /** The most that an answer waits for its mirror's thread. */
    int mirrorDelayMillis;

    /** No follower can while a zone is down, since that takes both. */
    boolean canVouch = true;

    int provedRounds;
    int pulls;
    int followerAsks;

    /** The share of calls to leaders that are up to 25 ms late. */
    double jitteryShare;

    int ownParts;
    int selfAsks;
    long longestRoundMillis;

    private final Random random;
    private final boolean hasFaults;
    private final SimulatedTable table;
    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atNanos).thenComparingLong(Event::order));
    private final Map<String, SimulatedHub> hubs = new LinkedHashMap<>();
    private final Map<String, Long> busyUntilNanos = new HashMap<>();
    private final Map<String, PullLoad> loads = new HashMap<>();
    private final List<SimulatedMirror> mirrors = new ArrayList<>();
    private final HubChoice.Team team = new HubChoice.Team(HUBS);
    /** For each hub and replica that is made from now on. */
    long bufferBytes;

    private long now;
    private long eventCount;
    private long roundCount;

    HubSimulation(long seed, int mirrorCount, boolean hasFaults) {
        this.hasFaults = hasFaults;
        random = new Random(seed);
        table = new SimulatedTable(random);
        table.isFickle = hasFaults;
        bufferBytes = hasFaults && seed % 3 == 0 ? 4 << 10 : 16 << 20;
        for (int index = 0; index < mirrorCount; index++) {
            mirrors.add(new SimulatedMirror(index));
        }
    }

    /** Runs so many seeds from the first, and prints the first that fails. */
    static void main(String[] arguments) {
        long first = Long.parseLong(arguments[0]);
        for (long seed = first; seed < first + Long.parseLong(arguments[1]); seed++) {
            try {
                new HubSimulation(seed, 6, true).run(2_000);
            } catch (AssertionError e) {
                System.out.println("seed " + seed + ": " + e.getMessage());
                return;
            }
        }
        System.out.println("Every seed passed");
    }

    HubSimulation run(int millis) {
        for (int step = 0; step < millis; step++) {
            now += MILLI;
            table.write();
            injectFault();
            while (!events.isEmpty() && events.element().atNanos() <= now) {
                events.remove().work().run();
            }
            List.copyOf(mirrors).forEach(SimulatedMirror::step);
            hubs.values().forEach(SimulatedHub::step);
        }
        return this;
    }

    /** How often replicas have passed over the mean row. */
    double passesPerRow() {
        return (double) table.rowsRead / table.rowCount;
    }

    /** Also of those that have not ended. */
    long oldestRoundMillis() {
        return mirrors.stream()
                .mapToLong(mirror -> mirror.rounds.isOpen() ? (now - mirror.beganNanos) / MILLI : 0)
                .reduce(longestRoundMillis, Math::max);
    }

    private void injectFault() {
        if (happens(100)) {
            table.changeLeader(random.nextInt(4) == 0);
        } else if (happens(1_000)) {
            table.schemaVersion++;
        } else if (happens(300)) {
            SimulatedHub restarted = hubs.remove(HUBS.get(random.nextInt(HUBS.size())));
            if (restarted != null) {
                List.copyOf(restarted.callers).forEach(caller -> caller.accept(LOST));
            }
        }
    }

    private boolean happens(int onceIn) {
        return hasFaults && random.nextInt(onceIn) == 0;
    }

    private void deliver(Runnable work) {
        after(MILLI * (happens(20) ? random.nextInt(60) : 1), work);
    }

    private void after(long nanos, Runnable work) {
        events.add(new Event(now + nanos, eventCount++, work));
    }

    private void call(String from, String to, Runnable onArrival, Runnable onFailure) {
        if (frozen.contains(to) || frozen.contains(from + " " + to)) {
            after(HeldQuestion.MAX_HOLD_MILLIS * MILLI, onFailure);
        } else {
            deliver(happens(100) ? onFailure : onArrival);
        }
    }

    private NodeWatch watchFrom(String from) {
        Map<String, Long> probedNanos = new HashMap<>();
        return new NodeWatch(to -> frozen.contains(to) || frozen.contains(from + " " + to)
                ? (now - probedNanos.computeIfAbsent(to, _ -> now)) / MILLI
                : 0);
    }

    private void serve(HubFeed.Request request, Consumer<List<Result>> hear) {
        String node = request.source().node();

        long waitNanos = busyUntilNanos.getOrDefault(node, now) - now;
        if (waitNanos >= MILLI) {
            after(waitNanos, () -> serve(request, hear));
            return;
        }
        PullLoad load = loads.computeIfAbsent(node, _ -> new PullLoad(now));
        if (!request.source().isLeader() && !(canVouch && load.hasSpareTime(now))) {
            hear.accept(Collections.nCopies(request.items().size(), LOST));
            return;
        }
        long before = table.rowsRead;
        List<Result> results = table.answer(request, bufferBytes, now);
        long doneNanos = now + Math.max(0, waitNanos) + 1_000L * microsPerRow * (table.rowsRead - before);
        busyUntilNanos.put(node, doneNanos);
        load.used(now + Math.max(0, waitNanos), doneNanos);
        afterIfAny(doneNanos - now, () -> hear.accept(results));
    }

    private void onBusyHub(Runnable work) {
        afterIfAny(hubDelayMillis == 0 ? 0 : MILLI * random.nextInt(hubDelayMillis / 2, hubDelayMillis), work);
    }

    private void afterUpTo(int millis, Runnable work) {
        afterIfAny(millis == 0 ? 0 : MILLI * random.nextInt(millis), work);
    }

    private void afterIfAny(long nanos, Runnable work) {
        if (nanos == 0) {
            work.run();
        } else {
            after(nanos, work);
        }
    }

    private int delayMillis(HubFeed.Source source) {
        if (busyMillis > 0) {
            return random.nextInt(busyMillis / 2, 2 * busyMillis);
        }
        if (source.isLeader()) {
            if (jitteryShare > 0 && random.nextDouble() < jitteryShare) {
                return random.nextInt(25);
            }
            return source.node().equals("a") ? slowLeaderMillis : 0;
        }
        return vouchMillis;
    }

    private static void require(boolean holds, String rule) {
        if (!holds) {
            throw new AssertionError(rule);
        }
    }

    private final class SimulatedHub {
        final String name;
        final Map<HubFeed.Key, HubFeed> feeds = new LinkedHashMap<>();
        final PullBuffer.Budget budget = new PullBuffer.Budget(bufferBytes);
        final List<Consumer<Result>> callers = new ArrayList<>();
        final NodeWatch watch;
        List<Assignment> known = table.assignments;

        SimulatedHub(String name) {
            watch = watchFrom(name);
            this.name = name;
        }

        void ask(Question question, String asker, Consumer<Result> onResult) {
            Consumer<Result> caller = new Consumer<>() {
                @Override
                public void accept(Result result) {
                    if (callers.remove(this)) {
                        deliver(() -> onResult.accept(result));
                    }
                }
            };
            callers.add(caller);
            HubFeed feed = feeds.computeIfAbsent(
                    HubFeed.Key.of(question.pull()), key -> new HubFeed(key, PARTITIONS, budget, watch, now));
            feed.add(new HeldQuestion(question, asker, PARTITIONS, now, caller));
            feed.reply(now, false);
        }

        void step() {
            known = random.nextInt(20) == 0 ? table.assignments : known;
            for (HubFeed feed : feeds.values()) {
                if (now / MILLI % 4 == 0) {
                    feed.tick();
                    advance(feed);
                    for (SimulatedMirror mirror : mirrors) {
                        if (feed.held().stream()
                                .anyMatch(one -> one.asker.equals(mirror.name) && now - one.cameNanos >= LATE)) {
                            onBusyHub(() -> deliver(() -> mirror.choice.heard(name, now)));
                        }
                    }
                }
            }
            require(budget.usedBytes() <= bufferBytes, "a hub's buffers stay within their budget");
        }

        void advance(HubFeed feed) {
            feed.reply(now, happens(50));
            for (HubFeed.Request request : feed.due(known, now, LATE)) {
                pulls++;
                followerAsks += request.source().isLeader() ? 0 : 1;
                ownParts += (int) request.items().stream()
                        .filter(item -> item.only() != null)
                        .count();
                List<Result> lost = Collections.nCopies(request.items().size(), LOST);
                AtomicBoolean isOver = new AtomicBoolean();
                Consumer<List<Result>> hear = results -> deliver(() -> {
                    if (!isOver.getAndSet(true)) {
                        feed.take(request, results, now);
                        advance(feed);
                    }
                });
                after(PullProtocol.CALL_MILLIS * MILLI, () -> hear.accept(lost));
                call(
                        name,
                        request.source().node(),
                        () -> after(MILLI * delayMillis(request.source()), () -> serve(request, hear)),
                        () -> hear.accept(lost));
            }
        }
    }

    private final class SimulatedMirror {
        final int index;
        final String name;
        final HubChoice choice;
        final MirrorProtocol.Pull pull;
        final PullRounds rounds;
        final BitSet rows = new BitSet();
        final BitSet expected = new BitSet();
        long[] checked = table.replicated.clone();
        long[] owed = checked;
        boolean hadLostRows;
        boolean needsProof;
        long beganNanos;
        long round;
        List<Assignment> known = table.assignments;

        SimulatedMirror(int index) {
            this.index = index;
            name = "m" + index % NODES;
            choice = index < NODES
                    ? new HubChoice(name, watchFrom(name), () -> {}, now)
                    : mirrors.get(index % NODES).choice;
            pull = new MirrorProtocol.Pull(
                    table.encodedSubject(index % SimulatedTable.SHARDS),
                    SimulatedTable.INCARNATION,
                    random.nextInt(SimulatedTable.TIMES));
            rounds = new PullRounds(checked, choice);
        }

        void step() {
            known = random.nextInt(20) == 0 ? table.assignments : known;
            if (happens(30)) {
                // Faults are so frequent here that every hub would always be avoided.
                HUBS.forEach(hub -> choice.avoid(hub, now - 60_000 * MILLI));
            }
            if (!rounds.isOpen() && random.nextInt(1 + 8 * (index % 6)) == 0) {
                owed = table.replicated.clone();
                hadLostRows = hasLostRows();
                needsProof = random.nextInt(4) > 0;
                beganNanos = now;
                round = ++roundCount;
                rounds.begin();
            } else if (rounds.isOpen() && (happens(40) || (now - beganNanos) / MILLI % 400 == 399)) {
                rounds.refresh();
            }
            rounds.poll();
            ask();
        }

        void ask() {
            for (PullRounds.Ask ask :
                    rounds.isOpen() ? rounds.due(known, team, now, 2 * LATE) : List.<PullRounds.Ask>of()) {
                selfAsks += ask.hub().equals(name) ? 1 : 0;
                Question question = new Question(pull, ask.span(), needsProof, team.has(ask.hub()), round);
                call(
                        name,
                        ask.hub(),
                        () -> onBusyHub(() -> hubs.computeIfAbsent(ask.hub(), SimulatedHub::new)
                                .ask(question, name, result -> afterUpTo(mirrorDelayMillis, () -> hear(ask, result)))),
                        () -> hear(ask, LOST));
            }
        }

        void hear(PullRounds.Ask ask, Result result) {
            if (!mirrors.contains(this)) {
                return;
            }
            if (result.problem() != null && !result.problem().code().isTransient() && rounds.awaits(ask)) {
                require(
                        hasLostRows()
                                || table.schemaVersion
                                        > pull.encodedSubject().subject.schemaVersion(),
                        "a mirror ends only for a fault of its own");
                mirrors.set(index, new SimulatedMirror(index));
                return;
            }
            if (rounds.take(ask, result.answer(), now)) {
                for (byte[] entries : result.answer().entries()) {
                    for (ByteBuffer in = ByteBuffer.wrap(entries); in.hasRemaining(); ) {
                        int row = in.getInt();
                        require(!rows.get(row), "rows are added once");
                        rows.set(row);
                    }
                }
                if (!rounds.isOpen() && needsProof) {
                    check();
                }
            }
            ask();
        }

        boolean hasLostRows() {
            return rows.intersects(table.lostRows)
                    || IntStream.range(0, PARTITIONS)
                            .anyMatch(partition -> !table.hasSurvived(partition, rounds.positions()[partition]));
        }

        void check() {
            provedRounds++;
            longestRoundMillis = Math.max(longestRoundMillis, (now - beganNanos) / MILLI);
            require(!hadLostRows, "no answer has a row that was lost before its round began");
            long[] cut = rounds.positions().clone();
            BitSet allowed = (BitSet) table.lostRows.clone();
            for (int partition = 0; partition < PARTITIONS; partition++) {
                require(cut[partition] >= owed[partition], "the cut is fresh");
                require(Position.index(cut[partition]) % SimulatedTable.BATCH_ROWS == 0, "the cut has whole batches");
                for (SimulatedTable.Row row : table.rows(partition, checked[partition], cut[partition])) {
                    require(
                            row.schemaVersion() <= pull.encodedSubject().subject.schemaVersion(),
                            "the cut has no later schema's rows");
                    if (row.shard() == pull.encodedSubject().subject.shard()) {
                        require(rows.get(row.number()) || row.time() < pull.since(), "the mirror has the cut's rows");
                        expected.set(row.number());
                    }
                }
            }
            allowed.or(expected);
            allowed.and(rows);
            require(allowed.equals(rows), "the mirror has no rows but its shard's of the cut");
            checked = cut;
        }
    }
}
