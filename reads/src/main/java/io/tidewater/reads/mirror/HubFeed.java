package io.tidewater.reads.mirror;

import io.tidewater.core.Problem;
import io.tidewater.reads.mirror.LedSets.Led;
import io.tidewater.reads.mirror.MirrorProtocol.Pull;
import io.tidewater.reads.mirror.PullProtocol.Answer;
import io.tidewater.reads.mirror.PullProtocol.Part;
import io.tidewater.reads.mirror.PullProtocol.Result;
import io.tidewater.reads.mirror.PullProtocol.Span;
import io.tidewater.spi.cluster.Assignment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A hub's work for one subject: it decides what to pull from which replica, and answers the mirrors of all shards. A question gets
 * entries from the {@link PullBuffer} and from any pull, but <b>proofs only from a pull that was made after a question of its round came</b>.
 *
 * <p>A mirror whose positions the buffer does not have, as after a change of hubs, gets a part of its own in the next pull. That ends
 * where the shared part does, so its next question fits. It does no I/O and reads no clock, and one thread owns it.
 */
final class HubFeed {
    private static final int FEW_LEADERS = 3;
    private static final int MAX_OVERLAP = 6;

    /**
     * A request has only so many parts for single questions. The others wait their turn.
     */
    private static final int MAX_OWN_PARTS = 16;

    /** So many questions at a time may ask followers by themselves. Each then lies between the buffer's entries. */
    private static final int MAX_APART = 8;

    /** A follower that takes this long, where vouching takes 30 ms, has no time to spare. */
    private static final long SLOW_FOLLOWER_NANOS = TimeUnit.MILLISECONDS.toNanos(120);

    private static final long FOLLOWERS_REST_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final int MAX_ROUNDS = 1_024;
    private static final BitSet NO_PROOFS = new BitSet();

    /** The mirrors that share a feed: those of one subject's shards. */
    record Key(EncodedSubject whole, int shardCount, long incarnation) {
        static Key of(Pull pull) {
            return new Key(
                    pull.encodedSubject().whole(), pull.encodedSubject().subject.shardCount(), pull.incarnation());
        }
    }

    /** A node, and the leader whose partitions it is asked for. It is that leader, or one of its followers. */
    record Source(String node, String leader) {
        boolean isLeader() {
            return node.equals(leader);
        }
    }

    /** @param only the one question that the part is for, or null if it is for the buffer and all */
    record Item(Part part, @Nullable HeldQuestion only) {}

    /**
     * @param lastQuestion the number of the last question that had come when this was made
     * @param overlaps whether it was made while its source had another
     * @param isAmidMove whether the leader had just left a partition unproved. Its followers then seldom can prove it either
     */
    record Request(
            HubFeed feed,
            Source source,
            long lastQuestion,
            List<Item> items,
            boolean overlaps,
            boolean isAmidMove,
            long madeNanos) {}

    final Key key;

    private final PullBuffer buffer;
    private final NodeWatch watch;
    private final EarliestTime earliest;
    private final LedSets leaders = new LedSets();
    private final LeaderPatience patience = new LeaderPatience();
    private final LeaderPace pace;
    private final List<HeldQuestion> held = new ArrayList<>();

    /** A source has one request at a time, beside a few that overlap, which bounds what waits for a frozen node. */
    private final Map<Source, Long> askedAtNanos = new HashMap<>();

    /** Those that have left a partition unproved, and so wait for the next tick or poll. */
    private final Set<Source> resting = new HashSet<>();

    /** The leaders whose last answer left a partition unproved. */
    private final Set<String> moving = new HashSet<>();

    private final Map<Source, Integer> overlaps = new HashMap<>();
    /**
     * For the rounds that have had a partial answer. If their next questions counted as new, each would come just after a slow leader's
     * next call had left, and none would ever get a proof.
     */
    private final SequencedMap<Long, Long> numbersByRound = new LinkedHashMap<>();

    private long lastQuestion;
    private long lastAdmitted;

    /** Whether many leaders are late. More questions to their followers would then make the cluster busier. */
    private boolean areManyLate;

    /** By leader, until when its followers are spared, since one was slow or could not vouch, as when the other is down. */
    private final Map<String, Long> sparedUntilNanos = new HashMap<>();

    private long questionNanos;

    HubFeed(Key key, int partitionCount, PullBuffer.Budget budget, NodeWatch watch, long nowNanos) {
        this.watch = watch;
        pace = new LeaderPace(nowNanos);
        this.key = key;
        buffer = new PullBuffer(partitionCount, budget);
        questionNanos = nowNanos;
        earliest = new EarliestTime(nowNanos);
    }

    /** Gives a question what the buffer has. Nothing is pulled for it before the next {@link #tick}. */
    void add(HeldQuestion one) {
        Long first = numbersByRound.get(one.question.round());
        one.number = first == null ? ++lastQuestion : first;
        questionNanos = one.cameNanos;
        held.add(one);
        if (!one.shares) {
            return;
        }
        earliest.note(one.question.pull().since(), one.cameNanos);
        one.readFrom(buffer);
    }

    /** Lets the questions that have come cause pulls. */
    void tick() {
        lastAdmitted = lastQuestion;
        resting.clear();
    }

    /** Lets the sources that gave nothing be asked again. */
    void poll() {
        resting.clear();
    }

    List<HeldQuestion> held() {
        return held;
    }

    boolean isIdle(long nowNanos) {
        return held.isEmpty() && askedAtNanos.isEmpty() && nowNanos - questionNanos > PullBuffer.KEEP_NANOS;
    }

    /** Answers the questions that have no more to wait for. */
    void reply(long nowNanos, boolean lacksMemory) {
        held.removeIf(one -> {
            boolean hasReplied = one.replyIfDue(nowNanos, lacksMemory);
            Long round = one.question.round();
            if (hasReplied && round != null && !one.cursor.open.isEmpty()) {
                numbersByRound.putLast(round, one.number);
                if (numbersByRound.size() > MAX_ROUNDS) {
                    numbersByRound.pollFirstEntry();
                }
            }
            return hasReplied;
        });
    }

    /** The requests to send now. Followers are asked too once their leader has failed, or is later than this. */
    List<Request> due(List<Assignment> current, long nowNanos, long lateNanos) {
        patience.setLeast(lateNanos);
        BitSet asked = new BitSet();
        BitSet open = new BitSet();
        for (HeldQuestion one : held) {
            if (one.number <= lastAdmitted) {
                asked.or(one.partitions);
                open.or(one.cursor.open);
            }
        }
        List<Request> requests = new ArrayList<>();
        List<Led> late = new ArrayList<>();
        List<Led> failed = new ArrayList<>();
        int leaderCount = 0;
        for (Led led : leaders.of(current)) {
            leaderCount += asked.intersects(led.partitions()) ? 1 : 0;
            if (open.intersects(led.partitions())) {
                Source own = new Source(led.leader(), led.leader());
                request(own, led.partitions(), nowNanos, requests);
                if (resting.contains(own)) {
                    failed.add(led);
                } else if (waitedNanos(led, nowNanos) >= patience.nanosFor(led.leader())) {
                    late.add(led);
                }
            }
        }
        boolean isBusy = pace.isBusy(leaderCount, nowNanos);
        areManyLate = isBusy || late.size() > Math.max(FEW_LEADERS, leaderCount / 3);
        failed.forEach(led -> askFollowers(led, current, nowNanos, lateNanos, requests));
        for (Led led : late) {
            if (!sparesFollowersOf(led.leader(), nowNanos)
                    || isGone(led.leader(), nowNanos)
                    || (!isBusy && silentNanos(led.leader(), nowNanos) >= 8 * lateNanos)) {
                askFollowers(led, current, nowNanos, lateNanos, requests);
            }
        }
        return requests;
    }

    /** Takes a result for each of a request's items. */
    void take(Request request, List<Result> results, long nowNanos) {
        if (request.source().isLeader()) {
            moving.remove(request.source().leader());
        }
        if (request.overlaps()) {
            overlaps.merge(request.source(), -1, Integer::sum);
        } else {
            askedAtNanos.remove(request.source());
        }
        for (int index = 0; index < results.size(); index++) {
            Item item = request.items().get(index);
            if (item.only() != null) {
                item.only().askedAlone.remove(request.source());
            }
            Answer answer = results.get(index).answer();
            Problem problem = results.get(index).problem();
            if (answer != null) {
                take(request, item, answer, nowNanos);
            } else if (problem != null
                    && request.source().isLeader()
                    && !problem.code().isTransient()) {
                refuse(item, problem);
            } else {
                resting.add(request.source());
            }
        }
        if (request.source().isLeader()) {
            patience.note(request.source().leader(), nowNanos - request.madeNanos());
            pace.note(request.source().leader(), nowNanos - request.madeNanos(), nowNanos);
        } else {
            judgeFollower(request, nowNanos);
        }
    }

    private void judgeFollower(Request request, long nowNanos) {
        boolean hasFailed = resting.contains(request.source());
        if (!request.isAmidMove() && (hasFailed || nowNanos - request.madeNanos() >= SLOW_FOLLOWER_NANOS)) {
            sparedUntilNanos.put(request.source().leader(), nowNanos + FOLLOWERS_REST_NANOS);
        }
        for (Item item : request.items()) {
            // The late leader would otherwise have to read for each of these alone.
            if (hasFailed && item.only() != null && item.only().askedAlone.isEmpty()) {
                item.only().apart.andNot(item.part().span().toSet());
            }
        }
    }

    private boolean sparesFollowersOf(String leader, long nowNanos) {
        return areManyLate || sparedUntilNanos.getOrDefault(leader, nowNanos) - nowNanos > 0;
    }

    private void take(Request request, Item item, Answer answer, long nowNanos) {
        Span span = item.part().span();
        long from = item.part().pull().since();
        if (!answer.hasMore() && answer.proved().cardinality() < span.after().length) {
            resting.add(request.source());
            if (request.source().isLeader()) {
                moving.add(request.source().leader());
            }
        }
        if (item.only() != null) {
            // The question may have had a partial answer meanwhile. Its next one then waits for the same rows.
            HeldQuestion only = item.only();
            for (HeldQuestion one : held) {
                if (one.asker.equals(only.asker) && one.shard() == only.shard()) {
                    offer(one, request, item, answer, 0);
                }
            }
            return;
        }
        BitSet partitions = span.toSet();
        if (request.source().isLeader()
                && answer.proved().cardinality() == span.after().length
                && Arrays.equals(buffer.next(partitions).after(), span.after())) {
            // The first answer that proves a question's partitions is taken, whoever else has been asked.
            held.stream()
                    .filter(one -> one.shares && cameBefore(one, request))
                    .forEach(one -> one.rejoin(partitions, buffer));
        }
        buffer.append(span, from, answer, nowNanos);
        for (HeldQuestion one : held) {
            if (one.shares && !one.apart.intersects(partitions) && one.awaitedOf(partitions) != null) {
                offer(one, request, item, answer, one.shard());
            }
        }
    }

    private static void offer(HeldQuestion one, Request request, Item item, Answer answer, int index) {
        one.offer(
                item.part().span(),
                item.part().pull().since(),
                answer.through(),
                cameBefore(one, request) ? answer.proved() : NO_PROOFS,
                answer.hasMore(),
                answer.entries().get(index));
    }

    private static boolean cameBefore(HeldQuestion one, Request request) {
        return one.number <= request.lastQuestion();
    }

    /** The buffer's positions may be at fault where a mirror's are not, so each gets a verdict of its own. */
    private void refuse(Item item, Problem problem) {
        if (item.only() != null) {
            item.only().refuse(item.part().span(), problem);
        } else {
            buffer.forget(item.part().span());
            held.forEach(one -> one.shares = false);
        }
    }

    private long silentNanos(String leader, long nowNanos) {
        return nowNanos - askedAtNanos.getOrDefault(new Source(leader, leader), nowNanos);
    }

    private boolean isGone(String leader, long nowNanos) {
        return watch.isGone(leader, silentNanos(leader, nowNanos), nowNanos);
    }

    /** A question may wait for two requests in turn, so half of its time counts. */
    private long waitedNanos(Led led, long nowNanos) {
        long waitedNanos = silentNanos(led.leader(), nowNanos);
        for (HeldQuestion one : held) {
            if (one.cursor.open.intersects(led.partitions())) {
                return Math.max(waitedNanos, (nowNanos - one.cameNanos) / 2);
            }
        }
        return waitedNanos;
    }

    /** A partition's followers take turns, in case one is the node that is late. */
    private void askFollowers(
            Led led, List<Assignment> current, long nowNanos, long lateNanos, List<Request> requests) {
        long turn = (nowNanos - held.getFirst().cameNanos) / (2 * lateNanos);
        Map<String, BitSet> byFollower = new TreeMap<>();
        led.partitions().stream().forEach(partition -> {
            List<String> others = new ArrayList<>(current.get(partition).replicas());
            others.remove(led.leader());
            if (!others.isEmpty()) {
                byFollower
                        .computeIfAbsent(others.get(Math.floorMod(turn, others.size())), _ -> new BitSet())
                        .set(partition);
            }
        });
        byFollower.forEach((node, followed) -> request(new Source(node, led.leader()), followed, nowNanos, requests));
    }

    private void request(Source source, BitSet partitions, long nowNanos, List<Request> requests) {
        // A follower takes about 30 ms to vouch. A question that waited for the last request's end would pay that
        // twice.
        boolean isOverlap = askedAtNanos.containsKey(source);
        boolean isBusy = sparesFollowersOf(source.leader(), nowNanos);
        if (resting.contains(source)
                || (isOverlap && (source.isLeader() || isBusy || overlaps.getOrDefault(source, 0) >= MAX_OVERLAP))) {
            return;
        }
        List<Item> items = new ArrayList<>();
        BitSet forAll = new BitSet();
        Source leader = new Source(source.leader(), source.leader());
        boolean readsMisses = !isOverlap
                && (source.isLeader() || !isBusy || resting.contains(leader) || isGone(source.leader(), nowNanos));
        boolean mayGoApart = !source.isLeader() && !isBusy;
        long placesApart = mayGoApart
                ? MAX_APART - held.stream().filter(one -> !one.apart.isEmpty()).count()
                : 0;
        for (HeldQuestion one : held) {
            BitSet awaited =
                    one.number <= lastAdmitted && !one.askedAlone.contains(source) ? one.awaitedOf(partitions) : null;
            if (awaited != null) {
                boolean goesApart =
                        mayGoApart && one.question.needsProof() && (!one.apart.isEmpty() || placesApart-- > 0);
                if (goesApart) {
                    one.apart.or(awaited);
                }
                if (goesApart || readsMisses) {
                    items.add(new Item(new Part(one.question.pull(), Span.of(awaited, one.cursor.positions), 1), one));
                }
                if (one.shares && !isOverlap) {
                    buffer.startAt(awaited, one.cursor.positions, nowNanos);
                    forAll.or(awaited);
                }
            }
        }
        if (!forAll.isEmpty()) {
            Span next = buffer.next(forAll);
            items.removeIf(item -> item.only() != null
                    && item.only().shares
                    && (source.isLeader() || !item.only().apart.intersects(forAll))
                    && Arrays.equals(item.part().span().after(), next.after()));
            Pull pull = new Pull(key.whole(), key.incarnation(), earliest.get());
            items.addFirst(new Item(new Part(pull, next, key.shardCount()), null));
        }
        items = items.subList(0, Math.min(items.size(), MAX_OWN_PARTS + (forAll.isEmpty() ? 0 : 1)));
        for (Item item : items) {
            if (item.only() != null) {
                item.only().askedAlone.add(source);
            }
        }
        if (!items.isEmpty()) {
            askedAtNanos.putIfAbsent(source, nowNanos);
            if (isOverlap) {
                overlaps.merge(source, 1, Integer::sum);
            }
            requests.add(new Request(
                    this, source, lastQuestion, items, isOverlap, moving.contains(source.leader()), nowNanos));
        }
    }
}
