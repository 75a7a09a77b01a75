package io.tidewater.server.write;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.core.wire.Codec;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.node.Codecs;
import io.tidewater.spi.table.TableDefinition;

/**
 * A write on its way to the leader. DDL does not wait for rows that are on their way or held in a block, so the write says
 * under which definition its names were looked up.
 */
record ForwardedWrite(String tableName, int schemaVersion, WriteRequest request) {
    /** Room for the table's name, the producer's and a bookmark. */
    private static final int NAMES_BYTES = 1 << 10;

    static final Codec<ForwardedWrite> CODEC = Codecs.of(
            (write, out) -> {
                Codecs.TEXT.encode(write.tableName, out);
                WriteRequest.CODEC.encode(write.request, out.writeInt(write.schemaVersion));
            },
            in -> new ForwardedWrite(Codecs.TEXT.decode(in), in.readInt(), WriteRequest.CODEC.decode(in)),
            write -> NAMES_BYTES + write.request.batch().sizeBytes());

    /** Too long for the gateway to wait out: it would send the same rows, which only their client can look up afresh. */
    private static final long RETRY_MILLIS = WriteGateway.SHORT_HINT_MILLIS + 1;

    /**
     * The request for the leader's log. New rows are refused if {@link StaleWrites} says so.
     * It throws if the leader has not heard of the rows' schema, since its positions must hold no row of a later one.
     */
    WriteRequest under(ClusterState state) {
        TablePlacement known = state.tables().get(request.tableId());
        if (known == null || known.definition().schema().version() < schemaVersion) {
            // There is no hint, so the gateway tries again by itself.
            throw Problem.of(
                            ErrorCode.UNAVAILABLE,
                            "The partition's leader has not yet heard of the last change to " + tableName)
                    .withOutcome(Outcome.NOT_WRITTEN)
                    .toException();
        }
        TableDefinition table = known.definition();
        if (StaleWrites.refusal(request.batch(), tableName, table.schema(schemaVersion), table, state)
                .isEmpty()) {
            return request;
        }
        return request.refusedIfNew(
                Problem.of(ErrorCode.UNAVAILABLE, tableName + " was altered before these rows arrived; send them again")
                        .withOutcome(Outcome.NOT_WRITTEN)
                        .withRetryAfterMillis(RETRY_MILLIS));
    }
}
