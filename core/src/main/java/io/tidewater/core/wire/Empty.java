package io.tidewater.core.wire;

/** The message with nothing to say. */
public record Empty() {
    public static final Empty VALUE = new Empty();
}
