package io.tidewater.cli.api;

/** There is no cluster to ask. Nothing was sent. */
public final class UnreachableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UnreachableException(String message) {
        super(message);
    }
}
