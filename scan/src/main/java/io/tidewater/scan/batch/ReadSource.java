package io.tidewater.scan.batch;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.spi.node.GroupMethod;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What batches read from: a table's rows, or the pieces of a view or index. Wherever a method gives null, the read does not suit a
 * batch, and is run by itself.
 *
 * @param <S> a read's shape, which is equal for all in a batch
 * @param <P> a split, which is one stored thing that a node reads: a file or a piece
 */
public interface ReadSource<S, P> {
    /**
     * What stands for all rows up to some replicated positions, such as a catalog version. The rows after those are called hot. It is
     * held until the batch ends, and its calls never block.
     */
    interface BaseSnapshot<P> extends AutoCloseable {
        /** Nobody changes the array. */
        long[] positions();

        /** Passed on to the nodes. */
        long version();

        /** What a read needs of the rows up to the positions. */
        @Nullable
        List<P> splitsFor(ReadParameters parameters);

        /** Divides splits among the nodes. */
        @Nullable
        Map<String, List<P>> assign(List<P> splits, Set<String> avoided);

        /** Hears which node's response ended the first round. */
        default void noteSlowest(String node) {}

        /** Is called once the cut is known. It ends, well or not, when {@link #complete} can tell whether the snapshot is part of that. */
        default CompletableFuture<?> compareWith(Cut cut, Deadline deadline) {
            return CompletableFuture.completedFuture(cut);
        }

        /** A read's whole result, from the rows of its splits and its hot rows. It may be asked for after {@link #close}. */
        default @Nullable List<ColumnBatch> complete(Cut cut, List<ColumnBatch> rows) {
            return rows;
        }

        @Override
        default void close() {}
    }

    GroupMethod<BatchProtocol.Request<S>, BatchProtocol.Task<P>, BatchProtocol.Response> method();

    /** On the coordinator, for the batch that begins with this request. It never blocks. */
    @Nullable
    BaseSnapshot<P> snapshotFor(ReadRequest<S, P> first);

    /** Whether a follower can read hot ranges about as cheaply as their leader. */
    boolean readsFromFollowers();

    /** Whether a read of this shape may take a thread for long, so that lookups must not wait behind it. */
    default boolean scans(S shape) {
        return false;
    }

    /** A read's rows, from those of one in its {@link ReadRequest.Window} that starts earlier. */
    default @Nullable List<ColumnBatch> narrow(ReadRequest<S, P> read, long earlierStart, List<ColumnBatch> rows) {
        return null;
    }

    /** On each node: does one read's work. It blocks. */
    BatchProtocol.Result read(
            BatchProtocol.Request<S> request, ReadParameters parameters, BatchProtocol.Work<P> work, Deadline deadline);
}
