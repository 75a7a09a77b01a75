package io.tidewater.reads.mirror;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.reads.mirror.MirrorProtocol.Prospect;
import io.tidewater.reads.rows.Subject;
import io.tidewater.scan.ReadAdmission;
import io.tidewater.spi.node.HedgeDelay;
import io.tidewater.spi.node.Peers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Forwards each lookup to an owner of its shard, and also to the second owner if the first is slow. The mirrors' thread
 * owns it.
 */
final class ReadForwarder {
    /**
     * An owner says after this long that its round is late. A read needs the rest of one round and all of the next, and starts afresh
     * when it is sent again, so this is long.
     */
    static final long HOLD_NANOS = TimeUnit.SECONDS.toNanos(15);

    private static final long FIND_MILLIS = TimeUnit.NANOSECONDS.toMillis(HOLD_NANOS) + 5_000;

    /** Owners are probed after half of this, and left if that has no answer in the other half. */
    private static final long SILENT_MILLIS = 2_500;

    private static final int MAX_PARKED = ReadAdmission.MAX_READS;
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** In a cluster too small for second owners the general path is cheap, and a read takes it after this much more. */
    private static final long LONE_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** One shard of a subject, under one placement. */
    static final class Shard {
        final EncodedSubject encodedSubject;
        final List<String> owners;
        /** All of the subject's shards from before their number changed, whose owners are asked last. */
        final List<Shard> formerShards;

        /** Set once the placement has changed. The reads that wait here then start again. */
        boolean isOutdated;

        long restUntilNanos = System.nanoTime();

        /** Reads wait here while its owners cannot answer yet, but expect to. */
        private final Queue<WaitingReads.Read> parked = new ArrayDeque<>();

        private Prospect prospect = Prospect.NONE;

        Shard(EncodedSubject encodedSubject, List<String> owners, List<Shard> formerShards) {
            this.encodedSubject = encodedSubject;
            this.owners = owners;
            this.formerShards = formerShards;
        }

        /** Null if the keys lie in several, whose cuts would differ. */
        static @Nullable Shard of(long[] keys, List<Shard> all) {
            int shard = Subject.shardOf(keys[0], all.size());
            for (long key : keys) {
                if (Subject.shardOf(key, all.size()) != shard) {
                    return null;
                }
            }
            return all.get(shard);
        }
    }

    /** The shards of one subject that have parked reads. They are probed in turn, so that many cost no more than one does. */
    private static final class Parking {
        final Queue<Shard> shards = new ArrayDeque<>();
        /** Shards are loaded together and wait for the same leaders, so once one has answered, the others are likely to. */
        boolean hasAnswered;
    }

    private final Map<EncodedSubject, Parking> parkings = new HashMap<>();
    private final String self;
    private final Peers peers;
    private final EventExecutor loop;
    private final FallbackLimiter fallbackLimiter;
    private final BooleanSupplier isGeneralPathSlow;
    private final Consumer<WaitingReads.Read> startAgain;

    /** After this the shard's other owner is asked too. */
    private final HedgeDelay hedgeDelay = new HedgeDelay(SILENT_MILLIS);

    ReadForwarder(
            MirrorDependencies sources,
            EventExecutor loop,
            BooleanSupplier isGeneralPathSlow,
            Consumer<WaitingReads.Read> startAgain) {
        this.isGeneralPathSlow = isGeneralPathSlow;
        this.startAgain = startAgain;
        this.fallbackLimiter = new FallbackLimiter(
                () -> sources.cluster().state().readers().size(),
                () -> sources.cluster().state().members().size(),
                System.nanoTime());
        this.peers = sources.node().peers();
        this.loop = loop;
        this.self = sources.node().nodeId();
    }

    void run(Shard shard, WaitingReads.Read read) {
        dispatch(shard, read, false);
    }

    /** Whether one more read may leave a mirror that is late. */
    boolean mayFallBack() {
        return fallbackLimiter.tryPassLate(System.nanoTime());
    }

    private void dispatch(Shard shard, WaitingReads.Read read, boolean isProbe) {
        if (shard.prospect != Prospect.NONE && System.nanoTime() - read.untilNanos() >= 0) {
            read.listener().accept(null);
        } else if (mayLeave(shard.prospect, read)) {
            new ForwardedRead(shard, read, shard.prospect == Prospect.BUILDING).askNext();
        } else if (isProbe) {
            new ForwardedRead(shard, read, false).askNext();
        } else {
            park(shard, read);
        }
    }

    private boolean mayLeave(Prospect prospect, WaitingReads.Read read) {
        long now = System.nanoTime();
        return prospect == Prospect.NONE
                || now - read.untilNanos() >= 0
                || (prospect == Prospect.BUILDING && !isGeneralPathSlow.getAsBoolean() && fallbackLimiter.tryPass(now));
    }

    private void park(Shard shard, WaitingReads.Read read) {
        if (shard.parked.size() >= MAX_PARKED) {
            read.listener().accept(null);
        } else if (shard.parked.add(read) && shard.parked.size() == 1) {
            parkings.computeIfAbsent(shard.encodedSubject.whole(), this::newParking)
                    .shards
                    .add(shard);
        }
    }

    private Parking newParking(EncodedSubject whole) {
        loop.schedule(() -> retry(whole), RETRY_NANOS, TimeUnit.NANOSECONDS);
        return new Parking();
    }

    private void retry(EncodedSubject whole) {
        Parking parking = Objects.requireNonNull(parkings.remove(whole));
        Shard probed = parking.shards.remove();
        parking.shards.forEach(shard -> retry(shard, parking.hasAnswered));
        retry(probed, true);
    }

    /** @param probes whether its oldest read is sent in any case, to find out if the mirror is ready */
    private void retry(Shard shard, boolean probes) {
        List<WaitingReads.Read> waiting = List.copyOf(shard.parked);
        shard.parked.clear();
        if (shard.isOutdated) {
            waiting.forEach(startAgain);
            return;
        }
        for (int index = 0; index < waiting.size(); index++) {
            dispatch(shard, waiting.get(index), probes && index == 0);
        }
    }

    /** One read. The first owner to find its rows answers it. */
    private final class ForwardedRead {
        private final Shard shard;
        private final WaitingReads.Read read;

        /** Whether the {@link FallbackLimiter} has let it pass already. */
        private final boolean hasPassed;

        private final @Nullable Shard former;
        private final int ownerCount;
        private final int first;

        private final long beganNanos = System.nanoTime();
        private final List<String> awaited = new ArrayList<>(2);
        private int asked;
        private int refused;
        private int leastRestMillis = Integer.MAX_VALUE;
        private Prospect prospect = Prospect.NONE;
        private boolean done;
        private @Nullable Future<?> timer;

        ForwardedRead(Shard shard, WaitingReads.Read read, boolean hasPassed) {
            this.shard = shard;
            this.read = read;
            this.hasPassed = hasPassed;
            this.first = shard.owners.contains(self)
                    ? shard.owners.indexOf(self)
                    : ThreadLocalRandom.current().nextInt(2);
            this.former =
                    shard.formerShards.isEmpty() ? null : Shard.of(read.wanted().keys(), shard.formerShards);
            this.ownerCount = shard.owners.size() + (former == null ? 0 : former.owners.size());
        }

        void askNext() {
            cancelTimer();
            long leftNanos = read.untilNanos() - System.nanoTime();
            if (asked == ownerCount || (asked > 0 && leftNanos <= 0)) {
                leaveOrPark();
                return;
            }
            Shard next = former != null && asked >= shard.owners.size() ? former : shard;
            String owner = next.owners.get((first + asked++) % next.owners.size());
            long lateNanos = hedgeDelay.nanos();
            if (asked < ownerCount) {
                timer = loop.schedule(this::askNext, Math.min(lateNanos, leftNanos), TimeUnit.NANOSECONDS);
            } else if (asked == 1 && shard.encodedSubject.subject.shardCount() == 1) {
                timer = loop.schedule(
                        this::askNext, Math.min(lateNanos + LONE_WAIT_NANOS, leftNanos), TimeUnit.NANOSECONDS);
            } else {
                watchSoon();
            }
            LookupKeys wanted = new LookupKeys(
                    next.encodedSubject, read.wanted().keys(), read.wanted().since());
            awaited.add(owner);
            peers.call(owner, MirrorProtocol.FIND, wanted, FIND_MILLIS)
                    .whenCompleteAsync((reply, _) -> hear(owner, reply), loop);
        }

        private void leaveOrPark() {
            if ((hasPassed && prospect == Prospect.BUILDING) || mayLeave(prospect, read)) {
                end(null);
            } else {
                done = true;
                park(shard, read);
            }
        }

        private void watchSoon() {
            long leftNanos = read.untilNanos() - System.nanoTime();
            timer = loop.schedule(
                    this::watch,
                    Math.min(leftNanos, TimeUnit.MILLISECONDS.toNanos(SILENT_MILLIS / 2)),
                    TimeUnit.NANOSECONDS);
        }

        private void watch() {
            if (System.nanoTime() - read.untilNanos() >= 0) {
                end(null);
            } else if (awaited.stream().mapToLong(peers::silentMillis).min().orElse(0) >= SILENT_MILLIS / 2) {
                shard.prospect = prospect;
                leaveOrPark();
            } else {
                watchSoon();
            }
        }

        private void hear(String owner, MirrorProtocol.@Nullable Reply reply) {
            awaited.remove(owner);
            if (done) {
                return;
            }
            if (reply != null && reply.found() != null) {
                hedgeDelay.record(System.nanoTime() - beganNanos);
                Parking parking = shard.prospect == Prospect.NONE ? null : parkings.get(shard.encodedSubject.whole());
                if (parking != null) {
                    parking.hasAnswered = true;
                }
                shard.prospect = Prospect.NONE;
                end(reply.found());
                return;
            }
            leastRestMillis = Math.min(leastRestMillis, reply == null ? 0 : reply.restMillis());
            if (reply != null && reply.prospect().compareTo(prospect) > 0) {
                prospect = reply.prospect();
            }
            if (++refused == ownerCount) {
                shard.prospect = prospect;
                shard.restUntilNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(leastRestMillis);
            }
            if (refused == asked) {
                askNext();
            }
        }

        private void end(@Nullable LookupResult found) {
            done = true;
            cancelTimer();
            read.listener().accept(found);
        }

        private void cancelTimer() {
            if (timer != null) {
                timer.cancel(false);
            }
        }
    }
}
