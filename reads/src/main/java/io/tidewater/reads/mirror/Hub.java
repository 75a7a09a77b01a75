package io.tidewater.reads.mirror;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Empty;
import io.tidewater.reads.mirror.HubFeed.Request;
import io.tidewater.reads.mirror.HubFeed.Source;
import io.tidewater.reads.mirror.PullProtocol.Answer;
import io.tidewater.reads.mirror.PullProtocol.Part;
import io.tidewater.reads.mirror.PullProtocol.Parts;
import io.tidewater.reads.mirror.PullProtocol.Question;
import io.tidewater.reads.mirror.PullProtocol.Result;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.ReadPlacement;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.node.HeapBudget;
import io.tidewater.spi.node.HedgeDelay;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.node.SpareMemory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers mirrors' questions, this node's own or others'. It does what each subject's {@link HubFeed} decides, and puts all that they
 * want of one replica into one call. The mirrors' thread owns it.
 */
final class Hub {
    /** Shared pulls are at least this far apart, so that packets take a bounded share of a small machine. */
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final long MIN_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Of entries, and of positions. Without room for entries, questions are answered with what they have. */
    private static final long MAX_HELD_BYTES = 32 << 20;

    /** A call to a node that is gone is given up after this long, so that the next can take a detour. */
    private static final long GIVE_UP_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record Call(String node, long madeNanos) {}

    private final MirrorDependencies sources;
    private final Peers peers;
    private final EventExecutor loop;
    private final PullServer own;
    private final NodeWatch watch;
    private final Contact contact;
    private final IdentityHashMap<CompletableFuture<?>, Call> underWay = new IdentityHashMap<>();
    private final TickBatcher ticks;
    private final PullBuffer.Budget budget;
    private final HeapBudget positions;
    private final SpareMemory.Loan entries;
    private final Map<HubFeed.Key, HubFeed> feeds = new HashMap<>();

    /** After this a leader's followers are asked too. It follows each tick's median leader, since among many one is always slow. */
    private final HedgeDelay hedgeDelay = new HedgeDelay();

    private final LongAdder pulls;
    private final LongAdder followerAsks;
    private final LongAdder misses;
    private @Nullable Future<?> poll;
    private long pollNanos;
    private boolean isTickDue;
    private volatile boolean isSweepDue;
    private LongSupplier idleBytes = () -> 0;

    Hub(MirrorDependencies sources, EventExecutor loop, NodeWatch watch, Contact contact) {
        this.sources = sources;
        this.loop = loop;
        this.watch = watch;
        this.contact = contact;
        peers = sources.node().peers();

        ticks = new TickBatcher(loop);
        budget = new PullBuffer.Budget(bufferBytes(sources));
        own = new PullServer(sources, loop, budget);
        long halfBytes = sources.node().bytesFor(MemoryShare.QUESTIONS_AT_HUB) / 2;
        positions = sources.node().memory().newBudget(halfBytes, MAX_HELD_BYTES);
        entries = sources.node().memory().newSpare(halfBytes, MAX_HELD_BYTES).newLoan();
        Metrics metrics = sources.node().metrics();
        pulls = metrics.counter("mirror_pulls_total", "Calls for new rows that this node made to replicas");
        followerAsks =
                metrics.counter("mirror_follower_asks_total", "Questions put to a follower since its leader was late");
        misses = metrics.counter(
                "mirror_hub_misses_total", "Parts of pulls for one mirror that a hub's buffer could not serve");
        peers.serve(PullProtocol.PULL, (parts, _) -> {
            if (!isSweepDue) {
                loop.execute(this::sweepSoon);
            }
            return own.pull(parts);
        });
        peers.serve(PullProtocol.ASK, this::ask);
    }

    /** What it takes of the mirrors' memory. A hub that is no reader has little other use for that. */
    static long bufferBytes(MirrorDependencies sources) {
        ReadPlacement reads = sources.cluster().state().reads();
        String self = sources.node().nodeId();
        boolean isOnlyHub = reads.hubs().contains(self)
                && !reads.readers().isEmpty()
                && !reads.readers().contains(self);
        return sources.node().bytesFor(MemoryShare.MIRRORS) / (isOnlyHub ? 4 : 16);
    }

    /** Its buffers also take half of what the mirrors leave unused of their memory. */
    void borrowFrom(LongSupplier unusedBytes) {
        idleBytes = unusedBytes;
    }

    CompletableFuture<Answer> ask(Question question, String asker) {
        HubFeed.Key key = HubFeed.Key.of(question.pull());
        TablePlacement table = tableOf(key);
        if (table == null) {
            return CompletableFuture.failedFuture(
                    new TidewaterException(ErrorCode.UNAVAILABLE, "The hub does not know the table"));
        }
        long now = System.nanoTime();
        int partitionCount = table.assignments().size();
        HeapBudget.Claim claim = positions.newClaim();
        try {
            claim.resize(512 + 20L * partitionCount);
        } catch (TidewaterException e) {
            return CompletableFuture.failedFuture(e);
        }
        sweepSoon();
        HubFeed feed = feeds.computeIfAbsent(key, _ -> new HubFeed(key, partitionCount, budget, watch, now));
        CompletableFuture<Answer> reply = new CompletableFuture<>();
        feed.add(new HeldQuestion(question, asker, partitionCount, now, result -> {
            claim.close();
            if (result.problem() == null) {
                reply.complete(result.answer());
            } else {
                reply.completeExceptionally(result.problem().toException());
            }
        }));
        if (!question.needsProof()) {
            feed.reply(now, false);
        }
        if (!reply.isDone() && !isTickDue) {
            isTickDue = true;
            if (question.isShared()) {
                ticks.add(TICK_NANOS, this::tick);
            } else {
                // Its mirror has been paced already, and a timer would cost the round another turn of the loop.
                loop.execute(this::tick);
            }
        }
        return reply;
    }

    private void tick() {
        isTickDue = false;
        feeds.values().forEach(HubFeed::tick);
        long now = System.nanoTime();
        Map<Source, List<Request>> calls = advance(feeds.values(), now);
        int[] untilMedian = {Math.ceilDiv(calls.size(), 2)};
        calls.forEach((source, requests) -> call(source, requests, () -> {
            if (--untilMedian[0] == 0) {
                hedgeDelay.record(System.nanoTime() - now);
            }
        }));
        pollBy(now + hedgeDelay.nanos());
    }

    /** Answers the questions that can be, and gives what is to be pulled for the others. */
    private Map<Source, List<Request>> advance(Collection<HubFeed> some, long nowNanos) {
        long heldBytes = 0;
        for (HubFeed feed : feeds.values()) {
            for (HeldQuestion one : feed.held()) {
                heldBytes += one.sizeBytes();
            }
        }
        boolean isFull = !entries.tryResize(heldBytes);
        Map<Source, List<Request>> calls = new HashMap<>();
        for (HubFeed feed : some) {
            feed.reply(nowNanos, isFull);
            TablePlacement table = feed.held().isEmpty() ? null : tableOf(feed.key);
            if (table != null) {
                for (Request request : feed.due(table.assignments(), nowNanos, hedgeDelay.nanos())) {
                    calls.computeIfAbsent(request.source(), _ -> new ArrayList<>())
                            .add(request);
                }
            }
        }
        if (positions.usedBytes() == 0) {
            entries.tryResize(0);
            if (poll != null) {
                poll.cancel(false);
                poll = null;
            }
        }
        return calls;
    }

    private void goOn(Collection<HubFeed> some, long nowNanos) {
        advance(some, nowNanos).forEach((source, requests) -> call(source, requests, () -> {}));
    }

    private void call(Source source, List<Request> requests, Runnable onAnswer) {
        List<Part> all = new ArrayList<>();
        for (Request request : requests) {
            for (HubFeed.Item item : request.items()) {
                all.add(item.part());
                misses.add(item.only() != null && item.only().question.isShared() ? 1 : 0);
            }
        }
        pulls.increment();
        followerAsks.add(source.isLeader() ? 0 : 1);
        Parts parts = new Parts(source.leader(), all);
        boolean isSelf = source.node().equals(sources.node().nodeId());
        // This node's own rows are read once the other calls have left.
        CompletableFuture<List<Result>> call = isSelf
                ? CompletableFuture.completedFuture(parts).thenComposeAsync(own::pull, loop)
                : contact.calling(
                                source.node(),
                                peers.call(source.node(), PullProtocol.PULL, parts, PullProtocol.CALL_MILLIS))
                        .copy();
        underWay.put(call, new Call(source.node(), System.nanoTime()));
        call.whenCompleteAsync(
                (results, failure) -> {
                    underWay.remove(call);
                    onAnswer.run();
                    hear(requests, failure == null ? results : Collections.nCopies(all.size(), Result.failed(failure)));
                },
                loop);
    }

    private void hear(List<Request> requests, List<Result> results) {
        long now = System.nanoTime();
        List<HubFeed> heard = new ArrayList<>(requests.size());
        int from = 0;
        for (Request request : requests) {
            int to = from + request.items().size();
            request.feed().take(request, results.subList(from, to), now);
            heard.add(request.feed());
            from = to;
        }
        goOn(heard, now);
    }

    private void pollBy(long atNanos) {
        if (poll == null || atNanos - pollNanos < 0) {
            if (poll != null) {
                poll.cancel(false);
            }
            pollNanos = atNanos;
            poll = loop.schedule(
                    this::poll, Math.max(MIN_POLL_NANOS, atNanos - System.nanoTime()), TimeUnit.NANOSECONDS);
        }
    }

    /** Runs while questions are late: it asks followers, asks again where that failed, and tells the askers that this hub is alive. */
    private void poll() {
        poll = null;
        long now = System.nanoTime();
        feeds.values().forEach(HubFeed::poll);
        goOn(feeds.values(), now);
        Set<String> askers = new HashSet<>();
        for (HubFeed feed : feeds.values()) {
            for (HeldQuestion one : feed.held()) {
                // The leader of a partition that is failing over is not worth asking a hundred times a second.
                long everyNanos = Math.max(hedgeDelay.nanos() / 2, (now - one.cameNanos) / 8);
                if (now - one.noticedNanos >= everyNanos - MIN_POLL_NANOS) {
                    one.noticedNanos = now;
                    askers.add(one.asker);
                }
                pollBy(one.noticedNanos + everyNanos);
            }
        }
        askers.remove(sources.node().nodeId());
        askers.forEach(asker -> peers.send(asker, PullProtocol.WAITING, Empty.VALUE));
    }

    private void sweepSoon() {
        if (!isSweepDue) {
            isSweepDue = true;
            loop.schedule(this::sweep, 1, TimeUnit.SECONDS);
        }
    }

    private void sweep() {
        isSweepDue = false;
        long now = System.nanoTime();
        budget.resize(bufferBytes(sources) + Math.max(0, idleBytes.getAsLong()) / 2);
        budget.trim(now);
        underWay.forEach((answer, call) -> {
            long silentNanos = now - call.madeNanos();
            if (watch.isGone(call.node(), silentNanos, now) && silentNanos >= GIVE_UP_NANOS) {
                answer.completeExceptionally(new TidewaterException(ErrorCode.TIMEOUT, "The replica is silent"));
            }
        });
        feeds.values().removeIf(feed -> feed.isIdle(now));
        if (own.sweep(now) || !feeds.isEmpty() || budget.usedBytes() > 0) {
            sweepSoon();
        }
    }

    private @Nullable TablePlacement tableOf(HubFeed.Key key) {
        ClusterState state = sources.cluster().state();
        return state.incarnation() == key.incarnation()
                ? state.tables().get(key.whole().subject.tableId())
                : null;
    }
}
