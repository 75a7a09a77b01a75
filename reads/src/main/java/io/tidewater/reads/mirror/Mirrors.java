package io.tidewater.reads.mirror;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.core.Cut;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.reads.rows.RowsByKey;
import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.task.Threads;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's mirrors: it starts those that their reads pay for, and keeps them within a budget. One thread owns it. */
final class Mirrors {
    private static final Logger LOG = LoggerFactory.getLogger(Mirrors.class);
    private static final long TICK_MILLIS = 100;
    private static final int MAX_SUBJECTS = 256;
    private static final int MAX_MIRRORS = 32;
    private static final int MAX_BUILDS = 4;

    /** New rows are weighed for this long before anything is loaded. */
    private static final long TRIAL_MILLIS = 300;

    /** A load may pass over this many times the budget, in rows of other shards and partial rows that merge. */
    private static final int MAX_READ_BUDGETS = 4;

    /** A table may be younger than what its reads ask for, so only this much of it is taken for granted. */
    private static final double ASSUMED_SPAN_MILLIS = 300_000;

    private static final class Slot {
        final Demand demand = new Demand(Threads.nowMillis());
        final AtomicLong loadedBytes = new AtomicLong();
        boolean isBuilding;

        /** The owner whose root a mirror here would copy, or null if it would be a root itself. */
        @Nullable
        String upstream;

        @Nullable
        Mirror serving;

        /** It replaces the other once it is loaded. */
        @Nullable
        Mirror building;

        Stream<Mirror> mirrors() {
            return Stream.of(serving, building).filter(Objects::nonNull);
        }

        long sizeBytes() {
            return loadedBytes.get() + mirrors().mapToLong(Mirror::sizeBytes).sum();
        }
    }

    private final Sources sources;
    private final EventExecutor loop;
    private final Executor loaders;
    private final Puller puller;
    private final Loader loader;
    private final long maxBytes;
    private final Map<Topic, Slot> slots = new HashMap<>();
    private volatile long usedBytes;
    private volatile long servingCount;
    private boolean ticking;

    Mirrors(Sources sources, EventExecutor loop, Executor loaders) {
        this.sources = sources;
        this.loop = loop;
        this.loaders = loaders;
        this.puller = new Puller(sources, loop);
        this.loader = new Loader(sources);
        this.maxBytes = sources.node().bytesFor(MemoryShare.MIRRORS);
        sources.node().metrics().gauge("mirror_bytes", "Memory in this node's mirrors", () -> usedBytes);
        sources.node().metrics().gauge("mirrors", "Mirrors that answer reads on this node", () -> servingCount);
    }

    /**
     * Counts a read of the rows from a time on, and gives the mirror that can answer it.
     *
     * @param owners see {@link Demand#read}
     * @return null if no mirror has them
     */
    @Nullable
    Mirror having(Topic topic, long since, int owners, @Nullable String upstream) {
        Slot slot = slots.get(topic);
        if (slot == null) {
            if (slots.size() >= MAX_SUBJECTS) {
                return null;
            }
            slot = new Slot();
            slots.put(topic, slot);
            keepTicking();
        }
        slot.upstream = upstream;
        Mirror mirror = slot.serving;
        if (upstream == null && mirror instanceof BranchMirror) {
            mirror.end(new TidewaterException(ErrorCode.UNAVAILABLE, "This node has become an owner"));
        }
        boolean served = mirror != null && mirror.failure() == null && since >= mirror.since();
        slot.demand.read(since, served, owners);
        return served ? mirror : null;
    }

    /** What a mirror gave was not enough for a read, which needs the rows from this time on. */
    void missed(Topic topic, long since) {
        Slot slot = slots.get(topic);
        if (slot != null) {
            slot.demand.miss(since);
        }
    }

    /** For how long reads of the subject are sure to find no mirror here. */
    int restMillis(Topic topic) {
        Slot slot = slots.get(topic);
        return slot == null || slot.serving != null ? 0 : slot.demand.restMillis(Threads.nowMillis());
    }

    private void keepTicking() {
        if (!ticking && !slots.isEmpty()) {
            ticking = true;
            loop.schedule(this::tickAll, TICK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void tickAll() {
        ticking = false;
        keepTicking();
        long now = Threads.nowMillis();
        slots.entrySet().removeIf(entry -> !tick(entry.getKey(), entry.getValue(), now));
        usedBytes = slots.values().stream().mapToLong(Slot::sizeBytes).sum();
        servingCount =
                slots.values().stream().filter(slot -> slot.serving != null).count();
        if (usedBytes > maxBytes) {
            // What is still being built goes first.
            Slot largest = Collections.max(
                    slots.values(),
                    Comparator.<Slot, Boolean>comparing(slot -> slot.building != null)
                            .thenComparingLong(Slot::sizeBytes));
            Stream.of(largest.building, largest.serving)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .ifPresent(mirror -> mirror.end(tooLarge()));
        }
    }

    /** Returns whether the subject is still read. */
    private boolean tick(Topic topic, Slot slot, long now) {
        slot.demand.tick(now);
        if (slot.demand.isIdle(now)) {
            slot.mirrors()
                    .forEach(mirror -> mirror.end(new TidewaterException(ErrorCode.UNAVAILABLE, "It is not read")));
            return false;
        }
        Mirror serving = slot.serving;
        TidewaterException failure = serving == null ? null : serving.failure();
        if (failure != null) {
            slot.serving = null;
            end(topic, slot, failure);
        } else if (serving != null) {
            serving.tick(slot.isBuilding ? Subject.ALWAYS : slot.demand.oldestWanted());
        }
        if (slot.building != null) {
            slot.building.tick(Subject.ALWAYS);
        }
        if (!slot.isBuilding && slot.demand.wantsMirror(now) && hasPlaceFor(slot)) {
            build(topic, slot, slot.demand.beginAttempt(now));
        }
        return true;
    }

    private boolean hasPlaceFor(Slot wanting) {
        return (wanting.serving != null || servingCount < MAX_MIRRORS)
                && slots.values().stream().filter(slot -> slot.isBuilding).count() < MAX_BUILDS;
    }

    private void build(Topic topic, Slot slot, long since) {
        slot.isBuilding = true;
        String upstream = slot.upstream;
        CompletableFuture<Mirror> begun = upstream == null
                ? loader.chooseCut(topic.subject).thenApplyAsync(cut -> beginRoot(topic, slot, cut, since), loop)
                : CompletableFuture.completedFuture(
                        new BranchMirror(sources.node().peers(), puller, topic, since, upstream));
        begun.thenCompose(mirror -> {
                    slot.building = mirror;
                    mirror.wantRound();
                    return mirror.loaded;
                })
                .whenCompleteAsync(
                        (_, problem) -> {
                            if (problem == null) {
                                // The one before answers the reads that it has, and is then never asked again.
                                slot.serving = slot.building;
                                slot.demand.endAttempt(Threads.nowMillis(), false);
                            } else {
                                end(topic, slot, TidewaterException.from(problem));
                            }
                            slot.building = null;
                            slot.isBuilding = false;
                            slot.loadedBytes.set(0);
                        },
                        loop);
    }

    private Mirror beginRoot(Topic topic, Slot slot, Cut cut, long since) {
        if (cut.schemaVersion() != topic.subject.schemaVersion() || !slot.equals(slots.get(topic))) {
            throw new TidewaterException(ErrorCode.CUT_EXPIRED, "The table has been altered");
        }
        RootMirror mirror = new RootMirror(sources, puller, topic, cut, since);
        CompletableFuture<Void> weighed = new CompletableFuture<>();
        loop.schedule(() -> mirror.afterRound(since, _ -> weighed.complete(null)), TRIAL_MILLIS, TimeUnit.MILLISECONDS);
        long beganMillis = Threads.nowMillis();
        weighed.thenRun(() -> requireRoom(mirror, Threads.nowMillis() - beganMillis))
                .thenApplyAsync(
                        _ -> {
                            RowsByKey rows = loader.load(topic.layout, cut, since, (readBytes, keptBytes) -> {
                                slot.loadedBytes.set(keptBytes);
                                TidewaterException failure = mirror.failure();
                                if (failure != null || readBytes > MAX_READ_BUDGETS * maxBytes) {
                                    throw failure == null ? tooLarge() : failure;
                                }
                            });
                            mirror.addEarly(rows);
                            return rows;
                        },
                        loaders)
                .thenAcceptAsync(mirror::serve, loop)
                .exceptionallyAsync(
                        problem -> {
                            mirror.end(TidewaterException.from(problem));
                            return null;
                        },
                        loop);
        return mirror;
    }

    /** Guesses a table's size from the rate of its new rows, which spares a scan that could only fail. A view's rows merge. */
    private void requireRoom(Mirror mirror, long followedMillis) {
        Subject subject = mirror.topic.subject;
        if (subject.viewId() == 0 && mirror.since() != Subject.ALWAYS) {
            double spanMillis = System.currentTimeMillis() - (double) mirror.since() * subject.microsPerTime() / 1_000;

            double expectedBytes = mirror.sizeBytes() * Math.min(spanMillis, ASSUMED_SPAN_MILLIS) / followedMillis;
            // An entry's key is kept only once.
            if (expectedBytes * 2 / 3 > maxBytes - usedBytes) {
                throw tooLarge();
            }
        }
    }

    private static void end(Topic topic, Slot slot, TidewaterException failure) {
        if (failure.code() == ErrorCode.INTERNAL) {
            LOG.warn("A mirror of table {} has failed", topic.subject.tableId(), failure);
        } else {
            LOG.debug("A mirror of table {} has ended: {}", topic.subject.tableId(), failure.getMessage());
        }
        slot.demand.endAttempt(Threads.nowMillis(), failure.code() == ErrorCode.TOO_LARGE);
    }

    private static TidewaterException tooLarge() {
        return new TidewaterException(ErrorCode.TOO_LARGE, "Its rows do not fit");
    }
}
