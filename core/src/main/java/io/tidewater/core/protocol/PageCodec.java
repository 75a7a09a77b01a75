package io.tidewater.core.protocol;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Records;
import java.lang.foreign.ValueLayout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first page of a result: a byte that says which parts of the head follow, those parts, the batches, the cursor and a write's history ID.
 * Columns and cut are left out if they are those of the connection's previous page.
 */
final class PageCodec implements Codec<QueryPage> {
    private static final int COLUMNS = 1;
    private static final int CUT = 2;
    private static final int BEHIND = 4;
    private static final int WRITE = 8;
    private static final ColumnType.Kind[] KINDS = ColumnType.Kind.values();

    private @Nullable List<ResultColumn> columns;
    private @Nullable Token cut;

    @Override
    public Codec<QueryPage> forAnswers() {
        return new PageCodec();
    }

    /** Answers that share a cut share the object, and comparing two others would cost as much as sending one. */
    @Override
    @SuppressWarnings("ReferenceEquality")
    public void encode(QueryPage page, ByteBuf out) {
        QueryPage.Head head = requireNonNull(page.head());
        int parts = (head.columns().equals(columns) ? 0 : COLUMNS)
                | (head.cut() == cut ? 0 : CUT)
                | (head.behind().isEmpty() ? 0 : BEHIND)
                | (head.write() == null ? 0 : WRITE);
        columns = head.columns();
        cut = head.cut();
        out.writeByte(parts);
        if ((parts & COLUMNS) != 0) {
            WireFields.writeList(out, columns, PageCodec::writeColumn);
        }
        if ((parts & CUT) != 0) {
            WireFields.writeBytes(out, cut.bytes());
        }
        if ((parts & BEHIND) != 0) {
            WireFields.writeBytes(out, Records.toBytes(head.behind()));
        }
        if (head.write() != null) {
            head.write().writeHead(out);
        }
        WireFields.writeList(out, page.batches(), PageCodec::writeBatch);
        out.writeLong(page.cursor());
        if (head.write() != null) {
            out.writeLong(head.write().historyId());
        }
    }

    @Override
    public QueryPage decode(ByteBuf in) {
        QueryPage.Head head = readHead(in);
        List<ColumnBatch> batches = WireFields.readList(in, PageCodec::readBatch);
        long cursor = in.readLong();
        WriteAck write = head.write();
        return new QueryPage(
                write == null
                        ? head
                        : new QueryPage.Head(head.columns(), head.cut(), head.behind(), write.withTail(in)),
                batches,
                cursor);
    }

    @Override
    public void passBy(ByteBuf in) {
        readHead(in);
    }

    private QueryPage.Head readHead(ByteBuf in) {
        int parts = in.readByte();
        if ((parts & COLUMNS) != 0) {
            columns = List.copyOf(WireFields.readList(in, PageCodec::readColumn));
        }
        if ((parts & CUT) != 0) {
            cut = Token.ofBytes(WireFields.readBytes(in));
        }
        return new QueryPage.Head(
                requireNonNull(columns),
                requireNonNull(cut),
                (parts & BEHIND) == 0
                        ? List.of()
                        : List.of(Records.fromBytes(WireFields.readBytes(in), Laggard[].class)),
                (parts & WRITE) == 0 ? null : WriteAck.readHead(in));
    }

    private static void writeColumn(ByteBuf out, ResultColumn column) {
        ColumnType carrier = column.carrier();
        WireFields.writeText(out, column.name());
        WireFields.writeText(out, column.sqlType());
        out.writeByte(carrier.kind().ordinal()).writeByte(carrier.precision()).writeByte(carrier.scale());
        out.writeBoolean(column.json());
    }

    private static ResultColumn readColumn(ByteBuf in) {
        return new ResultColumn(
                WireFields.readText(in),
                WireFields.readText(in),
                new ColumnType(KINDS[in.readByte()], in.readByte(), in.readByte()),
                in.readBoolean());
    }

    private static void writeBatch(ByteBuf out, ColumnBatch batch) {
        WireFields.writeBytes(out, batch.bytes().toArray(ValueLayout.JAVA_BYTE));
    }

    private static ColumnBatch readBatch(ByteBuf in) {
        return ColumnBatch.of(WireFields.readBytes(in));
    }
}
