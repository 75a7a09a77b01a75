package io.tidewater.lake.catalog;

import io.tidewater.core.Checksums;
import io.tidewater.core.Deadline;
import io.tidewater.core.Rendezvous;
import io.tidewater.core.Since;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.table.StoredObject;
import io.tidewater.spi.task.FailureTracker;
import io.tidewater.spi.task.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Passes {@link DefinitionCopies} between nodes, so that nobody needs the store for a change that is in force. Calls block. */
public final class PeerCopies implements DefinitionCopies.Others {
    static final int LEVEL = 8;

    private static final int PIECE_BYTES = 1 << 20;
    private static final long PIECE_MILLIS = 2_000;
    private static final long SILENT_MILLIS = 1_000;
    private static final int MAX_KEEPERS_ASKED = 3;

    record Range(StoredObject object, int offset) {}

    /** It is empty if the node has no copy. */
    @SuppressWarnings("ArrayRecordComponent")
    record Piece(byte[] bytes) {}

    record Offer(StoredObject object, String holder) {}

    @Since(LEVEL)
    private static final Method<Range, Piece> READ =
            Method.of(371, "lake.readCopy", Method.Lane.BULK, Range.class, Piece.class);

    @Since(LEVEL)
    private static final Method<Offer, Empty> KEEP =
            Method.of(372, "lake.keepCopy", Method.Lane.BULK, Offer.class, Empty.class);

    private final NodeContext node;
    private final Cluster cluster;

    private PeerCopies(NodeContext node, Cluster cluster) {
        this.node = node;
        this.cluster = cluster;
    }

    public static void connect(DefinitionCopies copies, NodeContext node, Cluster cluster, Threads threads) {
        PeerCopies peers = new PeerCopies(node, cluster);
        copies.shareWith(peers);
        node.peers()
                .serve(
                        READ,
                        (range, _) ->
                                threads.supply(() -> new Piece(copies.piece(range.object, range.offset, PIECE_BYTES))));
        node.peers().serve(KEEP, (offer, _) -> threads.supply(() -> peers.accept(offer, copies)));
    }

    private Empty accept(Offer offer, DefinitionCopies copies) {
        try {
            copies.keepAhead(
                    offer.object, fetchFrom(offer.holder, offer.object).orElseGet(() -> copies.fetch(offer.object)));
            return Empty.VALUE;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void spread(StoredObject object, int disks, Deadline deadline) {
        int wanted = disks;
        long millis = PIECE_MILLIS * (1 + object.sizeBytes() / PIECE_BYTES);
        for (String keeper : holdersOf(object).stream().limit(MAX_KEEPERS_ASKED).toList()) {
            if (wanted == 0 || deadline.hasPassed()) {
                return;
            }
            try {
                // The change itself must still have time.
                long patienceMillis = Math.min(millis, deadline.remainingMillis() / 4);
                deadline.await(node.peers().call(keeper, KEEP, new Offer(object, node.nodeId()), patienceMillis));
                wanted--;
            } catch (TidewaterException e) {
                FailureTracker.report("Giving node %s a copy of %s".formatted(keeper, object.key()), e);
            }
        }
    }

    @Override
    public Optional<byte[]> fetch(StoredObject object) {
        for (String holder : holdersOf(object)) {
            Optional<byte[]> bytes = fetchFrom(holder, object);
            if (bytes.isPresent()) {
                return bytes;
            }
        }
        return Optional.empty();
    }

    private Optional<byte[]> fetchFrom(String holder, StoredObject object) {
        byte[] bytes = new byte[object.sizeBytes()];
        try {
            for (int offset = 0; offset < bytes.length; offset += PIECE_BYTES) {
                CompletableFuture<Piece> call =
                        node.peers().call(holder, READ, new Range(object, offset), PIECE_MILLIS);
                byte[] piece = Deadline.afterMillis(2 * PIECE_MILLIS).await(call).bytes;
                if (piece.length != Math.min(PIECE_BYTES, bytes.length - offset)) {
                    return Optional.empty();
                }
                System.arraycopy(piece, 0, bytes, offset, piece.length);
            }
        } catch (TidewaterException e) {
            FailureTracker.report("Asking node %s for %s".formatted(holder, object.key()), e);
            return Optional.empty();
        }
        return Checksums.crc32c(bytes) == object.checksum() ? Optional.of(bytes) : Optional.empty();
    }

    /** The other running nodes, in the order in which they are given a copy. Silent ones come last. */
    private List<String> holdersOf(StoredObject object) {
        if (cluster.featureLevel() < LEVEL) {
            return List.of();
        }
        return cluster.state().members().values().stream()
                .filter(member -> member.state().isRunning() && !member.id().equals(node.nodeId()))
                .map(Member::id)
                .collect(Collectors.toMap(id -> id, id -> node.peers().silentMillis(id) > SILENT_MILLIS))
                .entrySet()
                .stream()
                .sorted(Map.Entry.<String, Boolean>comparingByValue()
                        .thenComparing(Map.Entry::getKey, Rendezvous.orderFor(object.key())))
                .map(Map.Entry::getKey)
                .toList();
    }
}
