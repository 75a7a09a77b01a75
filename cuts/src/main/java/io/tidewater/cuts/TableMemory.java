package io.tidewater.cuts;

import io.tidewater.core.Position;
import io.tidewater.core.Token;
import io.tidewater.spi.stage.Cuts;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What this node remembers of one table from earlier cuts and watermarks. */
final class TableMemory {
    final Silence silence = new Silence();
    final SharedRounds<Cuts.Chosen> latestCuts = new SharedRounds<>();
    final List<Integer> allPartitions;

    /** By partition, some position that was replicated. */
    volatile long[] replicated;

    TableMemory(int partitionCount) {
        allPartitions = IntStream.range(0, partitionCount).boxed().toList();
        replicated = new long[partitionCount];
    }

    /** Whether a mark is known to have survived and been replicated, without asking its leader. */
    static boolean proves(long @Nullable [] replicated, Token.Mark mark) {
        return replicated != null && Position.proves(replicated[mark.partition()], mark.position());
    }
}
