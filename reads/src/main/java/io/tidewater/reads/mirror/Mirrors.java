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
        final MirrorDemand demand = new MirrorDemand(Threads.nowMillis());

        @Nullable
        Mirror serving;

        /** It replaces the other once it is loaded. */
        @Nullable
        MirrorBuilder building;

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

        boolean isUnread() {
            return building == null && serving != null && demand.isUnread(Threads.nowMillis());
        }

        Stream<MirrorMemory> holdings() {
            return Stream.of(building, serving).filter(Objects::nonNull);
        }

        long sizeBytes() {
            return holdings().mapToLong(MirrorMemory::sizeBytes).sum();
        }
    }

    private final EventExecutor loop;
    private final MirrorBuilder.Dependencies dependencies;
    private final MirrorDependencies sources;
    private final Map<EncodedSubject, Slot> slots = new HashMap<>();
    private volatile long usedBytes;
    private volatile long servingCount;
    private boolean ticking;

    Mirrors(MirrorDependencies sources, Puller puller, Executor loaders) {
        this.loop = puller.loop;
        this.sources = sources;
        puller.own.borrowFrom(() -> maxBytes() - usedBytes);
        this.dependencies = new MirrorBuilder.Dependencies(
                sources,
                puller,
                loaders,
                this::maxBytes,
                this::hasRoom,
                sources.node().metrics().counter("mirror_copies_total", "Mirrors that were copied from another node"),
                new LoadPlanner(sources, loop),
                new LoadRunner(sources, loop, loaders));
        sources.node()
                .peers()
                .serve(LoadProtocol.INVITE, (pull, _) -> CompletableFuture.completedFuture(joinScan(pull)));
        sources.node().metrics().gauge("mirror_bytes", "Memory in this node's mirrors", () -> usedBytes);
        sources.node().metrics().gauge("mirrors", "Mirrors that answer reads on this node", () -> servingCount);
    }

    /**
     * Counts a read of the rows from a time on, and gives the mirror that can answer it.
     *
     * @param owners see {@link MirrorDemand#read}
     * @return null if no mirror has them
     */
    @Nullable
    Mirror having(EncodedSubject encodedSubject, long since, int owners) {
        Slot slot = slots.get(encodedSubject);
        if (slot == null) {
            if (slots.size() >= MAX_SUBJECTS) {
                return null;
            }
            slot = new Slot();
            slots.put(encodedSubject, slot);
            keepTicking();
        }
        Mirror mirror = slot.serving;
        boolean served = mirror != null && mirror.failure() == null && since >= mirror.since();
        slot.demand.read(since, served, owners);
        return served ? mirror : null;
    }

    /** Its mirror from any time on, if there is one. No read is counted. */
    @Nullable
    Mirror serving(EncodedSubject encodedSubject) {
        Slot slot = slots.get(encodedSubject);
        Mirror mirror = slot == null ? null : slot.serving;
        return mirror != null && mirror.failure() == null ? mirror : null;
    }

    /** The memory that each subject's mirror takes or would take, as far as that is known. */
    Map<EncodedSubject, Long> neededBytes() {
        Map<EncodedSubject, Long> needed = new HashMap<>();
        slots.forEach((encodedSubject, slot) -> needed.put(encodedSubject, slot.neededBytes()));
        return needed;
    }

    /** A node that holds no log has twice the share, since the log's shares of its heap are larger than that and unused. */
    long maxBytes() {
        Member self = sources.cluster().state().members().get(sources.node().nodeId());
        int shares = self == null || self.roles().contains(Member.Role.INGEST) ? 1 : 2;
        return shares * sources.node().bytesFor(MemoryShare.MIRRORS) - Hub.bufferBytes(sources);
    }

    Stream<EncodedSubject> servedEncodedSubjects() {
        return slots.keySet().stream().filter(encodedSubject -> serving(encodedSubject) != null);
    }

    /** Copies an owner's mirror before any read asks for it. It completes once that serves, or has failed. */
    CompletableFuture<?> copyAhead(EncodedSubject encodedSubject) {
        Slot slot = slots.computeIfAbsent(encodedSubject, _ -> new Slot());
        keepTicking();
        // A copy goes back as far as its donor does, whatever time is asked for.
        return slot.holdings().findAny().isEmpty() && hasPlaceFor(slot)
                ? build(encodedSubject, slot, Long.MAX_VALUE)
                : CompletableFuture.completedFuture(null);
    }

    /** What a mirror gave was not enough for a read, which needs the rows from this time on. */
    void missed(EncodedSubject encodedSubject, long since) {
        Slot slot = slots.get(encodedSubject);
        if (slot != null) {
            slot.demand.miss(since);
        }
    }

    /** Whether the subject has no mirror here, but is about to. */
    boolean isComing(EncodedSubject encodedSubject) {
        Slot slot = slots.get(encodedSubject);
        return slot != null
                && slot.serving == null
                && (slot.building != null || (slot.demand.wantsMirror(Threads.nowMillis()) && hasPlaceFor(slot)));
    }

    /** Whether reads should wait for that. Those of a subject that has not fitted are on the general path already, and stay there. */
    boolean isWorthAwaiting(EncodedSubject encodedSubject) {
        Slot slot = slots.get(encodedSubject);
        return slot != null && !slot.demand.wasTooLarge() && isComing(encodedSubject);
    }

    /** For how long no further mirror of the subject will be made here. */
    int restMillis(EncodedSubject encodedSubject) {
        Slot slot = slots.get(encodedSubject);
        return slot == null ? 0 : slot.demand.restMillis(Threads.nowMillis());
    }

    /** Another shard's reads have paid for a scan. Returns whether this one is being built too. */
    private boolean joinScan(MirrorProtocol.Pull pull) {
        LoadPlanner.requireKnown(sources.cluster().state(), pull.encodedSubject().subject);
        if (slots.size() >= MAX_SUBJECTS) {
            return false;
        }
        Slot slot = slots.computeIfAbsent(pull.encodedSubject(), _ -> new Slot());
        keepTicking();
        long now = Threads.nowMillis();
        Mirror mirror = serving(pull.encodedSubject());
        boolean lacksRows = mirror == null || mirror.since() > pull.since();
        if (lacksRows
                && slot.building == null
                && slot.demand.restMillis(now) == 0
                && (mirror != null || servingCount < MirrorUsage.MAX_MIRRORS)) {
            slot.demand.miss(pull.since());
            build(pull.encodedSubject(), slot, slot.demand.beginAttempt(now));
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
            // What is not read goes first, and then what is still being built.
            Slot largest = Collections.max(
                    slots.values(),
                    Comparator.comparing(Slot::isUnread)
                            .thenComparing(slot -> slot.building != null)
                            .thenComparingLong(Slot::sizeBytes));
            TidewaterException reason = largest.isUnread()
                    ? new TidewaterException(ErrorCode.NOT_FOUND, "It is not read, and others need its memory")
                    : tooLarge();
            largest.holdings().findFirst().ifPresent(holding -> holding.end(reason));
        }
    }

    private boolean hasRoom() {
        return readBytes() <= maxBytes();
    }

    /** The others give way at the next tick. */
    private long readBytes() {
        return slots.values().stream()
                .filter(slot -> !slot.isUnread())
                .mapToLong(Slot::sizeBytes)
                .sum();
    }

    private long sizeBytes() {
        return slots.values().stream().mapToLong(Slot::sizeBytes).sum();
    }

    /** Returns whether the subject is still read. */
    private boolean tick(EncodedSubject encodedSubject, Slot slot, long now) {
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
            end(encodedSubject, slot, failure, slot.sizeBytes());
            slot.serving = null;
        } else if (serving != null) {
            serving.tick(slot.building != null ? Subject.ALWAYS : slot.demand.oldestWanted());
        }
        if (slot.building != null) {
            slot.building.tick();
        } else if (slot.demand.mayBeginAttempt(now) && hasPlaceFor(slot)) {
            build(encodedSubject, slot, slot.demand.beginAttempt(now));
        }
        return true;
    }

    private boolean hasPlaceFor(Slot wanting) {
        return (wanting.serving != null || servingCount < MirrorUsage.MAX_MIRRORS)
                && slots.values().stream().filter(slot -> slot.building != null).count() < MAX_BUILDS;
    }

    private CompletableFuture<?> build(EncodedSubject encodedSubject, Slot slot, long since) {
        MirrorBuilder builder = new MirrorBuilder(
                dependencies, encodedSubject, since, maxBytes() - readBytes(), slot.demand.wasTooLarge());
        slot.building = builder;
        return builder.start()
                .whenCompleteAsync(
                        (mirror, problem) -> {
                            slot.building = null;
                            slot.guess(builder.expectedBytes());
                            if (problem != null) {
                                end(
                                        encodedSubject,
                                        slot,
                                        TidewaterException.from(problem),
                                        Math.max(builder.sizeBytes(), builder.expectedBytes() / 2));
                            } else if (mirror.isEmpty()) {
                                slot.demand.cancelAttempt(Threads.nowMillis());
                            } else {
                                // The one before answers the reads that it has, and is then never asked again.
                                slot.serving = mirror.get();
                                slot.demand.completeAttempt(Threads.nowMillis());
                            }
                        },
                        loop);
    }

    private static void end(EncodedSubject encodedSubject, Slot slot, TidewaterException failure, long sizeBytes) {
        slot.guess(failure.code() == ErrorCode.TOO_LARGE ? 2 * sizeBytes : 0);
        if (failure.code() == ErrorCode.INTERNAL) {
            LOG.warn("A mirror of table {} has failed", encodedSubject.subject.tableId(), failure);
        } else {
            LOG.info("A mirror of table {} has ended: {}", encodedSubject.subject.tableId(), failure.getMessage());
        }
        if (failure.code().isTransient()) {
            slot.demand.setBack(Threads.nowMillis());
        } else {
            slot.demand.endAttempt(Threads.nowMillis(), failure.code() == ErrorCode.TOO_LARGE);
        }
    }

    static TidewaterException tooLarge() {
        return new TidewaterException(ErrorCode.TOO_LARGE, "Its rows do not fit");
    }
}
