package io.tidewater.derived.read;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.derived.build.Handoff;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.piece.PieceSelection;
import io.tidewater.derived.store.Manifest;
import io.tidewater.derived.store.PieceOwners;
import io.tidewater.derived.store.StageId;
import io.tidewater.scan.task.PageWait;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.node.Peers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides one read of a view or index among the nodes, and sends each its <em>share</em>. Each gets different pieces
 * and ranges, so no row can come twice.
 */
final class PieceReadDispatcher {
    /** A search visits every piece, so a node with more than this gets several shares, which it reads side by side. */
    private static final long SEARCH_SHARE_BYTES = 384 << 20;

    private static final int MAX_SHARES_OF_NODE = 4;

    /** A failure that follows its pieces from node to node is not the nodes' fault. */
    private static final int MAX_FAILED_NODES = 8;

    record Asked(String node, ReadProtocol.Share share, CompletableFuture<ReadProtocol.Opened> reply) {
        /** It fails if the share was stale. */
        CompletableFuture<ReadProtocol.Page> firstPage() {
            return reply.thenApply(opened -> Objects.requireNonNull(opened.first()));
        }
    }

    private final StageDependencies parts;
    private final Peers peers;
    private final StageId stage;
    private final Cut cut;
    private final long[] ends;
    private long @Nullable [] limit;
    private final PieceSelection selection;
    private final Set<String> failed;
    private final Deadline deadline;

    /** @param failed the nodes to avoid, to which it adds */
    PieceReadDispatcher(
            StageDependencies parts,
            StageId stage,
            Manifest manifest,
            Cut cut,
            PieceSelection selection,
            Set<String> failed,
            Deadline deadline) {
        this.parts = parts;
        this.peers = parts.node().peers();
        this.stage = stage;
        this.cut = cut;
        // A piece of a layer may have rows of edits, for which an earlier cut has no position.
        this.ends = Arrays.copyOf(cut.positions(), Math.max(cut.positions().length, manifest.ends().length));
        this.limit = PositionRanges.upTo(manifest.ends()).liesWithin(ends) ? null : ends;
        this.selection = selection;
        this.failed = failed;
        this.deadline = deadline;
    }

    /** @param unassigned what no running node holds */
    record Tails(Map<String, PositionRanges> byNode, PositionRanges unassigned) {}

    /** Gives the ranges after the manifest's boundary to the holders of handoffs, and the rest to their leaders. */
    Tails divide(PositionRanges tail, List<Handoff> handoffs) {
        ClusterState state = parts.cluster().state();
        TablePlacement table = state.table(cut.tableId());
        Set<String> running =
                PieceOwners.of(state, failed, parts.node().nodeId()).running();
        Map<String, PositionRanges> byNode = new HashMap<>();
        PositionRanges rest = tail;
        for (Handoff handoff : handoffs) {
            PositionRanges handedOff = handoff.ranges().intersect(rest);
            if (!handedOff.isEmpty() && running.contains(handoff.holder())) {
                byNode.merge(handoff.holder(), handedOff, PositionRanges::plus);
                rest = rest.minus(handedOff);
                limit = ends;
            }
        }
        Map<String, PositionRanges.Builder> led = new HashMap<>();
        PositionRanges.Builder unassigned = new PositionRanges.Builder();
        for (int range = 0; range < rest.size(); range++) {
            // Nobody leads the partition of edits.
            String leader =
                    rest.partition(range) < table.assignments().size() ? table.leader(rest.partition(range)) : "";
            (running.contains(leader) ? led.computeIfAbsent(leader, _ -> new PositionRanges.Builder()) : unassigned)
                    .add(rest.partition(range), rest.after(range), rest.through(range));
        }
        led.forEach((node, ranges) -> byNode.merge(node, ranges.build(), PositionRanges::plus));
        return new Tails(byNode, unassigned.build());
    }

    /** Asks for the tails, and the owners for the saved pieces, newest first. */
    List<Asked> ask(Tails tails, List<Manifest.Entry> saved, long manifestVersion) {
        PieceOwners owners =
                PieceOwners.of(parts.cluster().state(), failed, parts.node().nodeId());
        List<Map<String, ReadProtocol.Share>> rounds = new ArrayList<>(List.of(new HashMap<>()));
        tails.byNode.forEach(
                (node, ranges) -> rounds.getFirst().put(node, new ReadProtocol.Share(ranges, List.of(), 0)));
        saved.reversed().stream().collect(Collectors.groupingBy(owners::of)).forEach((node, pieces) -> {
            List<List<Manifest.Entry>> divided = divide(pieces);
            for (int round = 0; round < divided.size(); round++) {
                if (round == rounds.size()) {
                    rounds.add(new HashMap<>());
                }
                ReadProtocol.Share known = rounds.get(round).get(node);
                PositionRanges own = known == null ? PositionRanges.EMPTY : known.tail();
                rounds.get(round).put(node, new ReadProtocol.Share(own, divided.get(round), 0));
            }
        });
        return rounds.stream()
                .flatMap(round -> ask(round, manifestVersion).stream())
                .toList();
    }

    /** How many shares one node's pieces make. */
    static int countFor(PieceSelection selection, List<Manifest.Entry> pieces) {
        if (selection.search() == null) {
            return 1;
        }
        long bytes = pieces.stream().mapToLong(Manifest.Entry::sizeBytes).sum();
        return Math.clamp(bytes / SEARCH_SHARE_BYTES, 1, Math.min(MAX_SHARES_OF_NODE, pieces.size()));
    }

    private List<List<Manifest.Entry>> divide(List<Manifest.Entry> pieces) {
        int count = countFor(selection, pieces);
        return IntStream.range(0, count)
                .mapToObj(share -> IntStream.iterate(share, at -> at < pieces.size(), at -> at + count)
                        .mapToObj(pieces::get)
                        .toList())
                .toList();
    }

    private List<Asked> ask(Map<String, ReadProtocol.Share> shares, long manifestVersion) {
        ReadProtocol.Plan plan = new ReadProtocol.Plan(
                stage, manifestVersion, limit, cut.floors().highest(), selection, deadline.remainingMillis());
        return peers.fanout().ask(ReadProtocol.OPEN, plan, shares, deadline).entrySet().stream()
                .map(reply ->
                        new Asked(reply.getKey(), Objects.requireNonNull(shares.get(reply.getKey())), reply.getValue()))
                .toList();
    }

    /** Gives other nodes the saved pieces that one has not finished. */
    void resume(List<Manifest.Entry> saved, int firstBlock, PieceRows rows) {
        PieceOwners owners =
                PieceOwners.of(parts.cluster().state(), failed, parts.node().nodeId());
        Map<String, ReadProtocol.Share> shares = new HashMap<>();
        saved.stream().collect(Collectors.groupingBy(owners::of)).forEach((node, pieces) -> {
            int block = pieces.getFirst().equals(saved.getFirst()) ? firstBlock : 0;
            shares.put(node, new ReadProtocol.Share(PositionRanges.EMPTY, pieces, block));
        });
        for (Asked asked : ask(shares, ReadProtocol.FINAL_PLAN)) {
            rows.add(asked.node, asked.share, asked.firstPage());
        }
    }

    /** Avoids a node from now on. It returns false if the read should fail instead. */
    boolean giveUp(String node) {
        failed.add(node);
        return !deadline.hasPassed()
                && !Thread.currentThread().isInterrupted()
                && failed.size() <= MAX_FAILED_NODES
                && !PieceOwners.of(parts.cluster().state(), failed, node)
                        .running()
                        .isEmpty();
    }

    CompletableFuture<ReadProtocol.Page> readOn(String node, long cursor) {
        return peers.call(node, ReadProtocol.NEXT, new ReadProtocol.Cursor(cursor), deadline.remainingMillis());
    }

    void end(String node, long cursor) {
        peers.send(node, ReadProtocol.CLOSE, new ReadProtocol.Cursor(cursor));
    }

    /** Fails if the node fails, freezes or is declared down. */
    <T> T await(String node, CompletableFuture<T> reply) {
        return PageWait.await(
                peers.fanout(),
                node,
                reply,
                deadline,
                () -> PieceOwners.of(parts.cluster().state(), Set.of(), node)
                        .running()
                        .contains(node));
    }
}
