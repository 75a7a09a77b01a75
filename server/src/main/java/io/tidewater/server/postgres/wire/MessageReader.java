package io.tidewater.server.postgres.wire;

import io.tidewater.core.Deadline;
import io.tidewater.core.wire.ReadProgress;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;

/**
 * Cuts a client's bytes into messages. A {@link PostgresException} means that one message was skipped and the next can
 * be read; a {@link ProtocolException} means that the stream makes no more sense.
 */
public final class MessageReader {
    public static final int MAX_MESSAGE_BYTES = 64 << 20;

    private static final int MAX_LOGIN_BYTES = 64 << 10;

    /** Up to this size a message needs no share of the budget, so that a full budget stops no ordinary statement. */
    private static final int SMALL_BYTES = 256 << 10;

    /** Parse, Bind, Describe, Execute and Close, which get no answer until a Flush or Sync follows. */
    private static final String CONTINUED_TYPES = "PBDEC";

    private static final int HEADER_BYTES = 5;
    private static final int YIELD_BYTES = 64 << 10;

    private static final long BUSY = Long.MIN_VALUE;

    /** Turns the stream's timeout on or off. */
    public interface ReadTimeout {
        void set(boolean isOn) throws IOException;
    }

    private final InputStream in;
    private final MemoryReservation memory;
    private final long pauseMillis;
    private final ReadProgress progress = new ReadProgress();
    private final byte[] lengthBytes = new byte[4];
    private ReadTimeout timeout = _ -> {};
    private volatile long idleSinceMillis = BUSY;
    private volatile long turn;
    private char lastRequestType;
    private int unyieldedBytes;

    /**
     * The allowance covers the last message, until the next one is asked for. Whenever the stream times out, the reader looks at
     * how long the client has been silent: in the middle of a message, it may be for {@code pauseMillis}.
     */
    public MessageReader(InputStream in, MemoryReservation memory, long pauseMillis) {
        this.in = in;
        this.pauseMillis = pauseMillis;
        this.memory = memory;
    }

    /** From now on the wait for a request has no timeout. That would wake the timer of virtual threads twice for each. */
    public void switchTimeoutBy(ReadTimeout given) {
        timeout = given;
    }

    /** A connection's first messages have no type. It reads no further than the message's end. */
    public FrontendMessage startup() throws IOException {
        progress.begin();
        return body('\0', length(MAX_LOGIN_BYTES));
    }

    /** A message from a client that has not yet logged in. */
    public FrontendMessage login() throws IOException {
        return body(type(_ -> {}), length(MAX_LOGIN_BYTES));
    }

    public FrontendMessage next() throws IOException {
        boolean followsAnswer = CONTINUED_TYPES.indexOf(lastRequestType) < 0;
        timeout.set(false);
        idleSinceMillis = Deadline.nowMillis();
        try {
            lastRequestType = type(_ -> {});
        } finally {
            idleSinceMillis = BUSY;
        }
        timeout.set(true);
        turn = followsAnswer ? turn + 1 : turn;
        return bounded(lastRequestType);
    }

    /**
     * A message that belongs to the COPY that the last request began. While none comes, {@code silence} is told now and then for
     * how many milliseconds, and ends the wait by throwing.
     */
    public FrontendMessage nextOfCopy(LongConsumer silence) throws IOException {
        return bounded(type(silence));
    }

    /** Whether bytes of another message have come already. */
    public boolean hasMore() throws IOException {
        return in.available() > 0;
    }

    /** For how long the next request has been awaited. Any thread may ask. */
    public long idleMillis() {
        long sinceMillis = idleSinceMillis;
        return sinceMillis == BUSY ? 0 : Deadline.nowMillis() - sinceMillis;
    }

    /** Counts the runs of messages that the client sends without awaiting an answer. Any thread may ask. */
    public long turn() {
        return turn;
    }

    public long pauseMillis() {
        return pauseMillis;
    }

    /** The type of the last message from {@link #next}, even if it was skipped. */
    public char lastRequestType() {
        return lastRequestType;
    }

    private char type(LongConsumer silence) throws IOException {
        memory.resize(0);
        long sinceMillis = Deadline.nowMillis();
        while (true) {
            try {
                int type = in.read();
                if (type < 0) {
                    throw new EOFException();
                }
                progress.begin();
                return (char) type;
            } catch (SocketTimeoutException _) {
                silence.accept(Deadline.nowMillis() - sinceMillis);
            }
        }
    }

    private void fill(byte[] bytes, int length) throws IOException {
        for (int filled = 0; filled < length; ) {
            try {
                int count = in.read(bytes, filled, length - filled);
                if (count < 0) {
                    throw new EOFException();
                }
                filled += count;
                progress.add(count);
            } catch (SocketTimeoutException _) {
                // The pause is judged below, like a trickle.
            }
            if (filled < length && progress.pausedMillis() > pauseMillis) {
                throw new ProtocolException("The rest of a message did not come in time");
            }
        }
    }

    private FrontendMessage bounded(char type) throws IOException {
        int length = length(Integer.MAX_VALUE);
        try {
            if (length > MAX_MESSAGE_BYTES) {
                throw SqlState.LIMIT_EXCEEDED.error(
                        "A message can have at most %s MiB".formatted(MAX_MESSAGE_BYTES >> 20));
            }
            memory.resize(length > SMALL_BYTES ? length : 0);
        } catch (PostgresException e) {
            byte[] unwanted = new byte[YIELD_BYTES];
            for (int left = length; left > 0; left -= unwanted.length) {
                fill(unwanted, Math.min(left, unwanted.length));
            }
            throw e;
        }
        return body(type, length);
    }

    private int length(int maxBytes) throws IOException {
        fill(lengthBytes, lengthBytes.length);
        long length = ByteBuffer.wrap(lengthBytes).getInt() - 4L;
        if (length < 0 || length > maxBytes) {
            throw new ProtocolException("A message has an invalid length; this port speaks PostgreSQL's protocol");
        }
        return (int) length;
    }

    @SuppressWarnings("ThreadPriorityCheck")
    private FrontendMessage body(char type, int length) throws IOException {
        byte[] body = new byte[length];
        fill(body, length);
        unyieldedBytes += length + HEADER_BYTES;
        if (unyieldedBytes >= YIELD_BYTES) {
            // Nothing else takes the carrier from a virtual thread whose client keeps it busy.
            unyieldedBytes = 0;
            Thread.yield();
        }
        return new FrontendMessage(type, body);
    }
}
