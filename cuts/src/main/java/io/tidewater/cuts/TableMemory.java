package io.tidewater.cuts;

import io.tidewater.core.Position;
import io.tidewater.core.Token;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What this node remembers of one table from earlier cuts and watermarks. */
final class TableMemory {
    final Silence silence = new Silence();
    final List<Integer> allPartitions;

    /** By partition, some position that was replicated. */
    volatile long[] replicated;

    TableMemory(int partitionCount) {
        allPartitions = IntStream.range(0, partitionCount).boxed().toList();
        replicated = new long[partitionCount];
    }

    /**
     * Whether a mark is known to have survived and been replicated, without asking its leader. Only a position of the
     * same epoch proves that: one of a later epoch is higher even if the mark's row was lost.
     */
    static boolean proves(long @Nullable [] replicated, Token.Mark mark) {
        if (replicated == null) {
            return false;
        }
        long position = replicated[mark.partition()];
        return position >= mark.position() && Position.epoch(position) == Position.epoch(mark.position());
    }
}
