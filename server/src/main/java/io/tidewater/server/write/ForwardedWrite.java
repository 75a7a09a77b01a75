package io.tidewater.server.write;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.wire.Codec;
import io.tidewater.spi.fanout.Codecs;
import io.tidewater.spi.table.TableDefinition;
import org.jspecify.annotations.Nullable;

/**
 * A write on its way to the leader. ALTER TABLE does not wait for a node that is paused or cut off, so the node that turned the
 * rows' names into columns may have done so under an old schema.
 */
record ForwardedWrite(int schemaVersion, WriteRequest request) {
    static final Codec<ForwardedWrite> CODEC = Codecs.of(
            (write, out) -> WriteRequest.CODEC.encode(write.request, out.writeInt(write.schemaVersion)),
            in -> new ForwardedWrite(in.readInt(), WriteRequest.CODEC.decode(in)));

    private static final long RETRY_MILLIS = 100;

    /** Null unless a name now means another column, or values were rounded to a type that has since been widened. */
    @Nullable
    Problem refusalUnder(TableDefinition table) {
        if (schemaVersion >= table.schema().version()) {
            return null;
        }
        return table.schema(schemaVersion).columns().stream()
                .filter(then -> request.batch().indexOf(then.fieldId()) >= 0)
                .filter(then -> table.schema()
                        .find(then.name())
                        .filter(now -> wouldDiffer(then, now))
                        .isPresent())
                .findFirst()
                .map(column -> Problem.of(
                                ErrorCode.UNAVAILABLE,
                                "Column %s was altered before these rows arrived; send them again"
                                        .formatted(column.name()))
                        .withOutcome(Outcome.NOT_WRITTEN)
                        .withRetryAfterMillis(RETRY_MILLIS))
                .orElse(null);
    }

    private static boolean wouldDiffer(Column then, Column now) {
        return then.fieldId() != now.fieldId()
                || (then.type().equals(ColumnType.REAL) && now.type().equals(ColumnType.DOUBLE));
    }
}
