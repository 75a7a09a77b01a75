package io.tidewater.scan.trip;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.spi.node.GroupMethod;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One kind of read that goes by trips. Wherever a method gives null, the read is left to the general path.
 *
 * @param <S> a read's shape, which is equal for all that share a trip
 * @param <P> something stored that a node reads: a file or a piece
 */
public interface Route<S, P> {
    /** What stands for the rows up to some replicated positions. It is held until the trip ends, and its calls never block. */
    interface Basis<P> extends AutoCloseable {
        /** Nobody changes the array. */
        long[] positions();

        /** Passed on to the nodes. */
        long version();

        /** Whether the general path could get the later rows from a leader's followers. */
        boolean hasStandIns();

        /** By node, what it must read of the rows up to the positions. */
        @Nullable
        Map<String, List<P>> storedFor(Terms terms);

        /** A read's whole result, from what the nodes gave. */
        default @Nullable List<ColumnBatch> complete(Cut cut, List<ColumnBatch> rows) {
            return rows;
        }

        @Override
        default void close() {}
    }

    GroupMethod<TripProtocol.Order<S>, TripProtocol.Stop<P>, TripProtocol.Answer> method();

    /** On the coordinator, for this errand and its company. It never blocks. */
    @Nullable
    Basis<P> basisFor(Errand<S, P> first);

    /** Whether a read of this shape may take a thread for long, so that lookups must not wait behind it. */
    default boolean scans(S shape) {
        return false;
    }

    /** On each node: the result for all the fresh ranges and all that is stored, if it fits a page. It blocks. */
    @Nullable
    List<ColumnBatch> read(
            TripProtocol.Order<S> order, Terms terms, PositionRanges fresh, List<P> stored, Deadline deadline);
}
