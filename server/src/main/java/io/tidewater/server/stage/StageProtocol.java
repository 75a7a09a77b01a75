package io.tidewater.server.stage;

import io.netty.buffer.ByteBuf;
import io.tidewater.core.Token;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import java.util.List;
import java.util.stream.IntStream;

/** What nodes ask a partition's leader about its stages. */
final class StageProtocol {
    /** Positions in one table, as pairs of partition and position. */
    record Marks(long tableId, long[] pairs) {
        static Marks of(long tableId, List<Token.Mark> marks) {
            long[] pairs = new long[2 * marks.size()];
            for (int index = 0; index < marks.size(); index++) {
                pairs[2 * index] = marks.get(index).partition();
                pairs[2 * index + 1] = marks.get(index).position();
            }
            return new Marks(tableId, pairs);
        }

        List<Token.Mark> toList() {
            return IntStream.range(0, pairs.length / 2)
                    .mapToObj(index -> new Token.Mark(tableId, (int) pairs[2 * index], pairs[2 * index + 1]))
                    .toList();
        }
    }

    record Await(Marks marks, Stage stage, int timeoutMillis) {}

    /** The replicated positions that a leader can prove. */
    record Replicated(int[] partitions, long[] positions) {}

    record OfTable(long tableId) {}

    /** One stage on one leader, in the order of {@link Figures#partitions}. */
    record StageFigures(Stage stage, long[] positions, int[] lagMillis, String reason) {}

    record Figures(int[] partitions, List<StageFigures> stages, long changeCount) {}

    record Change(long tableId, long seenChangeCount, int timeoutMillis) {}

    /** Completes when a stage has passed the marks. */
    static final Method<Await, Empty> AWAIT = Method.of(700, "wait", Method.Lane.CONTROL, Await.class, Empty.class);

    /** Like {@link #AWAIT}, and then gives all the replicated positions. Every query asks it of every leader. */
    static final Method<Await, Replicated> CUT =
            new Method<>(701, "cut", Method.Lane.CONTROL, Codec.of(Await.class), new Codec<>() {
                @Override
                public void encode(Replicated answer, ByteBuf out) {
                    out.ensureWritable(12 * answer.partitions().length);
                    for (int index = 0; index < answer.partitions().length; index++) {
                        out.writeInt(answer.partitions()[index]).writeLong(answer.positions()[index]);
                    }
                }

                @Override
                public Replicated decode(ByteBuf in) {
                    int count = in.readableBytes() / 12;
                    Replicated answer = new Replicated(new int[count], new long[count]);
                    for (int index = 0; index < count; index++) {
                        answer.partitions()[index] = in.readInt();
                        answer.positions()[index] = in.readLong();
                    }
                    return answer;
                }
            });

    static final Method<OfTable, Figures> FIGURES =
            Method.of(702, "watermarks", Method.Lane.CONTROL, OfTable.class, Figures.class);

    /** Completes when any figure of the table may have changed since it was seen. */
    static final Method<Change, Empty> CHANGE = Method.of(703, "watch", Method.Lane.CONTROL, Change.class, Empty.class);

    private StageProtocol() {}
}
