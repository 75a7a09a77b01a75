package io.tidewater.derived.read;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.spi.node.SpareMemory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The pages of one read, from each node in turn, and then the rows of whatever they have left. Each node prepares its next
 * page while another's is being used. When a node fails, others go on from the last page that said how far it had come.
 */
final class PieceRows implements BatchStream {
    private static final Logger LOG = LoggerFactory.getLogger(PieceRows.class);

    /** Of the rows of unfinished unsaved pieces. Beyond it, or without spare heap, they are passed on, and their node must not fail. */
    private static final long MAX_HELD_BYTES = 64 << 20;

    /** A share on its way. */
    private static final class Flow {
        final String node;
        final ReadProtocol.Share share;
        CompletableFuture<ReadProtocol.Page> page;

        /** What the rows that were passed on have left, or null if that cannot be told. */
        ReadProtocol.@Nullable Share rest;

        final List<ColumnBatch> heldBack = new ArrayList<>();

        Flow(String node, ReadProtocol.Share share, CompletableFuture<ReadProtocol.Page> first) {
            this.node = node;
            this.share = share;
            this.page = first;
            this.rest = share;
        }
    }

    private final List<ResultColumn> columns;
    private final PieceReadDispatcher dispatcher;
    private final PieceReader.Rest computeRest;
    private final SpareMemory.Loan heap;
    private final Deque<Flow> flows = new ArrayDeque<>();
    private final Deque<ColumnBatch> ready = new ArrayDeque<>();
    private final Map<Flow, Long> openCursors = new ConcurrentHashMap<>();
    private final CompletableFuture<ReadProtocol.Page> cancelled = new CompletableFuture<>();
    private @Nullable PositionRanges uncovered;
    private volatile @Nullable BatchStream computed;
    private long heldBytes;

    /** @param unassigned the ranges of the cut that no share will stand for */
    PieceRows(
            List<ResultColumn> columns,
            PieceReadDispatcher dispatcher,
            PositionRanges unassigned,
            PieceReader.Rest computeRest,
            SpareMemory spare) {
        this.heap = spare.newLoan();
        this.columns = columns;
        this.dispatcher = dispatcher;
        this.uncovered = unassigned;
        this.computeRest = computeRest;
    }

    void add(String node, ReadProtocol.Share share, CompletableFuture<ReadProtocol.Page> first) {
        Flow flow = new Flow(node, share, first);
        flows.add(flow);
        first.thenAccept(page -> {
            if (page.cursor() != ReadProtocol.NO_MORE) {
                openCursors.put(flow, page.cursor());
                if (cancelled.isDone()) {
                    endCursor(flow);
                }
            }
        });
    }

    private void leave(PositionRanges ranges) {
        uncovered = Objects.requireNonNull(uncovered).plus(ranges);
    }

    @Override
    public List<ResultColumn> columns() {
        return columns;
    }

    @Override
    public @Nullable ColumnBatch next() {
        while (ready.isEmpty() && !flows.isEmpty()) {
            Flow flow = flows.remove();
            ReadProtocol.Page page;
            try {
                page = dispatcher.await(flow.node, cancelled.applyToEither(flow.page, arrived -> arrived));
            } catch (TidewaterException e) {
                moveElsewhere(flow, e);
                continue;
            }
            take(flow, page);
        }
        return ready.isEmpty() ? nextComputed() : ready.remove();
    }

    private void take(Flow flow, ReadProtocol.Page page) {
        flow.heldBack.addAll(page.rows());
        page.rows().forEach(batch -> heldBytes += batch.sizeBytes());
        ReadProtocol.Progress progress = page.progress();
        if (progress != null || heldBytes > MAX_HELD_BYTES || !heap.tryResize(heldBytes)) {
            ready.addAll(flow.heldBack);
            dropHeldBack(flow);
            flow.rest = progress == null ? null : flow.share.after(progress);
        }
        if (page.cursor() == ReadProtocol.NO_MORE) {
            openCursors.remove(flow);
            leave(Objects.requireNonNull(progress).left());
        } else {
            flow.page = dispatcher.readOn(flow.node, page.cursor());
            flows.add(flow);
        }
    }

    private void dropHeldBack(Flow flow) {
        flow.heldBack.forEach(batch -> heldBytes -= batch.sizeBytes());
        flow.heldBack.clear();
        heap.tryResize(heldBytes);
    }

    private void moveElsewhere(Flow flow, TidewaterException failure) {
        ReadProtocol.Share rest = flow.rest;
        if (rest == null || cancelled.isDone() || !dispatcher.giveUp(flow.node)) {
            throw failure;
        }
        LOG.debug("Reading pieces on {} failed", flow.node, failure);
        endCursor(flow);
        dropHeldBack(flow);
        leave(rest.tail());
        dispatcher.resume(rest.saved(), rest.firstBlock(), this);
    }

    private @Nullable ColumnBatch nextComputed() {
        PositionRanges ranges = uncovered;
        if (ranges != null) {
            uncovered = null;
            computed = computeRest.open(ranges);
            if (cancelled.isDone()) {
                close();
            }
        }
        if (cancelled.isDone()) {
            throw TidewaterException.from(cancelled.exceptionNow());
        }
        BatchStream rows = computed;
        return rows == null ? null : rows.next();
    }

    private void endCursor(Flow flow) {
        Long cursor = openCursors.remove(flow);
        if (cursor != null) {
            dispatcher.end(flow.node, cursor);
        }
    }

    @Override
    public void close() {
        heap.close();
        cancelled.completeExceptionally(new TidewaterException(ErrorCode.UNAVAILABLE, "The read was cancelled"));
        openCursors.keySet().forEach(this::endCursor);
        BatchStream rows = computed;
        if (rows != null) {
            rows.close();
        }
    }
}
