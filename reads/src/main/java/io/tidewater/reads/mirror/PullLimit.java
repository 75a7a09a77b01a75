package io.tidewater.reads.mirror;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.reads.mirror.PullProtocol.Span;
import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.stage.ProvedPositions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The positions up to which a replica may answer one part of a pull: those that it has proved to be replicated.
 *
 * @param through for each of the part's partitions. One that is not proved stays where it is
 * @param mustHaveSurvived positions of earlier epochs, which the log has to confirm first
 */
record PullLimit(long[] through, BitSet proved, List<Token.Mark> mustHaveSurvived) {
    /** Throws if the positions are not of the part's table as its mirrors know it. */
    static PullLimit of(PullProtocol.Part part, ProvedPositions positions, long incarnation, boolean isLeader) {
        Subject subject = part.pull().encodedSubject().subject;
        if (incarnation != part.pull().incarnation() || positions.schemaVersion() == 0) {
            throw new TidewaterException(ErrorCode.NOT_LEADER, "This node does not know the table");
        }
        if (positions.schemaVersion() > subject.schemaVersion()) {
            throw new TidewaterException(ErrorCode.CUT_EXPIRED, "The table has been altered");
        }
        Span span = part.span();
        long[] through = positions.atLeast(span.partitions(), span.after());
        BitSet proved = new BitSet(through.length);
        List<Token.Mark> ofEarlierEpochs = new ArrayList<>();
        for (int index = 0; index < through.length; index++) {
            int partition = span.partitions()[index];
            long after = span.after()[index];
            boolean isProved = through[index] != ProvedPositions.UNPROVED;
            // An operator's recovery can lose replicated rows, and only the leader knows where an epoch ended.
            if (isProved
                    && after != Position.NONE
                    && Position.epoch(after) != Position.epoch(positions.byPartition()[partition])) {
                isProved = isLeader && after < through[index];
                if (isProved) {
                    ofEarlierEpochs.add(new Token.Mark(subject.tableId(), partition, after));
                }
            }
            if (isProved) {
                proved.set(index);
            } else {
                through[index] = after;
            }
        }
        return new PullLimit(through, proved, ofEarlierEpochs);
    }
}
