package io.tidewater.reads.mirror;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.reads.mirror.PullProtocol.Answer;
import io.tidewater.reads.mirror.PullProtocol.Span;
import io.tidewater.reads.rows.EntryExtractor;
import io.tidewater.reads.rows.RowLayout;
import io.tidewater.reads.rows.Subject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Reads from files the rows that left the hot tier before a mirror had pulled them. That costs as much as the mirror is behind, and the
 * leaders only a cut, where a new mirror would need all its rows again. Its calls block.
 */
record GapLoader(MirrorDependencies sources, long maxBytes) {
    private static final long LOAD_MILLIS = 30_000;

    /** The entries from a time on, between the span and the table's durable boundary. They prove nothing. */
    Answer load(Subject subject, long since, Span span) {
        Deadline deadline = Deadline.afterMillis(LOAD_MILLIS);
        long tableId = subject.tableId();
        deadline.await(sources.readers().catalog().whenCurrent(tableId, deadline));
        long[] boundary = sources.readers().catalog().knownBoundary(tableId);
        long[] through = span.after().clone();
        PositionRanges.Builder gaps = new PositionRanges.Builder();
        List<Token> held = new ArrayList<>();
        for (int index = 0; boundary != null && index < through.length; index++) {
            int partition = span.partitions()[index];
            if (boundary[partition] > through[index]) {
                gaps.add(partition, through[index], boundary[partition]);
                if (through[index] != Position.NONE) {
                    held.add(Token.of(tableId, partition, through[index]));
                }
                through[index] = boundary[partition];
            }
        }
        PositionRanges ranges = gaps.build();
        // It fails if a recovery has lost rows that the mirror has.
        Cut cut = deadline.await(sources.readers().cuts().get().choose(tableId, held, List.of(), false, deadline))
                .cut();
        if (cut.schemaVersion() != subject.schemaVersion()) {
            throw new TidewaterException(ErrorCode.CUT_EXPIRED, "The table has been altered");
        }
        if (ranges.isEmpty() || !ranges.liesWithin(cut.positions())) {
            throw new TidewaterException(ErrorCode.CUT_EXPIRED, "Its next rows are neither hot nor in files");
        }
        Bytes all = new Bytes();
        new MirrorLoader(sources, subject, cut, ranges, List.of(subject.shard()), since, Long.MAX_VALUE, deadline)
                .scan(entries -> {
                    byte[] own = EntryExtractor.divide(new RowLayout(subject), entries, subject.shardCount())
                            .get(subject.shard());
                    all.write(own, 0, own.length);
                    if (all.at > maxBytes) {
                        throw new TidewaterException(ErrorCode.CUT_EXPIRED, "It is too far behind");
                    }
                });
        return new Answer(through, new BitSet(), true, List.of(Arrays.copyOf(all.array, all.at)));
    }
}
