package io.tidewater.reads.mirror;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.MirrorUsage;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's mirrors: it starts those that their reads pay for, and keeps them within a budget. One thread owns it. */
final class Mirrors {
    private static final Logger LOG = LoggerFactory.getLogger(Mirrors.class);
    private static final long TICK_MILLIS = 100;
    private static final int MAX_SUBJECTS = 256;
    private static final int MAX_BUILDS = 4;
    private static final long GUESS_MILLIS = 300_000;

    /** The guess from a shorter time can be ten times off. */
    private static final long WEIGHING_MILLIS = 3_000;

    private static final class Slot {
        final Demand demand = new Demand(Threads.nowMillis());

        @Nullable
        Mirror serving;

        /** It replaces the other once it is loaded. */
        @Nullable
        Builder building;

        /** What the subject was last thought to need, and when. */
        long guessedBytes;

        long guessedMillis;

        void guess(long bytes) {
            if (bytes > 0) {
                guessedBytes = bytes;
                guessedMillis = Threads.nowMillis();
            }
        }

        long neededBytes() {
            long guess = Threads.nowMillis() - guessedMillis < GUESS_MILLIS ? guessedBytes : 0;
            if (serving == null) {
                return Math.max(guess, building == null ? 0 : building.expectedBytes());
            }
            boolean isWeighed = serving.weighedMillis() >= WEIGHING_MILLIS;
            return Math.max(serving.sizeBytes(), isWeighed ? serving.expectedBytes(serving.since()) : guess);
        }

        Stream<Holding> holdings() {
            return Stream.of(building, serving).filter(Objects::nonNull);
        }

        long sizeBytes() {
            return holdings().mapToLong(Holding::sizeBytes).sum();
        }
    }

    private final EventExecutor loop;
    private final Builder.Tools tools;
    private final Sources sources;
    private final Map<Topic, Slot> slots = new HashMap<>();
    private volatile long usedBytes;
    private volatile long servingCount;
    private boolean ticking;

    Mirrors(Sources sources, Puller puller, Executor loaders) {
        this.loop = puller.loop;
        this.sources = sources;
        this.tools = new Builder.Tools(
                sources,
                puller,
                loaders,
                this::maxBytes,
                this::hasRoom,
                sources.node().metrics().counter("mirror_copies_total", "Mirrors that were copied from another node"),
                new LoadPlanner(sources, loop),
                new Loads(sources, loop, loaders));
        sources.node()
                .peers()
                .serve(LoadProtocol.INVITE, (pull, _) -> CompletableFuture.completedFuture(joinScan(pull)));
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
    Mirror having(Topic topic, long since, int owners) {
        Slot slot = slots.get(topic);
        if (slot == null) {
            if (slots.size() >= MAX_SUBJECTS) {
                return null;
            }
            slot = new Slot();
            slots.put(topic, slot);
            keepTicking();
        }
        Mirror mirror = slot.serving;
        boolean served = mirror != null && mirror.failure() == null && since >= mirror.since();
        slot.demand.read(since, served, owners);
        return served ? mirror : null;
    }

    /** Its mirror from any time on, if there is one. No read is counted. */
    @Nullable
    Mirror serving(Topic topic) {
        Slot slot = slots.get(topic);
        Mirror mirror = slot == null ? null : slot.serving;
        return mirror != null && mirror.failure() == null ? mirror : null;
    }

    /** The memory that each subject's mirror takes or would take, as far as that is known. */
    Map<Topic, Long> neededBytes() {
        Map<Topic, Long> needed = new HashMap<>();
        slots.forEach((topic, slot) -> needed.put(topic, slot.neededBytes()));
        return needed;
    }

    /** A node that holds no log has twice the share, since the log's shares of its heap are larger than that and unused. */
    long maxBytes() {
        Member self = sources.cluster().state().members().get(sources.node().nodeId());
        int shares = self == null || self.roles().contains(Member.Role.INGEST) ? 1 : 2;
        return shares * sources.node().bytesFor(MemoryShare.MIRRORS) - Hub.bufferBytes(sources.node());
    }

    Stream<Topic> servedTopics() {
        return slots.keySet().stream().filter(topic -> serving(topic) != null);
    }

    /** Copies an owner's mirror before any read asks for it. It completes once that serves, or has failed. */
    CompletableFuture<?> copyAhead(Topic topic) {
        Slot slot = slots.computeIfAbsent(topic, _ -> new Slot());
        keepTicking();
        // A copy goes back as far as its donor does, whatever time is asked for.
        return slot.holdings().findAny().isEmpty() && hasPlaceFor(slot)
                ? build(topic, slot, Long.MAX_VALUE)
                : CompletableFuture.completedFuture(null);
    }

    /** What a mirror gave was not enough for a read, which needs the rows from this time on. */
    void missed(Topic topic, long since) {
        Slot slot = slots.get(topic);
        if (slot != null) {
            slot.demand.miss(since);
        }
    }

    /** Whether the subject has no mirror here, but is about to. */
    boolean isComing(Topic topic) {
        Slot slot = slots.get(topic);
        return slot != null
                && slot.serving == null
                && (slot.building != null || (slot.demand.wantsMirror(Threads.nowMillis()) && hasPlaceFor(slot)));
    }

    /** For how long no further mirror of the subject will be made here. */
    int restMillis(Topic topic) {
        Slot slot = slots.get(topic);
        return slot == null ? 0 : slot.demand.restMillis(Threads.nowMillis());
    }

    /** Another shard's reads have paid for a scan. Returns whether this one is being built too. */
    private boolean joinScan(MirrorProtocol.Pull pull) {
        if (slots.size() >= MAX_SUBJECTS) {
            return false;
        }
        Slot slot = slots.computeIfAbsent(pull.topic(), _ -> new Slot());
        keepTicking();
        long now = Threads.nowMillis();
        Mirror mirror = serving(pull.topic());
        boolean lacksRows = mirror == null || mirror.since() > pull.since();
        if (lacksRows
                && slot.building == null
                && slot.demand.restMillis(now) == 0
                && (mirror != null || servingCount < MirrorUsage.MAX_MIRRORS)) {
            slot.demand.miss(pull.since());
            build(pull.topic(), slot, slot.demand.beginAttempt(now));
        }
        return slot.building != null && !slot.building.isLoading();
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
        usedBytes = sizeBytes();
        servingCount =
                slots.values().stream().filter(slot -> slot.serving != null).count();
        if (usedBytes > maxBytes()) {
            // What is still being built goes first.
            Slot largest = Collections.max(
                    slots.values(),
                    Comparator.<Slot, Boolean>comparing(slot -> slot.building != null)
                            .thenComparingLong(Slot::sizeBytes));
            largest.holdings().findFirst().ifPresent(holding -> holding.end(tooLarge()));
        }
    }

    private boolean hasRoom() {
        return sizeBytes() <= maxBytes();
    }

    private long sizeBytes() {
        return slots.values().stream().mapToLong(Slot::sizeBytes).sum();
    }

    /** Returns whether the subject is still read. */
    private boolean tick(Topic topic, Slot slot, long now) {
        slot.demand.tick(now);
        if (slot.demand.isIdle(now)) {
            slot.holdings()
                    .toList()
                    .forEach(holding -> holding.end(new TidewaterException(ErrorCode.UNAVAILABLE, "It is not read")));
            return false;
        }
        Mirror serving = slot.serving;
        TidewaterException failure = serving == null ? null : serving.failure();
        if (failure != null) {
            end(topic, slot, failure, slot.sizeBytes());
            slot.serving = null;
        } else if (serving != null) {
            serving.tick(slot.building != null ? Subject.ALWAYS : slot.demand.oldestWanted());
        }
        if (slot.building != null) {
            slot.building.tick();
        } else if (slot.demand.wantsMirror(now) && hasPlaceFor(slot)) {
            build(topic, slot, slot.demand.beginAttempt(now));
        }
        return true;
    }

    private boolean hasPlaceFor(Slot wanting) {
        return (wanting.serving != null || servingCount < MirrorUsage.MAX_MIRRORS)
                && slots.values().stream().filter(slot -> slot.building != null).count() < MAX_BUILDS;
    }

    private CompletableFuture<?> build(Topic topic, Slot slot, long since) {
        Builder builder = new Builder(tools, topic, since, maxBytes() - usedBytes);
        slot.building = builder;
        return builder.start()
                .whenCompleteAsync(
                        (mirror, problem) -> {
                            slot.building = null;
                            slot.guess(builder.expectedBytes());
                            if (problem != null) {
                                end(
                                        topic,
                                        slot,
                                        TidewaterException.from(problem),
                                        Math.max(builder.sizeBytes(), builder.expectedBytes() / 2));
                            } else if (mirror.isEmpty()) {
                                slot.demand.cancelAttempt(Threads.nowMillis());
                            } else {
                                // The one before answers the reads that it has, and is then never asked again.
                                slot.serving = mirror.get();
                                slot.demand.endAttempt(Threads.nowMillis(), false);
                            }
                        },
                        loop);
    }

    private static void end(Topic topic, Slot slot, TidewaterException failure, long sizeBytes) {
        slot.guess(failure.code() == ErrorCode.TOO_LARGE ? 2 * sizeBytes : 0);
        if (failure.code() == ErrorCode.INTERNAL) {
            LOG.warn("A mirror of table {} has failed", topic.subject.tableId(), failure);
        } else {
            LOG.info("A mirror of table {} has ended: {}", topic.subject.tableId(), failure.getMessage());
        }
        slot.demand.endAttempt(Threads.nowMillis(), failure.code() == ErrorCode.TOO_LARGE);
    }

    static TidewaterException tooLarge() {
        return new TidewaterException(ErrorCode.TOO_LARGE, "Its rows do not fit");
    }
}
