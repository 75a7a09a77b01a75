package io.tidewater.server.postgres.wire;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;

/**
 * Cuts a client's bytes into messages. A {@link PostgresException} means that one message was skipped and the next can
 * be read; a {@link ProtocolException} means that the stream makes no more sense.
 */
public final class MessageReader {
    public static final int MAX_MESSAGE_BYTES = 64 << 20;

    private static final int MAX_LOGIN_BYTES = 64 << 10;

    /** Up to this size a message needs no share of the budget, so that a full budget stops no ordinary statement. */
    private static final int SMALL_BYTES = 256 << 10;

    private static final int HEADER_BYTES = 5;
    private static final int YIELD_BYTES = 64 << 10;

    private final DataInputStream in;
    private final Allowance memory;
    private char lastRequestType;
    private int unyieldedBytes;

    /** The allowance covers the last message, until the next one is asked for. */
    public MessageReader(InputStream in, Allowance memory) {
        this.in = new DataInputStream(in);
        this.memory = memory;
    }

    /** A connection's first messages have no type. It reads no further than the message's end. */
    public Message startup() throws IOException {
        return body('\0', length(MAX_LOGIN_BYTES));
    }

    /** A message from a client that has not yet logged in. */
    public Message login() throws IOException {
        return body((char) in.readUnsignedByte(), length(MAX_LOGIN_BYTES));
    }

    public Message next() throws IOException {
        memory.resize(0);
        lastRequestType = (char) in.readUnsignedByte();
        return bounded(lastRequestType);
    }

    /** A message that belongs to the COPY that the last request began. */
    public Message nextOfCopy() throws IOException {
        return bounded((char) in.readUnsignedByte());
    }

    /** The type of the last message from {@link #next}, even if it was skipped. */
    public char lastRequestType() {
        return lastRequestType;
    }

    private Message bounded(char type) throws IOException {
        int length = length(Integer.MAX_VALUE);
        try {
            if (length > MAX_MESSAGE_BYTES) {
                throw SqlState.LIMIT_EXCEEDED.error(
                        "A message can have at most %d MiB".formatted(MAX_MESSAGE_BYTES >> 20));
            }
            memory.resize(length > SMALL_BYTES ? length : 0);
        } catch (PostgresException e) {
            in.skipNBytes(length);
            throw e;
        }
        return body(type, length);
    }

    private int length(int maxBytes) throws IOException {
        long length = in.readInt() - 4L;
        if (length < 0 || length > maxBytes) {
            throw new ProtocolException("A message has an invalid length; this port speaks PostgreSQL's protocol");
        }
        return (int) length;
    }

    @SuppressWarnings("ThreadPriorityCheck")
    private Message body(char type, int length) throws IOException {
        byte[] body = new byte[length];
        in.readFully(body);
        unyieldedBytes += length + HEADER_BYTES;
        if (unyieldedBytes >= YIELD_BYTES) {
            // Nothing else takes the carrier from a virtual thread whose client keeps it busy.
            unyieldedBytes = 0;
            Thread.yield();
        }
        return new Message(type, body);
    }
}
