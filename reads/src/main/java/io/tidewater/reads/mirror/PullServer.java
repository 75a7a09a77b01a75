package io.tidewater.reads.mirror;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.columns.vector.Bytes;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.reads.mirror.PullProtocol.Answer;
import io.tidewater.reads.mirror.PullProtocol.Part;
import io.tidewater.reads.mirror.PullProtocol.Result;
import io.tidewater.reads.rows.EntryExtractor;
import io.tidewater.reads.rows.RowLayout;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.stage.PositionProver;
import io.tidewater.spi.stage.ProvedPositions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/** Gives hubs the new rows of the partitions that this node leads, or follows for a leader that is late. */
final class PullServer {
    /**
     * Of the log, for one pass. An answer that is cut short proves nothing, so this holds a few seconds of a full leader's
     * rows: with less, it could never prove its positions once its calls were slow. Reading so much takes some tens of milliseconds.
     */
    private static final long STEP_LOG_BYTES = 16 << 20;

    private static final long SURVIVAL_MILLIS = 1_000;
    private static final Result NO_TIME =
            new Result(null, Problem.of(ErrorCode.OVERLOADED, "This follower has no time to stand in"));

    private final MirrorDependencies sources;
    private final PositionProver prover;
    private final EventExecutor loop;
    private final LongAdder readBytes;
    private final PullLoad load = new PullLoad(System.nanoTime());

    // Owned by the loop.

    private final PullBuffer.Budget budget;
    private final Map<HubFeed.Key, SharedPasses> passes = new HashMap<>();
    private final Bytes entries = new Bytes();
    private final EntryExtractor.Buffers buffers = new EntryExtractor.Buffers();

    PullServer(MirrorDependencies sources, EventExecutor loop, PullBuffer.Budget budget) {
        this.budget = budget;
        this.sources = sources;
        this.prover = new PositionProver(sources.node().nodeId(), sources.cluster(), sources.logs());
        this.loop = loop;
        readBytes = sources.node()
                .metrics()
                .counter("mirror_read_bytes_total", "Entries that this node has made from its log for mirrors");
    }

    /** Any thread may call. */
    CompletableFuture<List<Result>> pull(PullProtocol.Parts call) {
        boolean isLeader = call.leader().equals(sources.node().nodeId());
        if (!isLeader && !load.hasSpareTime(System.nanoTime())) {
            return CompletableFuture.completedFuture(
                    Collections.nCopies(call.parts().size(), NO_TIME));
        }
        Map<Long, CompletableFuture<ProvedPositions>> byTable = new HashMap<>();
        List<CompletableFuture<PullLimit>> limits = new ArrayList<>(call.parts().size());
        for (Part part : call.parts()) {
            limits.add(byTable.computeIfAbsent(
                            part.pull().encodedSubject().subject.tableId(), table -> prover.prove(table, call.leader()))
                    .thenComposeAsync(positions -> limitOf(part, positions, isLeader), this::runOnLoop));
        }
        return CompletableFuture.allOf(limits.toArray(CompletableFuture<?>[]::new))
                .handleAsync((_, _) -> answerAll(call.parts(), limits), this::runOnLoop);
    }

    /** Forgets the subjects that nobody asks for, and returns whether any is left. */
    boolean sweep(long nowNanos) {
        passes.values().removeIf(some -> some.isIdle(nowNanos));
        return !passes.isEmpty();
    }

    private CompletableFuture<PullLimit> limitOf(Part part, ProvedPositions positions, boolean isLeader) {
        PullLimit limit =
                PullLimit.of(part, positions, sources.cluster().state().incarnation(), isLeader);
        return sources.logs()
                .await(limit.mustHaveSurvived(), Level.REPLICATED, Deadline.afterMillis(SURVIVAL_MILLIS))
                .thenApply(_ -> limit);
    }

    private List<Result> answerAll(List<Part> parts, List<CompletableFuture<PullLimit>> limits) {
        long beganNanos = System.nanoTime();
        Result[] results = new Result[parts.size()];
        SharedPasses.Call call = new SharedPasses.Call(parts);
        for (int index = call.next(); index >= 0; index = call.next()) {
            try {
                results[index] =
                        Result.of(answer(parts.get(index), limits.get(index).join(), call));
            } catch (RuntimeException e) {
                results[index] = Result.failed(e);
            }
        }
        load.used(beganNanos, System.nanoTime());
        return List.of(results);
    }

    private Answer answer(Part part, PullLimit limit, SharedPasses.Call call) {
        long now = System.nanoTime();
        HubFeed.Key key = SharedPasses.keyOf(part);
        TablePlacement table =
                sources.cluster().state().tables().get(key.whole().subject.tableId());
        if (table == null) {
            throw new TidewaterException(ErrorCode.NOT_LEADER, "This node does not know the table");
        }
        return passes.computeIfAbsent(
                        key, _ -> new SharedPasses(table.assignments().size(), budget, now))
                .answer(part, limit, call, (wanted, since) -> read(key, wanted, since), now);
    }

    private SharedPasses.Pass read(HubFeed.Key key, PositionRanges wanted, long since) {
        RowLayout layout = key.whole().layout;
        entries.at = 0;
        try (HotRows rows = sources.hotTier().pin(key.whole().subject.tableId(), wanted, STEP_LOG_BYTES)) {
            PositionRanges covered =
                    new EntryExtractor(layout, buffers).addHot(rows, since, entries, SharedPasses.MAX_ANSWER_BYTES);
            if (!begins(covered, wanted)) {
                throw new TidewaterException(ErrorCode.CUT_EXPIRED, "The mirror's next rows have left the hot tier");
            }
            readBytes.add(entries.at);
            return new SharedPasses.Pass(covered, since, EntryExtractor.divide(layout, entries, key.shardCount()));
        } finally {
            buffers.trim();
        }
    }

    /** Whether there are covered ranges, and each is the start of a wanted one. */
    private static boolean begins(PositionRanges covered, PositionRanges wanted) {
        int range = 0;
        for (int index = 0; index < wanted.size() && range < covered.size(); index++) {
            if (covered.partition(range) == wanted.partition(index) && covered.after(range) == wanted.after(index)) {
                range++;
            }
        }
        return range > 0 && range == covered.size();
    }

    /** A proof that had to wait comes on the log's thread. */
    private void runOnLoop(Runnable work) {
        if (loop.inEventLoop()) {
            work.run();
        } else {
            loop.execute(work);
        }
    }
}
