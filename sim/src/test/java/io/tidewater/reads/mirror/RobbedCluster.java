package io.tidewater.reads.mirror;

import io.tidewater.core.Position;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.reads.mirror.PullProtocol.Answer;
import io.tidewater.reads.mirror.PullProtocol.Question;
import io.tidewater.reads.mirror.PullProtocol.Result;
import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.node.HedgeDelay;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The time of lookups among 60 leaders, six hubs and 30 readers whose hosts pause them, with the real {@link PullRounds} and {@link HubFeed}.
 * The load and the stolen shares are those of the burst on 300 machines. {@link HubSimulation} checks what the rounds bring, and this only how
 * long they take. See {@code journal/robbed-hubs.md}.
 */
final class RobbedCluster {
    // The designs that lost, as system properties. With two teams, a shard's owners have different hubs.
    private static final int HUBS = Integer.getInteger("hubs", 6);
    private static final int TEAMS = Integer.getInteger("teams", 1);
    private static final int SECOND_OWNER_PERCENT = Integer.getInteger("second_owner_percent", 100);
    private static final long TICK_NANOS = 1_000_000 * Long.getLong("tick_ms", 5);

    private static final int LEADERS = 60;
    private static final int READERS = 30;
    private static final int TABLES = 3;
    private static final int SHARDS = 15;
    private static final int READS_PER_SECOND = 170;
    private static final long MICRO = 1_000;
    private static final long MILLI = 1_000_000;
    private static final long WIRE_NANOS = 700 * MICRO;
    private static final long MESSAGE_NANOS = 60 * MICRO;
    private static final long PART_NANOS = 50 * MICRO;
    private static final long VOUCH_AGE_NANOS = 25 * MILLI;

    private record Event(long atNanos, long order, Runnable work) {}

    private final Random random;
    private final double medianPauseMillis;
    private final double pauseSpread;
    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atNanos).thenComparingLong(Event::order));
    private final Map<String, Machine> machines = new HashMap<>();
    private final Map<String, SimulatedHub> hubs = new HashMap<>();
    private final List<Assignment> assignments;
    private final List<Reader> readers = new ArrayList<>();
    private final List<List<SimulatedMirror>> owners = new ArrayList<>();
    private final List<Long> readNanos = new ArrayList<>();
    private final Map<MirrorProtocol.Pull, HubFeed.Key> keys = new HashMap<>();
    private long now;
    private long eventCount;
    private long roundCount;
    int leaderCalls;
    int followerCalls;
    int ownParts;
    int questions;

    /** The lengths of pauses are log-normal. */
    RobbedCluster(long seed, double medianPauseMillis, double pauseSpread) {
        this.medianPauseMillis = medianPauseMillis;
        this.pauseSpread = pauseSpread;
        random = new Random(seed);
        assignments = IntStream.range(0, LEADERS)
                .mapToObj(first -> IntStream.range(first, first + 3)
                        .mapToObj(index -> "l" + index % LEADERS)
                        .toList())
                .map(replicas -> new Assignment(1, replicas.getFirst(), 1, replicas, replicas))
                .toList();
        assignments.forEach(assignment -> new Machine(assignment.leader(), 0.08));
        List<String> names =
                IntStream.range(0, HUBS).mapToObj(index -> "h" + index).toList();
        for (int index = 0; index < READERS; index++) {
            readers.add(new Reader(new Machine("r" + index, 0.05)));
            hubs.put("r" + index, new SimulatedHub(machines.get("r" + index)));
        }
        names.forEach(name -> hubs.put(name, new SimulatedHub(new Machine(name, 0.14))));

        for (int subject = 0; subject < TABLES * SHARDS; subject++) {
            List<SimulatedMirror> two = new ArrayList<>();
            for (int owner = 0; owner < 2; owner++) {
                int size = names.size() / TEAMS;
                int first = owner % TEAMS * size;
                two.add(new SimulatedMirror(
                        readers.get((2 * subject + owner) % READERS),
                        subject,
                        new HubChoice.Team(names.subList(first, first + size))));
            }
            owners.add(two);
        }
        read();
    }

    /** Takes the median and the spread of the pauses, and prints the means of some seeds. */
    static void main(String[] arguments) {
        double[] sums = new double[8];
        int seeds = 4;
        int seconds = 20;
        for (int seed = 1; seed <= seeds; seed++) {
            RobbedCluster cluster = new RobbedCluster(
                            seed, Double.parseDouble(arguments[0]), Double.parseDouble(arguments[1]))
                    .run(seconds);
            double[] one = {
                cluster.readMillis(0.5),
                cluster.readMillis(0.9),
                cluster.readMillis(0.99),
                cluster.readMillis(0.999),
                (double) cluster.leaderCalls / seconds,
                (double) cluster.followerCalls / seconds,
                (double) cluster.questions / seconds,
                (double) cluster.ownParts / seconds
            };
            Arrays.setAll(sums, index -> sums[index] + one[index] / seeds);
        }
        System.out.printf(
                Locale.ROOT,
                "p50 %.0f p90 %.0f p99 %.0f p99.9 %.0f ms; a second: %.0f leaders %.0f followers %.0f questions %.0f own parts%n",
                Arrays.stream(sums).boxed().toArray());
    }

    RobbedCluster run(int seconds) {
        long endNanos = now + 1_000 * MILLI * seconds;
        while (events.element().atNanos() < endNanos) {
            Event next = events.remove();
            now = next.atNanos();
            next.work().run();
        }
        return this;
    }

    double readMillis(double quantile) {
        Collections.sort(readNanos);
        return (double) readNanos.get((int) (quantile * readNanos.size())) / MILLI;
    }

    private void at(long nanos, Runnable work) {
        events.add(new Event(Math.max(now, nanos), eventCount++, work));
    }

    /** As {@link ReadForwarder} does it, on the first owner's node. */
    private void read() {
        at(now + (long) (random.nextExponential() * 1_000 * MILLI / READS_PER_SECOND), this::read);
        List<SimulatedMirror> two = owners.get(random.nextInt(owners.size()));
        int first = random.nextInt(2);
        SimulatedMirror own = two.get(first);
        SimulatedMirror other = two.get(1 - first);
        Machine machine = own.reader.machine;
        long sentNanos = now;
        machine.runAt(now + WIRE_NANOS, () -> {
            long beganNanos = now;
            boolean[] isDone = {false};
            Runnable end = () -> {
                if (!isDone[0]) {
                    isDone[0] = true;
                    own.reader.ownerDelay.record(now - beganNanos);
                    readNanos.add(now + WIRE_NANOS - sentNanos);
                }
            };
            own.find(end);
            machine.runAt(now + own.reader.ownerDelay.nanos() * SECOND_OWNER_PERCENT / 100, () -> {
                if (!isDone[0]) {
                    machine.send(other.reader.machine, () -> other.find(() -> other.reader.machine.send(machine, end)));
                }
            });
        });
    }

    private void serve(Machine hub, HubFeed.Source source, List<HubFeed.Item> items, Consumer<List<Result>> hear) {
        Machine replica = machines.get(source.node());
        Runnable answer = () -> {
            replica.work(PART_NANOS * items.size());
            List<Result> results =
                    items.stream().map(item -> answer(item.part())).toList();
            replica.send(hub, () -> hear.accept(results));
        };
        if (source.isLeader()) {
            answer.run();
            return;
        }
        Machine twin = assignments.get(items.getFirst().part().span().partitions()[0]).replicas().stream()
                .filter(node -> !node.equals(source.node()) && !node.equals(source.leader()))
                .map(machines::get)
                .findFirst()
                .orElseThrow();
        long agedNanos = now + VOUCH_AGE_NANOS;
        replica.send(twin, () -> twin.send(replica, () -> replica.runAt(agedNanos, answer)));
    }

    private Result answer(PullProtocol.Part part) {
        long[] through = new long[part.span().after().length];
        Arrays.fill(through, Position.of(1, 1 + now / MICRO));
        BitSet proved = new BitSet();
        proved.set(0, through.length);
        return Result.of(new Answer(through, proved, false, Collections.nCopies(part.shardCount(), new byte[1])));
    }

    /** One thread, which runs nothing while its host has paused it. */
    private final class Machine {
        final String name;
        final Random pauses = new Random(random.nextLong());
        final double meanRunMillis;
        long pausedNanos;
        long resumesNanos;
        long freeNanos;

        /** The most robbed of 60 loses about three times the mean share. */
        Machine(String name, double meanShare) {
            this.name = name;
            double share = Math.min(0.4, meanShare * Math.exp(0.55 * pauses.nextGaussian() - 0.15));
            meanRunMillis = medianPauseMillis * Math.exp(pauseSpread * pauseSpread / 2) * (1 - share) / share;
            machines.put(name, this);
        }

        boolean isPaused() {
            while (resumesNanos <= now) {
                pausedNanos = resumesNanos + (long) (MILLI * meanRunMillis * pauses.nextExponential());
                resumesNanos = pausedNanos
                        + (long) (MILLI
                                * Math.min(300, medianPauseMillis * Math.exp(pauseSpread * pauses.nextGaussian())));
            }
            return pausedNanos < now;
        }

        void runAt(long nanos, Runnable work) {
            at(nanos, () -> {
                long startNanos = Math.max(freeNanos, isPaused() ? resumesNanos : now);
                if (startNanos > now) {
                    runAt(startNanos, work);
                } else {
                    work.run();
                }
            });
        }

        void work(long nanos) {
            freeNanos = Math.max(now, freeNanos) + nanos;
        }

        void send(Machine to, Runnable onArrival) {
            work(MESSAGE_NANOS);
            to.runAt(freeNanos + (to.equals(this) ? 0 : WIRE_NANOS), () -> {
                to.work(MESSAGE_NANOS);
                onArrival.run();
            });
        }
    }

    /** It keeps time as {@link Hub} does. */
    private final class SimulatedHub {
        final Machine machine;
        final Map<HubFeed.Key, HubFeed> feeds = new LinkedHashMap<>();
        final PullBuffer.Budget budget = new PullBuffer.Budget(1 << 30);
        final HedgeDelay delay = new HedgeDelay();
        long tickedNanos;
        long pollNanos = Long.MAX_VALUE;
        boolean isTickDue;

        SimulatedHub(Machine machine) {
            this.machine = machine;
        }

        void ask(Question question, Machine asker, Consumer<Result> hear) {
            HubFeed feed = feeds.computeIfAbsent(
                    keys.computeIfAbsent(question.pull(), HubFeed.Key::of),
                    key -> new HubFeed(key, LEADERS, budget, new NodeWatch(_ -> 0), now));
            feed.add(new HeldQuestion(
                    question, asker.name, LEADERS, now, result -> machine.send(asker, () -> hear.accept(result))));
            feed.reply(now, false);
            if (!feed.held().isEmpty() && !isTickDue) {
                isTickDue = true;
                machine.runAt(tickedNanos + TICK_NANOS, this::tick);
            }
        }

        void tick() {
            isTickDue = false;
            tickedNanos = now;
            feeds.values().forEach(HubFeed::tick);
            long beganNanos = now;
            int[] untilMedian = {0};
            untilMedian[0] = Math.ceilDiv(
                    advance(List.copyOf(feeds.values()), () -> {
                        if (--untilMedian[0] == 0) {
                            delay.record(now - beganNanos);
                        }
                    }),
                    2);
            pollBy(now + delay.nanos());
        }

        int advance(List<HubFeed> some, Runnable onAnswer) {
            Map<HubFeed.Source, List<HubFeed.Request>> calls = new LinkedHashMap<>();
            for (HubFeed feed : some) {
                feed.reply(now, false);
                for (HubFeed.Request request : feed.held().isEmpty()
                        ? List.<HubFeed.Request>of()
                        : feed.due(assignments, now, delay.nanos())) {
                    calls.computeIfAbsent(request.source(), _ -> new ArrayList<>())
                            .add(request);
                }
            }
            calls.forEach((source, requests) -> call(source, requests, onAnswer));
            return calls.size();
        }

        void call(HubFeed.Source source, List<HubFeed.Request> requests, Runnable onAnswer) {
            List<HubFeed.Item> items = requests.stream()
                    .flatMap(request -> request.items().stream())
                    .toList();
            leaderCalls += source.isLeader() ? 1 : 0;
            followerCalls += source.isLeader() ? 0 : 1;
            ownParts += (int) items.stream().filter(item -> item.only() != null).count();
            machine.send(
                    machines.get(source.node()),
                    () -> serve(machine, source, items, results -> {
                        onAnswer.run();
                        int from = 0;
                        for (HubFeed.Request request : requests) {
                            request.feed()
                                    .take(
                                            request,
                                            results.subList(
                                                    from, from + request.items().size()),
                                            now);
                            from += request.items().size();
                        }
                        advance(requests.stream().map(HubFeed.Request::feed).toList(), () -> {});
                    }));
        }

        void pollBy(long atNanos) {
            long due = Math.max(now + MILLI, atNanos);
            if (due < pollNanos) {
                pollNanos = due;
                machine.runAt(due, () -> {
                    if (pollNanos == due) {
                        poll();
                    }
                });
            }
        }

        void poll() {
            pollNanos = Long.MAX_VALUE;
            feeds.values().forEach(HubFeed::poll);
            advance(List.copyOf(feeds.values()), () -> {});
            Set<String> askers = new LinkedHashSet<>();
            for (HubFeed feed : feeds.values()) {
                for (HeldQuestion one : feed.held()) {
                    long everyNanos = Math.max(delay.nanos() / 2, (now - one.cameNanos) / 8);
                    if (now - one.noticedNanos >= everyNanos - MILLI) {
                        one.noticedNanos = now;
                        askers.add(one.asker);
                    }
                    pollBy(one.noticedNanos + everyNanos);
                }
            }
            for (String asker : askers) {
                Reader reader = readers.get(Integer.parseInt(asker.substring(1)));
                machine.send(reader.machine, () -> reader.choice.heard(machine.name, now));
            }
        }
    }

    private final class Reader {
        final Machine machine;
        final HubChoice choice;
        final HedgeDelay hubDelay = new HedgeDelay();
        final HedgeDelay ownerDelay = new HedgeDelay(2_500);

        Reader(Machine machine) {
            this.machine = machine;
            choice = new HubChoice(machine.name, new NodeWatch(_ -> 0), () -> {}, now);
        }

        long lateNanos() {
            return hubDelay.nanos() + 8 * MILLI;
        }
    }

    /** It keeps time as {@link Mirror} does. */
    private final class SimulatedMirror {
        final Reader reader;
        final HubChoice.Team team;
        final MirrorProtocol.Pull pull;
        final PullRounds rounds;
        List<Runnable> next = new ArrayList<>();
        List<Runnable> current = List.of();
        long beganNanos;
        long round;
        boolean isHalfDone;

        SimulatedMirror(Reader reader, int subject, HubChoice.Team team) {
            this.reader = reader;
            this.team = team;
            List<Column> columns = List.of(new Column(3, "k", ColumnType.BIGINT, true));
            pull = new MirrorProtocol.Pull(
                    EncodedSubject.of(
                            new Subject(subject / SHARDS, 1, 0, null, columns, 0, -1, subject % SHARDS, SHARDS)),
                    1,
                    0);
            long[] start = new long[LEADERS];
            Arrays.fill(start, Position.of(1, 0));
            rounds = new PullRounds(start, reader.choice);
            reader.machine.runAt(random.nextLong(100 * MILLI), this::keepUp);
        }

        void keepUp() {
            reader.machine.runAt(now + 100 * MILLI, this::keepUp);
            if (!rounds.isOpen() && (round == 0 || now - beganNanos >= 500 * MILLI)) {
                begin();
            }
        }

        void find(Runnable onAnswer) {
            next.add(onAnswer);
            if (!rounds.isOpen()) {
                begin();
            }
        }

        void begin() {
            current = next;
            next = new ArrayList<>();
            beganNanos = now;
            round = ++roundCount;
            isHalfDone = false;
            rounds.begin();
            pollIn(reader.lateNanos(), round);
            ask();
        }

        void pollIn(long nanos, long ofRound) {
            reader.machine.runAt(now + nanos, () -> {
                if (round == ofRound && rounds.isOpen()) {
                    pollIn(Math.max((now - beganNanos) / 8, reader.lateNanos() / 4), round);
                    ask();
                }
            });
        }

        void ask() {
            for (PullRounds.Ask ask : rounds.due(assignments, team, now, reader.lateNanos())) {
                questions++;
                Question question = new Question(pull, ask.span(), !current.isEmpty(), team.has(ask.hub()), round);
                SimulatedHub hub = hubs.get(ask.hub());
                reader.machine.send(hub.machine, () -> hub.ask(question, reader.machine, result -> hear(ask, result)));
            }
        }

        void hear(PullRounds.Ask ask, Result result) {
            if (!rounds.isOpen()) {
                reader.choice.heard(ask.hub(), now);
                return;
            }
            rounds.take(ask, result.answer(), now);
            if (!isHalfDone && !current.isEmpty() && rounds.isHalfDone()) {
                isHalfDone = true;
                reader.hubDelay.record(now - beganNanos);
            }
            if (rounds.isOpen()) {
                ask();
                return;
            }
            current.forEach(Runnable::run);
            if (!next.isEmpty()) {
                begin();
            }
        }
    }
}
