package io.tidewater.scan.engine.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.ColumnType;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.StandardSocketOptions;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * One statement's connection, from either end. One thread at a time reads, and any may send. The node cancels the
 * statement by ending its side, and the engine ends its own once the statement has stopped.
 *
 * <p>It uses only the JDK, since loading a codec library would add to every start of the engine.
 */
public final class EngineSocket implements Closeable {
    /** The JDK keeps a native buffer for each thread, as large as its largest read or write. */
    private static final int SLICE_BYTES = 128 << 10;

    private static final int BUFFER_BYTES = 4 << 10;

    /** The node does not let the engine fill its heap. */
    private static final long MAX_REPLY_BYTES = 2L * ColumnBatch.MAX_WRITE_BYTES;

    private final SocketChannel channel;
    private final DataInputStream in;
    private final DataOutputStream out;
    private long allowedBytes = Long.MAX_VALUE;

    private interface Reader<T> {
        T read() throws IOException;
    }

    private interface Writer<T> {
        void write(T value) throws IOException;
    }

    public EngineSocket(SocketChannel channel) throws IOException {
        this.channel = channel.setOption(StandardSocketOptions.SO_SNDBUF, 1 << 20);
        in = new DataInputStream(new BufferedInputStream(Channels.newInputStream(channel), BUFFER_BYTES));
        out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES));
    }

    public synchronized void send(EngineRequest request) throws IOException {
        out.writeBoolean(request.describes());
        writeText(request.sql());
        writeBatch(request.parameters());
        writeList(request.relations(), relation -> {
            writeText(relation.name());
            writeText(relation.select());
            out.writeInt(relation.plainSlot());
        });
        writeList(request.sources(), source -> {
            writeList(source.columns(), this::writeColumn);
            out.writeLong(source.estimatedRows());
            out.writeBoolean(source.isAtHand());
        });
        writeList(request.ranges(), ranges -> {
            out.writeLong(ranges.handle());
            writeRanges(ranges.positions());
        });
        writeList(request.kept(), kept -> {
            out.writeLong(kept.handle());
            out.writeLong(kept.firstRow());
            out.writeInt(kept.bits().length);
            for (long word : kept.bits()) {
                out.writeLong(word);
            }
        });
        out.writeBoolean(request.readsFiles());
        out.writeBoolean(request.isLong());
        out.writeBoolean(request.isForClient());
        out.flush();
    }

    public EngineRequest readRequest() throws IOException {
        return new EngineRequest(
                in.readBoolean(),
                readText(),
                readBatch(),
                readList(() -> new EngineRequest.Relation(readText(), readText(), in.readInt())),
                readList(() -> new EngineRequest.Source(readList(this::readColumn), in.readLong(), in.readBoolean())),
                readList(() -> new EngineRequest.Ranges(in.readLong(), readRanges())),
                readList(this::readKept),
                in.readBoolean(),
                in.readBoolean(),
                in.readBoolean());
    }

    private EngineRequest.Kept readKept() throws IOException {
        EngineRequest.Kept kept = new EngineRequest.Kept(in.readLong(), in.readLong(), new long[in.readInt()]);
        for (int word = 0; word < kept.bits().length; word++) {
            kept.bits()[word] = in.readLong();
        }
        return kept;
    }

    public synchronized void send(InputChunk inputChunk) throws IOException {
        out.writeInt(inputChunk.scan());
        out.writeInt(inputChunk.rowCount());
        writeBatch(inputChunk.batch());
        out.writeBoolean(inputChunk.isLast());
        out.flush();
    }

    public InputChunk readInputChunk() throws IOException {
        return new InputChunk(in.readInt(), in.readInt(), readBatch(), in.readBoolean());
    }

    public synchronized void send(EngineReply reply) throws IOException {
        switch (reply) {
            case EngineReply.Bound _ -> out.write('B');
            case EngineReply.ParameterTypes(var types) -> {
                out.write('P');
                writeList(types, this::writeColumn);
            }
            case EngineReply.Columns(var columns) -> {
                out.write('C');
                writeList(columns, this::writeColumn);
            }
            case EngineReply.Rows(var batch) -> {
                out.write('R');
                writeBatch(batch);
            }
            case EngineReply.Wanted(int scan, int slot, var columns) -> {
                out.write('W');
                out.writeInt(scan);
                out.writeInt(slot);
                writeList(columns, out::writeInt);
            }
            case EngineReply.Done _ -> out.write('D');
            case EngineReply.Failed(var code, var message) -> {
                out.write('F');
                writeText(code.name());
                writeText(message);
            }
        }
        out.flush();
    }

    public EngineReply readReply() throws IOException {
        allowedBytes = MAX_REPLY_BYTES;
        return switch (in.readByte()) {
            case 'B' -> new EngineReply.Bound();
            case 'P' -> new EngineReply.ParameterTypes(readList(this::readColumn));
            case 'C' -> new EngineReply.Columns(readList(this::readColumn));
            case 'R' -> new EngineReply.Rows(readBatch());
            case 'W' -> new EngineReply.Wanted(in.readInt(), in.readInt(), readList(in::readInt));
            case 'D' -> new EngineReply.Done();
            case 'F' -> new EngineReply.Failed(ErrorCode.valueOf(readText()), readText());
            default -> throw new IOException("The engine sent what is no reply");
        };
    }

    /** Any thread may call, also while another is blocked in sending. */
    public void endOutput() {
        try {
            channel.shutdownOutput();
        } catch (IOException _) {
            // It has ended already.
        }
    }

    /** Discards what comes until the other side has ended. */
    public void awaitEnd() {
        try {
            in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException _) {
            // That is an end too.
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private <T> void writeList(List<T> list, Writer<T> element) throws IOException {
        out.writeInt(list.size());
        for (T value : list) {
            element.write(value);
        }
    }

    private <T> List<T> readList(Reader<T> element) throws IOException {
        List<T> list = new ArrayList<>();
        for (int left = readSize(); left > 0; left--) {
            list.add(element.read());
        }
        return list;
    }

    private void writeColumn(ResultColumn column) throws IOException {
        writeText(column.name());
        writeText(column.sqlType());
        out.write(column.carrier().kind().ordinal());
        out.write(column.carrier().precision());
        out.write(column.carrier().scale());
        out.writeBoolean(column.json());
    }

    private ResultColumn readColumn() throws IOException {
        return new ResultColumn(
                readText(),
                readText(),
                new ColumnType(ColumnType.Kind.values()[in.readByte()], in.readByte(), in.readByte()),
                in.readBoolean());
    }

    private void writeRanges(PositionRanges ranges) throws IOException {
        out.writeInt(ranges.size());
        for (int range = 0; range < ranges.size(); range++) {
            out.writeInt(ranges.partition(range));
            out.writeLong(ranges.after(range));
            out.writeLong(ranges.through(range));
        }
    }

    private PositionRanges readRanges() throws IOException {
        PositionRanges.Builder ranges = new PositionRanges.Builder();
        for (int left = in.readInt(); left > 0; left--) {
            ranges.add(in.readInt(), in.readLong(), in.readLong());
        }
        return ranges.build();
    }

    private void writeBatch(ColumnBatch batch) throws IOException {
        writeBytes(batch.asArray());
    }

    private ColumnBatch readBatch() throws IOException {
        return ColumnBatch.of(readBytes());
    }

    private void writeText(String text) throws IOException {
        writeBytes(text.getBytes(UTF_8));
    }

    private String readText() throws IOException {
        return new String(readBytes(), UTF_8);
    }

    private void writeBytes(byte[] bytes) throws IOException {
        out.writeInt(bytes.length);
        for (int offset = 0; offset < bytes.length; offset += SLICE_BYTES) {
            out.write(bytes, offset, Math.min(SLICE_BYTES, bytes.length - offset));
        }
    }

    private byte[] readBytes() throws IOException {
        byte[] bytes = new byte[readSize()];
        for (int offset = 0; offset < bytes.length; offset += SLICE_BYTES) {
            in.readFully(bytes, offset, Math.min(SLICE_BYTES, bytes.length - offset));
        }
        return bytes;
    }

    private int readSize() throws IOException {
        int size = in.readInt();
        allowedBytes -= Integer.toUnsignedLong(size);
        if (allowedBytes < 0) {
            throw new TidewaterException(
                    ErrorCode.TOO_LARGE,
                    String.format(Locale.ROOT, "A part of the result takes over %,d bytes", MAX_REPLY_BYTES));
        }
        return size;
    }
}
