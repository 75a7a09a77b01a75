package io.tidewater.server.postgres.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidewater.core.Deadline;
import io.tidewater.spi.sql.RowSpool;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.function.Consumer;

/** Collects messages for a client and sends them in large pieces. A client that reads slowly blocks the caller. */
public final class MessageWriter {
    private static final int SEND_AT_BYTES = 64 << 10;

    private final OutputStream out;
    private ByteBuf buffer = newBuffer();
    private volatile long writingSinceMillis;
    private volatile boolean writing;

    public MessageWriter(OutputStream out) {
        this.out = out;
    }

    public static ByteBuf writeString(ByteBuf out, String text) {
        ByteBufUtil.writeUtf8(out, text.replace('\0', ' '));
        return out.writeByte(0);
    }

    public void send(char type) {
        send(type, _ -> {});
    }

    /** If {@code body} fails, nothing of the message is sent. */
    @SuppressWarnings("ThreadPriorityCheck")
    public void send(char type, Consumer<ByteBuf> body) {
        append(type, body);
        if (buffer.writerIndex() >= SEND_AT_BYTES) {
            flush();
            // Nothing else takes the carrier from a virtual thread whose client keeps up.
            Thread.yield();
        }
    }

    /** Sends a large message from the outbox if that has room for it. {@code letGo} then runs before the client is waited for. */
    public void sendThrough(RowSpool rowSpool, char type, Consumer<ByteBuf> body, Runnable letGo) {
        append(type, body);
        for (int at = buffer.readerIndex(); at < buffer.writerIndex(); at += RowSpool.PIECE_BYTES) {
            int length = Math.min(RowSpool.PIECE_BYTES, buffer.writerIndex() - at);
            if (!rowSpool.add(buffer.array(), buffer.arrayOffset() + at, length)) {
                flush();
                return;
            }
        }
        buffer = newBuffer();
        letGo.run();
        try {
            for (byte[] piece = rowSpool.next(); piece != null; piece = rowSpool.next()) {
                buffer.writeBytes(piece);
                flush();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void commandComplete(String tag) {
        send('C', body -> writeString(body, tag));
    }

    public void warning(PostgresException warning) {
        report('N', "WARNING", warning);
    }

    public void error(PostgresException error) {
        report('E', "ERROR", error);
    }

    /** The last words on a connection. */
    public void fatal(PostgresException error) {
        report('E', "FATAL", error);
        flush();
    }

    public void flush() {
        try {
            while (buffer.isReadable()) {
                writingSinceMillis = Deadline.nowMillis();
                writing = true;
                buffer.readBytes(out, Math.min(buffer.readableBytes(), 2 * SEND_AT_BYTES));
            }
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            writing = false;
        }
        buffer = buffer.capacity() > 4 * SEND_AT_BYTES ? newBuffer() : buffer.clear();
    }

    /** For how long the client has taken nothing of what is being sent. Any thread may ask. */
    public long blockedMillis() {
        return writing ? Deadline.nowMillis() - writingSinceMillis : 0;
    }

    private void append(char type, Consumer<ByteBuf> body) {
        int start = buffer.writerIndex();
        buffer.writeByte(type).writeInt(0);
        try {
            body.accept(buffer);
        } catch (RuntimeException e) {
            buffer.writerIndex(start);
            throw e;
        }
        buffer.setInt(start + 1, buffer.writerIndex() - start - 1);
    }

    private void report(char type, String severity, PostgresException error) {
        send(type, body -> {
            field(body, 'S', severity);
            field(body, 'V', severity);
            field(body, 'C', error.state().code());
            field(body, 'M', error.text());
            field(body, 'D', error.detail());
            field(body, 'P', error.position() == 0 ? "" : Integer.toString(error.position()));
            field(body, 'R', error.routine());
            body.writeByte(0);
        });
    }

    private static void field(ByteBuf body, char code, String text) {
        if (!text.isEmpty()) {
            writeString(body.writeByte(code), text);
        }
    }

    private static ByteBuf newBuffer() {
        return Unpooled.buffer(1_024);
    }
}
