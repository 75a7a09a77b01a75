package io.tidewater.lake.seal;

import io.tidewater.core.Deadline;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.node.Codecs;
import io.tidewater.spi.node.GroupMethod;
import io.tidewater.spi.node.Peers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * A node's seals on their way to the store. They take turns within their table, since they are committed in order, and large
 * ones with those of all tables. Any thread may call.
 */
public final class RunningUploads {
    /** Someone is likely to be waiting for a file as small as this. */
    static final long URGENT_BYTES = 4 << 20;

    /** If such a file is late, the store's latency is the likelier cause, and turns would only add to it. */
    private static final long TINY_BYTES = 256 << 10;

    private static final long ASK_MILLIS = 2_000;

    /** For a table's ID, the oldest basis among a node's uploads. */
    public static final GroupMethod<Long, Empty, Long> OLDEST_BASIS = new GroupMethod<>(
            340, "lake.uploads", Method.Lane.CONTROL, Codecs.LONG, Codecs.NOTHING, Codecs.LONG, false);

    private record OfTable(UploadTurns turns, List<Long> bases) {}

    private final LongSupplier clockMillis;
    private final UploadTurns large;

    /** Of the tables that have uploads. Guarded by this. */
    private final Map<Long, OfTable> tables = new HashMap<>();

    RunningUploads(LongSupplier clockMillis) {
        this.clockMillis = clockMillis;
        this.large = new UploadTurns(clockMillis);
    }

    /** Blocks, and asks every node. The seals of one that does not answer may be condemned, and are then made again. */
    public static long oldestBasis(Peers peers, ClusterState state, long tableId) {
        Map<String, Empty> asked = state.members().values().stream()
                .filter(member -> member.state() != Member.State.GONE)
                .collect(Collectors.toMap(Member::id, _ -> Empty.VALUE));
        return peers.fanout().ask(OLDEST_BASIS, tableId, asked, Deadline.afterMillis(ASK_MILLIS)).values().stream()
                .mapToLong(answer -> Deadline.awaitWithoutLimit(answer.exceptionally(_ -> Long.MAX_VALUE)))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    void serveOn(Peers peers) {
        peers.fanout().serve(OLDEST_BASIS, (tableId, _, _) -> CompletableFuture.completedFuture(oldestBasis(tableId)));
    }

    /** The file is named under {@code basis}, or a later version. */
    <T> T run(long tableId, long basis, long sizeBytes, Supplier<T> upload) {
        UploadTurns turns = enter(tableId, basis);
        try {
            return sizeBytes <= TINY_BYTES
                    ? upload.get()
                    : turns.run(sizeBytes, sizeBytes <= URGENT_BYTES ? upload : () -> large.run(sizeBytes, upload));
        } finally {
            leave(tableId, basis);
        }
    }

    synchronized boolean isNarrow() {
        return tables.values().stream().anyMatch(table -> table.turns().isNarrow());
    }

    private synchronized long oldestBasis(long tableId) {
        OfTable table = tables.get(tableId);
        return table == null ? Long.MAX_VALUE : Collections.min(table.bases());
    }

    private synchronized UploadTurns enter(long tableId, Long basis) {
        OfTable table =
                tables.computeIfAbsent(tableId, _ -> new OfTable(new UploadTurns(clockMillis), new ArrayList<>()));
        table.bases().add(basis);
        return table.turns();
    }

    private synchronized void leave(long tableId, Long basis) {
        tables.computeIfPresent(tableId, (_, table) -> {
            table.bases().remove(basis);
            return table.bases().isEmpty() ? null : table;
        });
    }
}
