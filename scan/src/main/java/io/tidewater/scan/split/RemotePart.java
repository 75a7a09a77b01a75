package io.tidewater.scan.split;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.wire.Method;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.split.PartProtocol.Page;
import io.tidewater.scan.split.PartProtocol.Task;
import io.tidewater.spi.node.Peers;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** A coordinator's end of one run of a part. It starts when it is first read. */
final class RemotePart implements BatchStream {
    private final Peers peers;
    private final String node;
    private final Task task;
    private final List<ResultColumn> columns;
    private final Deadline deadline;
    private final Queue<ColumnBatch> batches = new ArrayDeque<>();
    private long received;
    private boolean isStarted;
    private boolean hasEnded;
    private boolean isTooLarge;
    private volatile boolean isClosed;

    RemotePart(Peers peers, String node, Task task, List<ResultColumn> columns, Deadline deadline) {
        this.peers = peers;
        this.node = node;
        this.task = task;
        this.columns = columns;
        this.deadline = deadline;
    }

    @Override
    public List<ResultColumn> columns() {
        return columns;
    }

    long runId() {
        return task.id();
    }

    /** Whether its node has said that it does not fit there. */
    boolean isTooLarge() {
        return isTooLarge;
    }

    @Override
    public @Nullable ColumnBatch next() {
        if (!isStarted) {
            isStarted = true;
            call(PartProtocol.START, task);
        }
        while (batches.isEmpty() && !hasEnded) {
            Page page = call(PartProtocol.NEXT, task.id());
            if (page.number() != received) {
                throw QueryErrors.of(ErrorCode.UNAVAILABLE, "Rows from node %s were lost on their way".formatted(node));
            }
            received += page.batches().size();
            batches.addAll(page.batches());
            hasEnded = page.isLast();
        }
        return batches.poll();
    }

    @Override
    public void close() {
        isClosed = true;
        peers.send(node, PartProtocol.CANCEL, task.id());
    }

    private <Q, R> R call(Method<Q, R> method, Q request) {
        if (isClosed) {
            throw QueryErrors.cancelled();
        }
        try {
            return deadline.await(peers.call(node, method, request, PartProtocol.CALL_MILLIS));
        } catch (TidewaterException e) {
            isTooLarge = QueryErrors.isDueToSize(e);
            throw e.code() == ErrorCode.TIMEOUT && !deadline.hasPassed()
                    ? QueryErrors.of(
                            ErrorCode.UNAVAILABLE, "Node %s stopped answering during the query".formatted(node))
                    : e;
        }
    }
}
