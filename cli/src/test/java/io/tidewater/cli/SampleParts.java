package io.tidewater.cli;

import io.netty.buffer.Unpooled;
import io.tidewater.core.Cut;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.derived.piece.RowBounds;
import io.tidewater.reads.mirror.EncodedSubject;
import io.tidewater.reads.rows.KeyRows;
import io.tidewater.reads.rows.Subject;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Samples of the types that {@link Samples} cannot make from their components. */
final class SampleParts {
    static final Map<Class<?>, Function<Samples, Object>> MAKERS = Map.of(
            PositionRanges.class, _ -> PositionRanges.of(1, 2, 3),
            Token.class, SampleParts::token,
            ColumnType.class, SampleParts::columnType,
            ColumnBatch.class, _ -> batch(),
            RowBounds.class,
                    _ -> RowBounds.CODEC.decode(
                            Unpooled.buffer().writeInt(2).writeLong(3).writeLong(4)),
            MemorySegment.class, samples -> MemorySegment.ofArray(samples.of(byte[].class)),
            BitSet.class, samples -> BitSet.valueOf(samples.of(long[].class)),
            KeyRows.class, _ -> new KeyRows(1, new byte[] {2, 3}, 0, 2),
            QueryPage.class, samples -> new QueryPage(samples.of(QueryPage.Head.class), List.of(batch()), 1),
            EncodedSubject.class, samples -> EncodedSubject.of(samples.of(Subject.class)));

    private SampleParts() {}

    private static Token token(Samples samples) {
        Cut cut = samples.of(Cut.class);
        return new Token(List.of(samples.of(Token.Mark.class)), List.of(cut.withEdits(2))).inHistory(7);
    }

    private static ColumnType columnType(Samples samples) {
        ColumnType.Kind kind = samples.of(ColumnType.Kind.class);
        return kind == ColumnType.Kind.DECIMAL ? ColumnType.decimal(12, 4) : ColumnType.of(kind);
    }

    private static ColumnBatch batch() {
        return new BatchBuilder(List.of(
                        new Column(1, "id", ColumnType.BIGINT, true), new Column(2, "note", ColumnType.TEXT, true)))
                .addRow(3L, "text")
                .build();
    }
}
