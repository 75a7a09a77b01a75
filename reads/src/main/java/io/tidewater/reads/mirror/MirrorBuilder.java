package io.tidewater.reads.mirror;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.core.Cut;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.cluster.ClusterState;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a mirror. It copies another node's if it can. Otherwise only the subject's first owner loads it by a scan, which costs every
 * node work, and the others wait to copy that. The mirrors' thread owns it.
 *
 * <pre>
 * by a scan: get a plan --> follow from its cut --> weigh what comes --> load the rows up to that cut, and add what has come --> serve
 * </pre>
 */
final class MirrorBuilder implements MirrorMemory {
    /** The rate of new rows is measured for this long, to estimate the mirror's size, before anything is loaded. */
    private static final long TRIAL_MILLIS = 300;

    /** A round that has not ended lacks rows, so the mirror would seem to fit. */
    private static final long WEIGHING_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A load may pass over this many times the budget, in rows of other shards and partial rows that merge. */
    private static final int MAX_READ_BUDGETS = 4;

    /** What all of a node's builds use. */
    record Dependencies(
            MirrorDependencies sources,
            Puller puller,
            Executor loaders,
            LongSupplier maxBytes,
            BooleanSupplier hasRoom,
            LongAdder copies,
            LoadPlanner planner,
            LoadRunner loads) {}

    private final Dependencies dependencies;
    private final MirrorDependencies sources;
    private final EventExecutor loop;
    private final MirrorProtocol.Pull wanted;
    private final long roomBytes;
    private final boolean wasTooLarge;
    private final CompletableFuture<Optional<Mirror>> built = new CompletableFuture<>();
    private @Nullable LoadExchange exchange;
    private long expectedBytes;
    private @Nullable MirrorMemory stage;

    /** @param wasTooLarge whether its last mirror did not fit */
    MirrorBuilder(
            Dependencies dependencies, EncodedSubject encodedSubject, long since, long roomBytes, boolean wasTooLarge) {
        this.wasTooLarge = wasTooLarge;
        this.dependencies = dependencies;
        this.sources = dependencies.sources();
        this.loop = dependencies.puller().loop;
        this.wanted = new MirrorProtocol.Pull(
                encodedSubject, sources.cluster().state().incarnation(), since);
        this.roomBytes = roomBytes;
    }

    /** It is empty if the first owner's mirror is not ready to be copied. */
    CompletableFuture<Optional<Mirror>> start() {
        String self = sources.node().nodeId();
        ClusterState state = sources.cluster().state();
        List<String> owners = MirrorOwners.of(state, wanted.encodedSubject().subject);
        String first = owners.isEmpty() ? self : owners.getFirst();
        MirrorCopier copy = new MirrorCopier(
                sources.node().peers(),
                loop,
                wanted,
                MirrorOwners.donorsFor(self, wanted.encodedSubject().subject, state, ThreadLocalRandom.current()),
                first,
                roomBytes);
        if (first.equals(self)) {
            MirrorOwners.parentOf(state, wanted.encodedSubject().subject)
                    .map(parent -> MirrorOwners.of(state, parent))
                    .filter(former -> !former.isEmpty())
                    .ifPresent(copy::orFrom);
        }
        stage = copy;
        copy.start()
                .thenAccept(outcome -> {
                    MirrorCopier.Copied copied = outcome.copied();
                    if (copied != null) {
                        dependencies.copies().increment();
                        Mirror mirror = follow(copied.positions(), copied.since());
                        built.complete(Optional.of(mirror.serve(copied.rows())));
                    } else if (first.equals(self)) {
                        scan();
                    } else if (outcome.restMillis() > 0) {
                        throw new TidewaterException(ErrorCode.NOT_FOUND, "Node %s could not make it".formatted(first));
                    } else {
                        built.complete(Optional.empty());
                    }
                })
                .exceptionally(this::fail);
        return built;
    }

    /** The mirror's size as it was guessed from the rate of its rows, or 0. */
    long expectedBytes() {
        return expectedBytes;
    }

    boolean isLoading() {
        return exchange != null;
    }

    void tick() {
        if (stage instanceof Mirror mirror) {
            mirror.tick(Subject.ALWAYS);
            TidewaterException failure = mirror.failure();
            if (failure != null) {
                end(failure);
            }
        }
    }

    @Override
    public long sizeBytes() {
        return (exchange == null ? 0 : exchange.sizeBytes()) + (stage == null ? 0 : stage.sizeBytes());
    }

    @Override
    public void end(TidewaterException reason) {
        built.completeExceptionally(reason);
        if (exchange != null) {
            exchange.loaded.completeExceptionally(reason);
        }
        if (stage != null) {
            stage.end(reason);
        }
    }

    private Mirror follow(long[] positions, long since) {
        Mirror mirror = new Mirror(
                sources,
                dependencies.puller(),
                dependencies.hasRoom(),
                wanted.encodedSubject(),
                wanted.incarnation(),
                positions,
                since);
        stage = mirror;
        mirror.wantRound();
        return mirror;
    }

    private void scan() {
        dependencies
                .planner()
                .planFor(wanted)
                .whenComplete((_, failure) -> {
                    // No row has been read yet, so the next attempt need not wait.
                    if (failure != null
                            && TidewaterException.from(failure).code().isTransient()) {
                        built.complete(Optional.empty());
                    }
                })
                .thenComposeAsync(this::scan, loop)
                .exceptionallyAsync(this::fail, loop);
    }

    private CompletableFuture<Void> scan(LoadProtocol.Plan plan) {
        Cut cut = plan.cut();
        if (cut.schemaVersion() != wanted.encodedSubject().subject.schemaVersion() || built.isDone()) {
            throw new TidewaterException(ErrorCode.CUT_EXPIRED, "The table has been altered");
        }
        Mirror mirror = follow(cut.positions(), plan.since());
        CompletableFuture<Void> weighed = new CompletableFuture<>();
        loop.schedule(
                () -> mirror.find(new WaitingReads.Read(
                        new LookupKeys(wanted.encodedSubject(), new long[0], wanted.since()),
                        _ -> weighed.complete(null),
                        System.nanoTime() + WEIGHING_NANOS)),
                TRIAL_MILLIS,
                TimeUnit.MILLISECONDS);
        CompletableFuture<Void> judged =
                weighed.thenRun(() -> requireRoom(mirror)).exceptionally(this::fail);
        exchange = dependencies
                .loads()
                .join(
                        plan,
                        wanted.encodedSubject(),
                        MAX_READ_BUDGETS * dependencies.maxBytes().getAsLong(),
                        judged);
        return exchange.loaded
                .thenApplyAsync(mirror::addEarly, dependencies.loaders())
                .thenAcceptAsync(rows -> built.complete(Optional.of(mirror.serve(rows))), loop);
    }

    /** Spares a scan that could only fail. A shard of a young table fits for a while, though, and is divided by copies meanwhile. */
    private void requireRoom(Mirror mirror) {
        mirror.guessPacking();
        expectedBytes = mirror.expectedBytes(wanted.since());
        boolean isTried = wanted.encodedSubject().subject.shardCount() > 1 && !wasTooLarge;
        if (expectedBytes > roomBytes * (isTried ? MAX_READ_BUDGETS : 1)) {
            throw Mirrors.tooLarge();
        }
    }

    private @Nullable Void fail(Throwable problem) {
        end(TidewaterException.from(problem));
        return null;
    }
}
