package io.tidewater.cli.local;

/** A local process could not be started or stopped. The message is for the operator. */
public final class LaunchException extends RuntimeException {
    private static final long serialVersionUID = 1;

    LaunchException(String message) {
        super(message);
    }

    LaunchException(String message, Throwable cause) {
        super(message + ": " + cause, cause);
    }
}
