package io.tidewater.scan.split;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Since;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.task.Part;
import io.tidewater.scan.task.TableRead;
import io.tidewater.spi.node.Codecs;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a coordinator and the nodes that run its parts say to each other. The coordinator pulls every page. */
final class PartProtocol {
    /** A node answers within this time, if only with an empty page, which shows that it lives. */
    static final long POLL_MILLIS = 1_000;

    /** A node that takes longer to answer counts as lost. */
    static final long CALL_MILLIS = POLL_MILLIS + 4_000;

    /**
     * One run of a part. Its ID is drawn at random, and never used for another run.
     *
     * @param mayWrite true if it must {@linkplain #CLAIM ask} where its rows go
     */
    record Task(
            long id,
            String sql,
            ColumnBatch parameters,
            Map<String, TableRead> tables,
            Part part,
            int timeoutMillis,
            @Since(7) @Nullable Boolean mayWrite) {}

    /** A run says that it holds so many more bytes and rows, or needs so many numbers, or has written all its rows. */
    record Claim(long runId, long heldBytes, long heldRows, int count, byte @Nullable [] report) {}

    /**
     * @param isNotYet whether the rows must be written, and the run must ask again where
     * @param destination null while the coordinator would take the rows
     */
    record Grant(boolean isNotYet, byte @Nullable [] destination, List<PartSink.Range> numbers) {}

    /** @param number of the first batch among all the run's, by which a page that is lost or repeated shows */
    record Page(long number, List<ColumnBatch> batches, boolean isLast) {}

    private static final Codec<Page> PAGE = Codecs.of(
            (page, out) -> Codecs.BATCHES.encode(
                    page.batches(), out.writeLong(page.number()).writeBoolean(page.isLast())),
            in -> {
                long number = in.readLong();
                boolean isLast = in.readBoolean();
                return new Page(number, Codecs.BATCHES.decode(in), isLast);
            });

    static final Method<Task, Empty> START =
            new Method<>(450, "part.start", Method.Lane.BULK, Codec.of(Task.class), Codecs.NOTHING);
    static final Method<Long, Page> NEXT = new Method<>(451, "part.next", Method.Lane.BULK, Codecs.LONG, PAGE);
    static final Method<Long, Empty> CANCEL =
            new Method<>(452, "part.cancel", Method.Lane.BULK, Codecs.LONG, Codecs.NOTHING);

    /** The one call that goes to the coordinator. */
    @Since(7)
    static final Method<Claim, Grant> CLAIM = Method.of(453, "part.claim", Method.Lane.BULK, Claim.class, Grant.class);

    private PartProtocol() {}

    static TidewaterException unwanted() {
        return QueryErrors.of(ErrorCode.UNAVAILABLE, "The coordinator has given this part up");
    }
}
