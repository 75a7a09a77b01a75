package io.tidewater.core.wire;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** TLS 1.2 and 1.3 from PEM files. An IllegalArgumentException names a file that cannot be used. */
public final class Tls {
    private static final String[] PROTOCOLS = {"TLSv1.3", "TLSv1.2"};

    private Tls() {}

    /** For the end that answers. */
    public static JdkSslContext serving(Path certificateFile, Path keyFile) {
        try {
            return (JdkSslContext) SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile())
                    .sslProvider(SslProvider.JDK)
                    .protocols(PROTOCOLS)
                    .build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "Cannot use certificate %s with key %s: %s".formatted(certificateFile, keyFile, e.getMessage()), e);
        }
    }

    /** For the end that calls. It verifies host names, and trusts the file's authorities or else the JDK's. */
    public static JdkSslContext trusting(@Nullable Path caFile) {
        try {
            return (JdkSslContext) SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .trustManager(caFile == null ? null : caFile.toFile())
                    .endpointIdentificationAlgorithm("HTTPS")
                    .protocols(PROTOCOLS)
                    .build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new IllegalArgumentException("Cannot read CA certificates in PEM form from " + caFile, e);
        }
    }

    /** The same trust for the JDK's HTTP client, which verifies host names itself. */
    public static SSLContext forHttpClient(@Nullable Path caFile) {
        return trusting(caFile).context();
    }
}
