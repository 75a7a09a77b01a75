package io.tidewater.query.stage;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.query.engine.BatchStream;
import io.tidewater.query.scan.Patience;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a view's or index's pieces at a cut, with this node as coordinator. Any thread may call, and calls block.
 *
 * <p>Pieces only ever spare work. Whatever they do not cover, because it is too new, because a piece passes the cut or
 * because a node is down, is named for the caller to compute from the table's rows.
 */
public final class PieceReader {
    private static final Logger LOG = LoggerFactory.getLogger(PieceReader.class);
    private static final int MAX_ATTEMPTS = 4;

    /** The rows stand for exactly the cut without the uncovered ranges. The caller closes them. */
    public record Read(BatchStream rows, PositionRanges uncovered) {}

    private final Neighbours parts;
    private final Function<StageId, @Nullable Stage> stages;
    private final LongAdder replans;

    PieceReader(Neighbours parts, Function<StageId, @Nullable Stage> stages) {
        this.parts = parts;
        this.stages = stages;
        this.replans = parts.node()
                .metrics()
                .counter("piece_read_replans_total", "Reads of views and search indexes that were planned again");
    }

    /** @param columns the selection's columns, as SQL should see them */
    public Read read(long storageId, Cut cut, Selection selection, List<ResultColumn> columns, Deadline deadline) {
        Stage stage = stages.apply(new StageId(cut.tableId(), storageId));
        Set<String> failed = new HashSet<>();
        for (int attempt = 1; stage != null && attempt <= MAX_ATTEMPTS; attempt++) {
            Manifest manifest = stage.state().manifest();
            if (manifest.floorMicros() > cut.retentionFloorMicros()) {
                break;
            }
            PieceRows rows = new PieceRows(columns, parts.node().peers(), deadline);
            Read read = null;
            try {
                read = new Attempt(stage, manifest, cut, selection, failed, deadline)
                        .run(rows, attempt == MAX_ATTEMPTS);
            } finally {
                if (read == null) {
                    rows.close();
                }
            }
            if (read != null) {
                return read;
            }
            replans.increment();
        }
        return withoutPieces(cut, columns, deadline);
    }

    /** Null if this node does not run the stage. */
    public @Nullable PieceKind kindOf(long tableId, long storageId) {
        Stage stage = stages.apply(new StageId(tableId, storageId));
        return stage == null ? null : stage.kind();
    }

    /** Leaves the whole cut to the caller. */
    public Read withoutPieces(Cut cut, List<ResultColumn> columns, Deadline deadline) {
        PositionRanges everything = PositionRanges.between(new long[cut.partitionCount()], cut.positions());
        return new Read(new PieceRows(columns, parts.node().peers(), deadline), everything);
    }

    /** One plan, from one manifest. Each node is asked for different pieces and ranges, so no row can come twice. */
    private final class Attempt {
        private final Stage stage;
        private final Manifest manifest;
        private final Cut cut;
        private final Selection selection;
        private final Set<String> failed;
        private final Deadline deadline;
        private final PositionRanges tail;
        private final List<Manifest.Entry> saved;

        Attempt(Stage stage, Manifest manifest, Cut cut, Selection selection, Set<String> failed, Deadline deadline) {
            this.stage = stage;
            this.manifest = manifest;
            this.cut = cut;
            this.selection = selection;
            this.failed = failed;
            this.deadline = deadline;
            this.tail = PositionRanges.between(manifest.boundary(), cut.positions());
            // If no row of a piece is wanted, then nothing made from a part of its ranges is wanted either.
            this.saved = manifest.pieces().stream()
                    .filter(piece -> selection.mayMatch(piece.bounds()))
                    .toList();
        }

        /** Null if it should be planned again. */
        @Nullable
        Read run(PieceRows rows, boolean isLast) {
            Map<String, ReadProtocol.Open> requests = plan(isLast ? ReadProtocol.FINAL_PLAN : manifest.version());
            Map<String, CompletableFuture<ReadProtocol.Opened>> replies = new HashMap<>();
            requests.forEach((node, request) -> replies.put(
                    node, parts.node().peers().call(node, ReadProtocol.OPEN, request, deadline.remainingMillis())));
            PositionRanges uncovered = tail;
            boolean whole = true;
            boolean stale = false;
            for (var entry : requests.entrySet()) {
                ReadProtocol.Open request = entry.getValue();
                ReadProtocol.Opened opened = await(entry.getKey(), Objects.requireNonNull(replies.get(entry.getKey())));
                if (opened == null) {
                    failed.add(entry.getKey());
                    whole &= request.saved().isEmpty();
                    continue;
                }
                rows.add(entry.getKey(), opened.first());
                if (!opened.tailCovered().minus(request.tail()).isEmpty()) {
                    throw new IllegalStateException(entry.getKey() + " answered for ranges that it was not asked for");
                }
                uncovered = uncovered.minus(opened.tailCovered()).plus(opened.savedLeftOut());
                Manifest newer = opened.newer();
                if (newer != null) {
                    stage.learn(newer);
                    stale = true;
                }
            }
            if (!whole) {
                stage.reloadManifest();
            }
            return whole && !stale ? new Read(rows, uncovered) : null;
        }

        private Map<String, ReadProtocol.Open> plan(long manifestVersion) {
            ClusterState state = parts.cluster().state();
            TablePlacement table = state.table(cut.tableId());
            Owners owners = Owners.of(state, failed, parts.node().nodeId());
            Map<String, List<Manifest.Entry>> savedByNode = saved.stream().collect(Collectors.groupingBy(owners::of));
            Map<String, PositionRanges.Builder> tailByNode = new HashMap<>();
            savedByNode.keySet().forEach(node -> tailByNode.put(node, new PositionRanges.Builder()));
            for (int range = 0; range < tail.size(); range++) {
                tailByNode
                        .computeIfAbsent(table.leader(tail.partition(range)), _ -> new PositionRanges.Builder())
                        .add(tail.partition(range), tail.after(range), tail.through(range));
            }
            tailByNode.keySet().removeIf(node -> !owners.running().contains(node) && !savedByNode.containsKey(node));
            long[] limit = cut.covers(manifest.boundary()) ? null : cut.positions();
            Map<String, ReadProtocol.Open> requests = new HashMap<>();
            tailByNode.forEach((node, ranges) -> requests.put(
                    node,
                    new ReadProtocol.Open(
                            stage.id(),
                            manifestVersion,
                            savedByNode.getOrDefault(node, List.of()),
                            limit,
                            ranges.build(),
                            cut.retentionFloorMicros(),
                            selection,
                            deadline.remainingMillis())));
            return requests;
        }

        /** Null if the node fails, freezes or is declared down. */
        private ReadProtocol.@Nullable Opened await(String node, CompletableFuture<ReadProtocol.Opened> reply) {
            try {
                return Patience.await(
                        parts.node().peers(),
                        node,
                        reply,
                        deadline,
                        () -> Owners.of(parts.cluster().state(), Set.of(), node)
                                .running()
                                .contains(node));
            } catch (TidewaterException e) {
                if (deadline.hasPassed() || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                LOG.debug("Reading pieces on {} failed", node, e);
                return null;
            }
        }
    }
}
