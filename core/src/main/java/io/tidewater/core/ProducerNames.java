package io.tidewater.core;

/**
 * The names under which logs remember producers: the ID that the client gave, after its principal and a NUL if it has
 * one. No ID holds a NUL, so one principal cannot spell another's producer.
 */
public final class ProducerNames {
    public static final char SEPARATOR = '\0';

    private ProducerNames() {}

    /** The empty principal is that of a cluster without keys, and of the admin key. */
    public static String of(String principal, String producerId) {
        return principal.isEmpty() || producerId.isEmpty() ? producerId : principal + SEPARATOR + producerId;
    }

    /** The ID that the client gave, which alone decides the partition. */
    public static String idOf(String name) {
        return name.substring(name.indexOf(SEPARATOR) + 1);
    }
}
