package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.SslContext;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Connection;
import io.tidewater.core.wire.ConnectionLimiter;
import io.tidewater.core.wire.Dispatcher;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Hello;
import io.tidewater.core.wire.Method;
import io.tidewater.core.wire.Network;
import io.tidewater.core.wire.Tls;
import io.tidewater.server.auth.Certificates;
import io.tidewater.spi.node.Settings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a connection must pass before its first request: TLS, the greeting's deadline, and the limit on clients. */
class ConnectionLimiterTest {
    private static final Method<Empty, Empty> PING =
            Method.of(50, "ping", Method.Lane.CONTROL, Empty.class, Empty.class);
    private static final Hello CLIENT = Hello.ofClient("key");
    private static final long PATIENT_MILLIS = 120_000;

    private final List<Network> networks = new ArrayList<>();

    @TempDir
    Path folder;

    @AfterEach
    void stop() {
        networks.forEach(Network::close);
    }

    @Test
    void aCallerVerifiesTheAuthorityAndTheHostName() throws IOException {
        Certificates right = Certificates.issue(List.of("127.0.0.1"));
        Certificates misnamed = Certificates.issue(List.of("elsewhere.invalid"));
        InetSocketAddress address = listen(new ConnectionLimiter(serving(right), 10, PATIENT_MILLIS));
        InetSocketAddress impostor = listen(new ConnectionLimiter(serving(misnamed), 10, PATIENT_MILLIS));

        assertThat(problemOf(connect(address, trusting(right), CLIENT))).isNull();
        assertRefused(connect(address, trusting(misnamed), CLIENT), "certification path");
        assertRefused(connect(impostor, trusting(misnamed), CLIENT), "No subject alternative names matching");
        assertRefused(connect(address, null, CLIENT), "takes only TLS");
        assertRefused(connect(address, null, Hello.ofNode("n2", "key")), "takes only TLS");
        InetSocketAddress plain = listen(new ConnectionLimiter(null, 10, PATIENT_MILLIS));
        assertThat(problemOf(connect(plain, trusting(right), CLIENT)).message()).contains("does it use TLS?");
    }

    @Test
    void clientsBeyondTheLimitAreRefusedAndNodesAreNot() {
        InetSocketAddress address = listen(new ConnectionLimiter(null, 1, PATIENT_MILLIS));
        Connection first = connect(address, null, CLIENT);
        assertThat(problemOf(first)).isNull();

        Problem refusal = problemOf(connect(address, null, CLIENT));
        assertThat(refusal.code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(refusal.outcome()).isEqualTo(Outcome.NOT_WRITTEN);
        assertThat(problemOf(connect(address, null, Hello.ofNode("n2", "key")))).isNull();

        first.close();
        InProcessCluster.eventually(() -> problemOf(connect(address, null, CLIENT)) == null);
    }

    @Test
    void aConnectionThatNeverGreetsIsDroppedAndOneThatHasIsKept() throws IOException {
        Certificates certificates = Certificates.issue(List.of("127.0.0.1"));
        InetSocketAddress address = listen(new ConnectionLimiter(serving(certificates), 10, 2_000));
        SslContext trust = trusting(certificates);
        AtomicReference<Connection> greeted = new AtomicReference<>();
        InProcessCluster.eventually(
                () -> problemOf(greeted.updateAndGet(_ -> connect(address, trust, CLIENT))) == null);

        try (Socket silent = new Socket(address.getAddress(), address.getPort())) {
            silent.setSoTimeout((int) PATIENT_MILLIS);
            assertThat(silent.getInputStream().read()).isEqualTo(-1);
        }
        assertThat(problemOf(greeted.get())).isNull();
    }

    @Test
    void beyondLoopbackANodeNeedsTlsOrAnExplicitWaiver() {
        Map<String, String> settings = new HashMap<>(Map.of("cluster.secret", "s", "auth.admin_key", "k"));

        assertThatThrownBy(() -> new SecuritySettings(new Settings(settings), false))
                .hasMessageContainingAll("tls.certificate_file", "tls.allow_plaintext=true");
        settings.put("tls.allow_plaintext", "true");
        assertThat(new SecuritySettings(new Settings(settings), false).callingTls())
                .isNull();
        settings.putAll(Map.of("tls.certificate_file", "missing.pem", "tls.key_file", "missing.key"));
        assertThatThrownBy(() -> new SecuritySettings(new Settings(settings), false))
                .hasMessageContaining("Cannot use certificate missing.pem");
    }

    private InetSocketAddress listen(ConnectionLimiter limiter) {
        Dispatcher<String> dispatcher = new Dispatcher<>(_ -> "anyone");
        dispatcher.serve(PING, (request, _) -> CompletableFuture.completedFuture(request));
        networks.add(new Network("server", 1));
        var bound = (InetSocketAddress) networks.getLast()
                .listen(new InetSocketAddress("127.0.0.1", 0), channel -> {
                    limiter.enter(channel);
                    dispatcher.attach(channel);
                })
                .localAddress();
        return Network.parseAddress("127.0.0.1:" + bound.getPort());
    }

    private Connection connect(InetSocketAddress address, SslContext tls, Hello hello) {
        networks.add(new Network("caller", 1, tls));
        return new Connection(networks.getLast(), address, hello);
    }

    private SslContext serving(Certificates certificates) throws IOException {
        return Tls.serving(file(certificates.certificate()), file(certificates.privateKey()));
    }

    private SslContext trusting(Certificates certificates) throws IOException {
        return Tls.trusting(file(certificates.authority()));
    }

    private Path file(String content) throws IOException {
        return Files.writeString(Files.createTempFile(folder, "", ".pem"), content);
    }

    private static void assertRefused(Connection connection, String reason) {
        Problem problem = problemOf(connection);
        assertThat(problem.message()).contains(reason);
        assertThat(problem.code()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    }

    private static Problem problemOf(Connection connection) {
        return connection
                .call(PING, Empty.VALUE, PATIENT_MILLIS)
                .handle((_, failure) -> failure == null
                        ? null
                        : TidewaterException.from(failure).problem())
                .join();
    }
}
