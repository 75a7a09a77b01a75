package io.tidewater.core;

import io.netty.buffer.ByteBufUtil;

/**
 * The names under which logs remember producers: the ID that the client gave, after its principal and a NUL if it has
 * one. No ID holds a NUL, so one principal cannot spell another's producer.
 */
public final class ProducerNames {
    public static final char SEPARATOR = '\0';

    public static final int MAX_ID_BYTES = 256;

    private ProducerNames() {}

    /** Fails unless a client may give these. */
    public static void verify(String producerId, long sequence, int generation) {
        if (ByteBufUtil.utf8Bytes(producerId) > MAX_ID_BYTES) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST, "A producer ID has at most %s bytes".formatted(MAX_ID_BYTES));
        }
        if (producerId.indexOf(SEPARATOR) >= 0) {
            throw new TidewaterException(ErrorCode.INVALID_REQUEST, "A producer ID cannot hold the character U+0000");
        }
        if (sequence < 0 || generation < 0) {
            throw new TidewaterException(ErrorCode.INVALID_REQUEST, "Sequences and generations start at 0");
        }
    }

    /** The empty principal is that of a cluster without keys, and of the admin key. */
    public static String of(String principal, String producerId) {
        return principal.isEmpty() || producerId.isEmpty() ? producerId : principal + SEPARATOR + producerId;
    }

    /** The ID that the client gave, which alone decides the partition. */
    public static String idOf(String name) {
        return name.substring(name.indexOf(SEPARATOR) + 1);
    }
}
