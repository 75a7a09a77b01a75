package io.tidewater.cli.api;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpTimeoutException;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.ProxyInputStream;

/** An answer's body that fails when the node falls silent. The JDK's timeout ends with the headers. */
final class WatchedBody extends ProxyInputStream {
    private final long silenceMillis;
    private CompletableFuture<Void> reading = CompletableFuture.completedFuture(null);

    WatchedBody(InputStream body, long silenceMillis) {
        super(body);
        this.silenceMillis = silenceMillis;
    }

    @Override
    protected void beforeRead(int count) {
        reading = new CompletableFuture<Void>().orTimeout(silenceMillis, TimeUnit.MILLISECONDS);
        reading.exceptionally(_ -> {
            IOUtils.closeQuietly(in);
            return null;
        });
    }

    @Override
    protected void afterRead(int count) throws IOException {
        endWatch();
    }

    @Override
    protected void handleIOException(IOException e) throws IOException {
        endWatch();
        throw e;
    }

    private void endWatch() throws HttpTimeoutException {
        reading.complete(null);
        if (reading.isCompletedExceptionally()) {
            throw new HttpTimeoutException(
                    String.format(Locale.ROOT, "The node sent nothing for %,d ms", silenceMillis));
        }
    }
}
