package io.tidewater.cuts;

import io.tidewater.core.Deadline;
import io.tidewater.core.Token;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.cuts.route.LeaderRound;
import io.tidewater.spi.node.Codecs;
import io.tidewater.spi.node.Fanout;
import io.tidewater.spi.node.GroupMethod;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** What nodes ask a partition's leader about its stages. */
final class StageProtocol {
    /** What every leader is told of a wait. Its own part is the marks. */
    record Await(long tableId, Stage stage, int timeoutMillis) {}

    /** What a leader must have replicated before it gives its part of a cut. */
    record After(List<Token.Mark> marks, int timeoutMillis) {
        /** With nothing to wait for, the questions of all queries are equal, and so can be shared. */
        static final After NOTHING = new After(List.of(), 0);
    }

    /**
     * The replicated positions that a leader can prove, and the newest schema that it has heard of.
     *
     * @param lastRows as {@link StartRecords#lastRowsHere} gives them
     */
    record Replicated(int schemaVersion, int[] partitions, long[] positions, long[] lastRows) {
        Replicated(int schemaVersion, int[] partitions, long[] positions) {
            this(schemaVersion, partitions, positions, new long[0]);
        }

        Replicated withLastRows(long[] rows) {
            return new Replicated(schemaVersion, partitions, positions, rows);
        }
        /** Leaves out the partitions that have -1. */
        static Replicated of(int schemaVersion, long[] byPartition) {
            int count = 0;
            for (long position : byPartition) {
                count += position >= 0 ? 1 : 0;
            }
            Replicated proved = new Replicated(schemaVersion, new int[count], new long[count]);
            for (int partition = 0, index = 0; index < count; partition++) {
                if (byPartition[partition] >= 0) {
                    proved.partitions[index] = partition;
                    proved.positions[index++] = byPartition[partition];
                }
            }
            return proved;
        }
    }

    /** One stage on one leader, in the order of {@link Figures#partitions}. */
    record StageFigures(Stage stage, long[] positions, int[] lagMillis, String reason, long[] lastRows) {
        StageFigures(Stage stage, long[] positions, int[] lagMillis, String reason) {
            this(stage, positions, lagMillis, reason, new long[0]);
        }

        StageFigures withLastRows(long[] rows) {
            return new StageFigures(stage, positions, lagMillis, reason, rows);
        }
    }

    /** The schema is read after the positions, so it covers them. */
    record Figures(int schemaVersion, int[] partitions, List<StageFigures> stages, long changeCount) {}

    /** The partitions of a table that one node leads. */
    record Led(long tableId, String leaderId) {}

    record Change(long tableId, int timeoutMillis) {}

    private static final Codec<List<Token.Mark>> MARKS = Codecs.listOf(Codecs.of(
            (mark, out) ->
                    out.writeLong(mark.tableId()).writeInt(mark.partition()).writeLong(mark.position()),
            in -> new Token.Mark(in.readLong(), in.readInt(), in.readLong())));

    private static final Codec<After> AFTER =
            Codecs.of((after, out) -> MARKS.encode(after.marks(), out.writeInt(after.timeoutMillis())), in -> {
                int timeoutMillis = in.readInt();
                return new After(MARKS.decode(in), timeoutMillis);
            });

    private static final Codec<Replicated> REPLICATED = Codecs.of(
            (answer, out) -> {
                out.writeInt(answer.schemaVersion()).writeInt(answer.lastRows().length);
                out.ensureWritable(8 * answer.lastRows().length + 12 * answer.partitions().length);
                Arrays.stream(answer.lastRows()).forEach(out::writeLong);
                for (int index = 0; index < answer.partitions().length; index++) {
                    out.writeInt(answer.partitions()[index]).writeLong(answer.positions()[index]);
                }
            },
            in -> {
                int schemaVersion = in.readInt();
                long[] lastRows = new long[in.readInt()];
                Arrays.setAll(lastRows, _ -> in.readLong());
                int count = in.readableBytes() / 12;
                Replicated answer = new Replicated(schemaVersion, new int[count], new long[count], lastRows);
                for (int index = 0; index < count; index++) {
                    answer.partitions()[index] = in.readInt();
                    answer.positions()[index] = in.readLong();
                }
                return answer;
            });

    /** Completes when a stage has passed the marks, but for those that it gives back. */
    static final GroupMethod<Await, List<Token.Mark>, List<Token.Mark>> AWAIT =
            new GroupMethod<>(700, "wait", Method.Lane.CONTROL, Codec.of(Await.class), MARKS, MARKS, false);

    /** Gives the replicated positions of the table with this ID. Every query asks it of every leader. */
    static final GroupMethod<Long, After, Replicated> CUT =
            new GroupMethod<>(701, "cut", Method.Lane.CONTROL, Codecs.LONG, AFTER, REPLICATED, true);

    /** The same from a follower, in place of a late leader. */
    static final GroupMethod<Led, Empty, Replicated> VOUCH =
            new GroupMethod<>(704, "vouch", Method.Lane.CONTROL, Codec.of(Led.class), Codecs.NOTHING, REPLICATED, true);

    /** Gives every stage of the table with this ID. */
    static final GroupMethod<Long, Empty, Figures> FIGURES = new GroupMethod<>(
            702, "watermarks", Method.Lane.CONTROL, Codecs.LONG, Codecs.NOTHING, Codec.of(Figures.class), true);

    /** Completes when any figure of the table may have changed since the leader gave this count of changes. */
    static final GroupMethod<Change, Long, Empty> CHANGE = new GroupMethod<>(
            703, "watch", Method.Lane.CONTROL, Codec.of(Change.class), Codecs.LONG, Codecs.NOTHING, false);

    /** Gives the last row before each start record, from any replica. */
    static final GroupMethod<Empty, List<Token.Mark>, List<Long>> LAST_ROWS = new GroupMethod<>(
            706, "last rows", Method.Lane.CONTROL, Codecs.NOTHING, MARKS, Codecs.listOf(Codecs.LONG), false);

    /** Asks the leaders of some marks to wait until a stage has passed them. */
    static LeaderRound<Token.Mark> awaiting(Fanout fanout, long tableId, Supplier<Stage> stage, Deadline deadline) {
        return marks -> fanout.ask(AWAIT, new Await(tableId, stage.get(), deadline.remainingMillis()), marks, deadline);
    }

    private StageProtocol() {}
}
