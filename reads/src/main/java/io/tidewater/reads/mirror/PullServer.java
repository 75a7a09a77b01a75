package io.tidewater.reads.mirror;

import com.github.benmanes.caffeine.cache.Cache;
import io.netty.util.concurrent.EventExecutor;
import io.tidewater.columns.vector.Bytes;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.reads.rows.Extractor;
import io.tidewater.reads.rows.Subject;
import io.tidewater.scan.cache.Caches;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.stage.PositionProver;
import io.tidewater.spi.stage.ProvedPositions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Gives mirrors the new rows of the partitions that this node leads, or follows for a leader that is late. */
final class PullServer {
    /** Reading this much holds up the thread's other work for a millisecond or two. */
    private static final long STEP_BYTES = 2 << 20;

    private static final int MAX_STEPS_FOR_SHARD = 8;
    private static final long SURVIVAL_MILLIS = 1_000;
    private static final byte[] NO_ENTRIES = new byte[0];

    /** Shared extracts start this much earlier than the pull that makes them, since the shards' mirrors start at different times. */
    private static final long SHARED_SLACK_MICROS = TimeUnit.MINUTES.toMicros(2);

    private record Division(Topic whole, int shardCount) {}

    private final Sources sources;
    private final PositionProver prover;
    private final EventExecutor loop;
    private final LongAdder sharedAnswers;

    // Owned by the loop.

    private final Bytes entries = new Bytes();
    private final Extractor.Buffers buffers = new Extractor.Buffers();
    private final Cache<Division, Extracts> shared = Caches.ofCount(64);
    private final Extracts.Budget sharedBudget;

    PullServer(Sources sources, EventExecutor loop, LongAdder sharedAnswers) {
        this.sharedAnswers = sharedAnswers;
        this.sharedBudget = new Extracts.Budget(sharedBytes(sources.node()));
        this.sources = sources;
        this.prover = new PositionProver(sources.node().nodeId(), sources.cluster(), sources.logs());
        this.loop = loop;
    }

    /** What it takes of the mirrors' memory. */
    static long sharedBytes(NodeContext node) {
        return node.bytesFor(MemoryShare.MIRRORS) / 16;
    }

    /** A failure that is not transient means that the mirror cannot go on. */
    CompletableFuture<Rounds.Answer> pull(MirrorProtocol.Pull pull, MirrorProtocol.Part part) {
        long tableId = pull.topic().subject.tableId();
        return prover.prove(tableId, part.leader()).thenComposeAsync(proof -> pull(pull, part, proof), this::runOnLoop);
    }

    private CompletableFuture<Rounds.Answer> pull(
            MirrorProtocol.Pull pull, MirrorProtocol.Part part, ProvedPositions proof) {
        requireSameTable(pull, proof);
        List<Token.Mark> ofEarlierEpochs = new ArrayList<>();
        long[] through = proof.atLeast(part.partitions(), part.after());
        for (int index = 0; index < through.length; index++) {
            int partition = part.partitions()[index];
            long after = part.after()[index];
            // An operator's recovery can lose replicated rows, and only the leader knows where an epoch ended.
            if (through[index] != Rounds.NOT_GIVEN
                    && after != Position.NONE
                    && Position.epoch(after) != Position.epoch(proof.byPartition()[partition])) {
                if (part.leader().equals(sources.node().nodeId()) && after < through[index]) {
                    ofEarlierEpochs.add(new Token.Mark(pull.topic().subject.tableId(), partition, after));
                } else {
                    through[index] = Rounds.NOT_GIVEN;
                }
            }
        }
        return sources.logs()
                .await(ofEarlierEpochs, Level.REPLICATED, Deadline.afterMillis(SURVIVAL_MILLIS))
                .thenApplyAsync(_ -> read(pull, part, through), this::runOnLoop);
    }

    private void requireSameTable(MirrorProtocol.Pull pull, ProvedPositions proof) {
        if (sources.cluster().state().incarnation() != pull.incarnation() || proof.schemaVersion() == 0) {
            throw new TidewaterException(ErrorCode.NOT_LEADER, "This node does not know the table");
        }
        if (proof.schemaVersion() > pull.topic().subject.schemaVersion()) {
            throw new TidewaterException(ErrorCode.CUT_EXPIRED, "The table has been altered");
        }
    }

    private Rounds.Answer read(MirrorProtocol.Pull pull, MirrorProtocol.Part part, long[] through) {
        boolean isShared = pull.topic().subject.shardCount() > 1
                && part.leader().equals(sources.node().nodeId());
        Rounds.Answer answer = isShared ? readShared(pull, part, through) : null;
        sharedAnswers.add(answer == null ? 0 : 1);
        return answer == null ? readAlone(pull, part, through) : answer;
    }

    private Rounds.@Nullable Answer readShared(MirrorProtocol.Pull pull, MirrorProtocol.Part part, long[] through) {
        Subject subject = pull.topic().subject;
        Topic whole = pull.topic().whole();
        Extracts extracts = Caches.getOrCompute(
                shared,
                new Division(whole, subject.shardCount()),
                () -> new Extracts(whole.layout, subject.shardCount(), sharedBudget));
        long since = subject.earlier(pull.since(), SHARED_SLACK_MICROS);
        for (int index = 0; index < through.length; index++) {
            // A position that is only the mirror's own has not been proved here.
            if (through[index] > part.after()[index]) {
                extend(extracts, whole, part.partitions()[index], through[index], since);
            }
        }
        entries.at = 0;
        return extracts.answer(subject.shard(), pull.since(), part, through, entries);
    }

    private void extend(Extracts extracts, Topic whole, int partition, long through, long since) {
        long end = extracts.endFor(partition, through);
        if (end >= through) {
            return;
        }
        PositionRanges lacking = PositionRanges.of(partition, end, through);
        try (HotRows rows = sources.hotTier().pin(whole.subject.tableId(), lacking, STEP_BYTES)) {
            if (rows.covered().equals(lacking) && extract(whole, rows, since).equals(lacking)) {
                extracts.append(partition, through, since, entries);
            } else {
                extracts.restart(partition, through);
            }
        }
    }

    private PositionRanges extract(Topic topic, HotRows rows, long since) {
        entries.at = 0;
        try {
            return new Extractor(topic.layout, buffers).addHot(rows, since, entries, STEP_BYTES);
        } finally {
            buffers.trim();
        }
    }

    private Rounds.Answer readAlone(MirrorProtocol.Pull pull, MirrorProtocol.Part part, long[] through) {
        PositionRanges.Builder ranges = new PositionRanges.Builder();
        for (int index = 0; index < through.length; index++) {
            ranges.add(part.partitions()[index], part.after()[index], through[index]);
        }
        PositionRanges wanted = ranges.build();
        if (wanted.isEmpty()) {
            return new Rounds.Answer(through, true, NO_ENTRIES);
        }
        Subject subject = pull.topic().subject;
        // Most rows are of other shards and cost little, and a shard that is seldom read should not need several trips.
        long stepBytes = STEP_BYTES * Math.min(subject.shardCount(), MAX_STEPS_FOR_SHARD);
        try (HotRows rows = sources.hotTier().pin(subject.tableId(), wanted, stepBytes)) {
            PositionRanges covered = extract(pull.topic(), rows, pull.since());
            int range = 0;
            for (int index = 0; index < through.length; index++) {
                boolean isCovered = range < covered.size()
                        && covered.partition(range) == part.partitions()[index]
                        && covered.after(range) == part.after()[index];
                through[index] = isCovered ? covered.through(range++) : Math.min(through[index], part.after()[index]);
            }
            if (range == 0 || range < covered.size()) {
                throw new TidewaterException(ErrorCode.CUT_EXPIRED, "The mirror's next rows have left the hot tier");
            }
            return new Rounds.Answer(through, covered.equals(wanted), Arrays.copyOf(entries.array, entries.at));
        }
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
