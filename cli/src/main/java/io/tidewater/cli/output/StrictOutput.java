package io.tidewater.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import org.apache.commons.io.output.ProxyOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A command's output, which ends the command when it cannot be written. A {@link PrintWriter} alone would go on, and leave a
 * hole in the result. Nothing is written after the first failure.
 */
public final class StrictOutput extends ProxyOutputStream {
    /** Unchecked, so that it passes through a {@link PrintWriter}. */
    public static final class Failure extends RuntimeException {
        private static final long serialVersionUID = 1;

        Failure(IOException cause) {
            super("The output could not be written, so it is not whole: " + cause.getMessage(), cause);
        }
    }

    private @Nullable IOException failure;

    private StrictOutput(OutputStream target) {
        super(target);
    }

    public static PrintWriter to(OutputStream target) {
        return new PrintWriter(new BufferedWriter(new OutputStreamWriter(new StrictOutput(target), UTF_8)), true);
    }

    @Override
    protected void beforeWrite(int count) throws IOException {
        if (failure != null) {
            throw failure;
        }
    }

    @Override
    protected void handleIOException(IOException e) {
        failure = e;
        throw new Failure(e);
    }
}
