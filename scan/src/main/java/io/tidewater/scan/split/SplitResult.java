package io.tidewater.scan.split;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.task.Part;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The rows of all parts, in no order. A part's rows are spooled, and reach the reader only once they are whole. So a part that is lost
 * at any moment can run again, and no row is given twice.
 */
public final class SplitResult implements BatchStream {
    private static final long RETRY_MILLIS = 500;

    private final Engine engine;
    private final List<ResultColumn> columns;
    private final BiFunction<String, Part, RemotePart> connect;
    private final Deadline deadline;
    private final SpreadRows spread;
    private final int nodeCount;

    // Guarded by this.
    private final PartQueue queue;
    private final Deque<Engine.Spool> whole = new ArrayDeque<>();
    private final Set<RemotePart> running = new HashSet<>();
    private final Map<String, Integer> partsByNode = new TreeMap<>();
    private @Nullable BatchStream reading;
    private @Nullable TidewaterException failure;
    private int reruns;

    SplitResult(
            Engine engine,
            List<ResultColumn> columns,
            List<Part> parts,
            List<String> nodes,
            BiFunction<String, Part, RemotePart> connect,
            SpreadRows spread,
            Deadline deadline) {
        this.spread = spread;
        this.engine = engine;
        this.columns = columns;
        this.connect = connect;
        this.deadline = deadline;
        nodeCount = nodes.size();
        queue = new PartQueue(parts, nodes);
    }

    /** For EXPLAIN ANALYZE. */
    public synchronized String summary() {
        return "parts by node: %s; %s ran again".formatted(partsByNode, reruns);
    }

    @Override
    public List<ResultColumn> columns() {
        return columns;
    }

    @Override
    public synchronized @Nullable ColumnBatch next() {
        while (failure == null) {
            if (!whole.isEmpty()) {
                reading = reading == null ? whole.getFirst().read() : reading;
                ColumnBatch batch = reading.next();
                if (batch != null) {
                    return batch;
                }
                reading = null;
                whole.removeFirst().close();
                notifyAll();
            } else if (queue.isDone()) {
                return null;
            } else {
                awaitChange();
            }
        }
        throw failure;
    }

    @Override
    public void close() {
        fail(QueryErrors.cancelled());
    }

    /** Gives one node its parts, one after another. */
    void drive(String node) {
        for (RemotePart part = take(node); part != null; part = take(node)) {
            try {
                finished(node, part, engine.materialize(part));
            } catch (RuntimeException | Error e) {
                failed(node, part, TidewaterException.from(e));
                LockSupport.parkNanos(part.isTooLarge() ? 0 : TimeUnit.MILLISECONDS.toNanos(RETRY_MILLIS));
            }
        }
    }

    /** No part starts while the reader is behind. */
    private synchronized @Nullable RemotePart take(String node) {
        while (failure == null && queue.uses(node)) {
            Part next = whole.size() > nodeCount ? null : queue.take(node);
            if (next != null) {
                RemotePart part = connect.apply(node, next);
                running.add(part);
                spread.begun(part.runId());
                return part;
            }
            awaitChange();
        }
        return null;
    }

    private synchronized void finished(String node, RemotePart part, Engine.Spool rows) {
        running.remove(part);
        if (failure != null) {
            rows.close();
            return;
        }
        spread.finished(part.runId());
        whole.add(rows);
        queue.finished(node);
        partsByNode.merge(node, 1, Integer::sum);
        notifyAll();
    }

    private synchronized void failed(String node, RemotePart part, TidewaterException cause) {
        running.remove(part);
        reruns++;
        // The coordinator has found the tables, so a node that lacks one may only be behind.
        boolean isNodesFault = cause.code().isTransient() || cause.code() == ErrorCode.NOT_FOUND;
        if (!spread.lost(part.runId())
                || !(part.isTooLarge()
                        ? queue.halve(node)
                        : isNodesFault && !deadline.hasPassed() && queue.lost(node))) {
            fail(cause);
        }
        notifyAll();
    }

    private synchronized void fail(TidewaterException cause) {
        if (failure == null) {
            failure = cause;
            notifyAll();
            running.forEach(RemotePart::close);
            if (reading != null) {
                reading.close();
            }
            whole.forEach(Engine.Spool::close);
        }
    }

    private void awaitChange() {
        try {
            TimeUnit.MILLISECONDS.timedWait(this, deadline.remainingMillis() + 1L);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            close();
        }
        if (deadline.hasPassed()) {
            fail(QueryErrors.timedOut());
        }
    }
}
