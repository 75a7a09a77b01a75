package io.tidewater.core.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.tidewater.core.Checksums;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import java.util.Locale;
import java.util.function.Supplier;

/**
 * The frame, in big-endian order.
 *
 * <pre>
 * i32 length of all that follows | u32 CRC32C of all that follows it | u8 kind | u16 method | i32 call | payload
 * </pre>
 */
final class Frames {
    static final int MAX_BYTES = 64 << 20;
    /** The limit until the caller has been let in. */
    static final int MAX_HELLO_BYTES = 4 << 10;

    static final byte REQUEST = 1;
    static final byte ONE_WAY = 2;
    static final byte ANSWER = 3;
    /** Carries a {@code Problem}. With call 0 it is about the connection, which then closes. */
    static final byte FAILURE = 4;

    static final Codec<Problem> PROBLEM = Codec.of(Problem.class);

    static final int MIN_BYTES = 11;

    private Frames() {}

    static <T> ByteBuf encode(ByteBufAllocator allocator, byte kind, int method, int call, Codec<T> codec, T value) {
        return encode(allocator::ioBuffer, kind, method, call, codec, value);
    }

    static <T> ByteBuf encode(Supplier<ByteBuf> empty, byte kind, int method, int call, Codec<T> codec, T value) {
        ByteBuf frame = Unpooled.EMPTY_BUFFER;
        try {
            frame = empty.get();
            frame.writeLong(0).writeByte(kind).writeShort(method).writeInt(call);
            codec.encode(value, frame);
            int length = frame.readableBytes() - 4;
            if (length > MAX_BYTES) {
                throw new TidewaterException(
                        ErrorCode.TOO_LARGE,
                        String.format(
                                Locale.ROOT, "A message takes %,d bytes and the limit is %,d", length, MAX_BYTES));
            }
            return frame.setInt(0, length).setInt(4, checksum(frame, 8, length - 4));
        } catch (RuntimeException e) {
            frame.release();
            throw e;
        } catch (OutOfMemoryError e) {
            // This is the JVM's cap on direct buffers, which must not stop the sender's thread.
            frame.release();
            throw noRoom(e);
        }
    }

    static TidewaterException noRoom(Throwable cause) {
        return Problem.of(ErrorCode.OVERLOADED, "There is no room for another message: " + cause.getMessage())
                .toException();
    }

    static int checksum(ByteBuf bytes, int offset, int length) {
        return Checksums.crc32c(bytes.internalNioBuffer(offset, length));
    }
}
