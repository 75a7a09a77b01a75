package io.tidewater.objects.s3;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.Header;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;

/**
 * Resets the connection of an upload that is interrupted. The interrupt alone would close it, and the kernel would go on sending
 * the megabytes in its buffer, over a link that is probably too narrow already.
 */
record ResettingHttpClient(SdkHttpClient client) implements SdkHttpClient {
    private static final long SMALL_BODY_BYTES = 64 << 10;

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        long bodyBytes = request.httpRequest()
                .firstMatchingHeader(Header.CONTENT_LENGTH)
                .map(Long::parseLong)
                .orElse(0L);
        ExecutableHttpRequest prepared = client.prepareRequest(request);
        return bodyBytes <= SMALL_BODY_BYTES ? prepared : new Upload(prepared);
    }

    @Override
    public String clientName() {
        return client.clientName();
    }

    @Override
    public void close() {
        client.close();
    }

    private record Upload(ExecutableHttpRequest request) implements ExecutableHttpRequest {
        @Override
        public HttpExecuteResponse call() throws IOException {
            FutureTask<HttpExecuteResponse> sending = new FutureTask<>(request);
            Thread.startVirtualThread(sending);
            try {
                return sending.get();
            } catch (InterruptedException _) {
                abort();
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("The upload was cancelled");
            } catch (ExecutionException e) {
                switch (e.getCause()) {
                    case IOException failure -> throw failure;
                    case RuntimeException failure -> throw failure;
                    case null, default -> throw new IllegalStateException(e);
                }
            }
        }

        @Override
        public void abort() {
            request.abort();
        }
    }
}
