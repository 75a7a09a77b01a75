package io.tidewater.reads.mirror;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.columns.vector.Bytes;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.reads.mirror.PullProtocol.Answer;
import io.tidewater.reads.mirror.PullProtocol.Part;
import io.tidewater.reads.mirror.PullProtocol.Result;
import io.tidewater.reads.mirror.PullProtocol.Span;
import io.tidewater.reads.rows.EntryExtractor;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.stage.PositionProver;
import io.tidewater.spi.stage.ProvedPositions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Gives hubs the new rows of the partitions that this node leads, or follows for a leader that is late. */
final class PullServer {
    /**
     * Of the log, and of entries, for one part. An answer that is cut short proves nothing, so these hold a few seconds of a full leader's
     * rows: with less, it could never prove its positions once its calls were slow. Reading so much takes some tens of milliseconds.
     */
    private static final long STEP_LOG_BYTES = 16 << 20;

    private static final long STEP_BYTES = 4 << 20;

    /** Once a reply has this much, its other parts get no entries. */
    private static final long MAX_REPLY_BYTES = 8 << 20;

    private static final long SURVIVAL_MILLIS = 1_000;
    private static final byte[] NO_ENTRIES = new byte[0];

    private final MirrorDependencies sources;
    private final PositionProver prover;
    private final EventExecutor loop;

    // Owned by the loop.

    private final Bytes entries = new Bytes();
    private final EntryExtractor.Buffers buffers = new EntryExtractor.Buffers();

    PullServer(MirrorDependencies sources, EventExecutor loop) {
        this.sources = sources;
        this.prover = new PositionProver(sources.node().nodeId(), sources.cluster(), sources.logs());
        this.loop = loop;
    }

    /** Any thread may call. */
    CompletableFuture<List<Result>> pull(PullProtocol.Parts call) {
        boolean isLeader = call.leader().equals(sources.node().nodeId());
        Map<Long, CompletableFuture<ProvedPositions>> byTable = new HashMap<>();
        AtomicLong replyBytes = new AtomicLong();
        List<CompletableFuture<Result>> results = new ArrayList<>(call.parts().size());
        for (Part part : call.parts()) {
            results.add(byTable.computeIfAbsent(
                            part.pull().encodedSubject().subject.tableId(), table -> prover.prove(table, call.leader()))
                    .thenComposeAsync(positions -> answer(part, positions, isLeader, replyBytes), this::runOnLoop)
                    .handle((answer, failure) -> failure == null ? Result.of(answer) : Result.failed(failure)));
        }
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
    }

    private CompletableFuture<Answer> answer(
            Part part, ProvedPositions positions, boolean isLeader, AtomicLong replyBytes) {
        PullLimit proof =
                PullLimit.of(part, positions, sources.cluster().state().incarnation(), isLeader);
        return sources.logs()
                .await(proof.mustHaveSurvived(), Level.REPLICATED, Deadline.afterMillis(SURVIVAL_MILLIS))
                .thenApplyAsync(
                        _ -> {
                            Answer answer = read(part, proof, replyBytes.get() >= MAX_REPLY_BYTES);
                            replyBytes.addAndGet(answer.sizeBytes());
                            return answer;
                        },
                        this::runOnLoop);
    }

    private Answer read(Part part, PullLimit proof, boolean isReplyFull) {
        Span span = part.span();
        long[] through = proof.through();
        PositionRanges.Builder ranges = new PositionRanges.Builder();
        for (int index = 0; index < through.length; index++) {
            ranges.add(span.partitions()[index], span.after()[index], through[index]);
        }
        PositionRanges wanted = ranges.build();
        if (wanted.isEmpty() || isReplyFull) {
            return answer(span.after(), proof, wanted.isEmpty(), Collections.nCopies(part.shardCount(), NO_ENTRIES));
        }
        EncodedSubject encodedSubject = part.pull().encodedSubject();

        entries.at = 0;
        try (HotRows rows = sources.hotTier().pin(encodedSubject.subject.tableId(), wanted, STEP_LOG_BYTES)) {
            PositionRanges covered = new EntryExtractor(encodedSubject.layout, buffers)
                    .addHot(rows, part.pull().since(), entries, STEP_BYTES);
            int range = 0;
            for (int index = 0; index < through.length; index++) {
                boolean isCovered = range < covered.size()
                        && covered.partition(range) == span.partitions()[index]
                        && covered.after(range) == span.after()[index];
                through[index] = isCovered ? covered.through(range++) : span.after()[index];
            }
            if (range == 0 || range < covered.size()) {
                throw new TidewaterException(ErrorCode.CUT_EXPIRED, "The mirror's next rows have left the hot tier");
            }
            return answer(
                    through,
                    proof,
                    covered.equals(wanted),
                    EntryExtractor.divide(encodedSubject.layout, entries, part.shardCount()));
        } finally {
            buffers.trim();
        }
    }

    private static Answer answer(long[] through, PullLimit proof, boolean isWhole, List<byte[]> byShard) {
        return new Answer(through, isWhole ? proof.proved() : new BitSet(), !isWhole, byShard);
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
