package io.tidewater.query.stage;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.query.engine.BatchStream;
import io.tidewater.spi.node.Peers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The pages of one read, from each node in turn. Each node prepares its next page while another's is being used. */
final class PieceRows implements BatchStream {
    private record Pending(String node, CompletableFuture<ReadProtocol.Page> page) {}

    private final List<ResultColumn> columns;
    private final Peers peers;
    private final Deadline deadline;
    private final Deque<Pending> pending = new ArrayDeque<>();
    private final Map<String, Long> openCursors = new ConcurrentHashMap<>();
    private final CompletableFuture<ReadProtocol.Page> cancelled = new CompletableFuture<>();

    PieceRows(List<ResultColumn> columns, Peers peers, Deadline deadline) {
        this.columns = columns;
        this.peers = peers;
        this.deadline = deadline;
    }

    void add(String node, ReadProtocol.Page first) {
        pending.add(new Pending(node, CompletableFuture.completedFuture(first)));
        if (first.cursor() != ReadProtocol.NO_MORE) {
            openCursors.put(node, first.cursor());
        }
    }

    @Override
    public List<ResultColumn> columns() {
        return columns;
    }

    @Override
    public @Nullable ColumnBatch next() {
        for (Pending next = pending.poll(); next != null; next = pending.poll()) {
            ReadProtocol.Page page = deadline.await(cancelled.applyToEither(next.page, arrived -> arrived));
            if (page.cursor() == ReadProtocol.NO_MORE) {
                openCursors.remove(next.node);
            } else {
                ReadProtocol.Cursor cursor = new ReadProtocol.Cursor(page.cursor());
                pending.add(new Pending(
                        next.node, peers.call(next.node, ReadProtocol.NEXT, cursor, deadline.remainingMillis())));
            }
            if (page.rows() != null) {
                return page.rows();
            }
        }
        return null;
    }

    @Override
    public void close() {
        cancelled.completeExceptionally(new TidewaterException(ErrorCode.UNAVAILABLE, "The read was cancelled"));
        openCursors.forEach((node, id) -> peers.send(node, ReadProtocol.CLOSE, new ReadProtocol.Cursor(id)));
        openCursors.clear();
    }
}
