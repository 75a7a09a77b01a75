package io.tidewater.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.server.auth.ScramKeys;
import io.tidewater.server.service.OpenCalls;
import io.tidewater.server.service.Services;
import io.tidewater.spi.sql.Access;
import java.io.File;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.KeyStore;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Who gets in. The port stands alone here, so only the statements of a session itself can run. */
class PostgresLoginTest {
    private static final byte[] SALT = "one salt for all".getBytes(UTF_8);

    private record TwoKeys(boolean required, byte[] salt, List<Verifier> verifiers) implements ScramKeys {}

    private final List<ScramKeys.Verifier> verifiers = new CopyOnWriteArrayList<>(List.of(
            ScramKeys.Verifier.of("first", SALT, Access.ALL), ScramKeys.Verifier.of("second", SALT, Access.ALL)));

    private volatile Optional<SSLContext> tls = Optional.empty();
    private LoopbackNode node;
    private PostgresServer server;

    @BeforeEach
    void start(@TempDir Path directory) {
        node = new LoopbackNode("n1", directory, Map.of("postgres.max_connections", "2"));
        server = new PostgresServer(
                node.context(),
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                new Services(null, null, null, null, null, null, null, null, null, new OpenCalls()),
                new TwoKeys(true, SALT, verifiers),
                () -> tls);
    }

    @AfterEach
    void stop() {
        server.close();
        node.close();
    }

    @Test
    void anyKeyLogsInUntilItIsRevoked() throws SQLException {
        assertThat(stateOf(() -> open("password=third"))).isEqualTo("28P01");
        try (Connection first = open("password=first");
                Connection second = open("password=second")) {
            assertThat(stateOf(() -> open("password=first"))).isEqualTo("53300");
            verifiers.removeLast();
            assertThat(stateOf(() -> second.createStatement().execute("SHOW ALL")))
                    .isEqualTo("28000");
            assertThat(second.isValid(60)).isFalse();
            assertThat(first.isValid(60)).isTrue();
        }
        assertThat(stateOf(() -> open("password=second"))).isEqualTo("28P01");
    }

    @Test
    void tlsIsRequiredOnceThereIsACertificate(@TempDir Path directory) throws Exception {
        tls = Optional.of(selfSigned(directory.resolve("keys.p12").toFile()));
        assertThat(stateOf(() -> open("password=first&sslmode=disable"))).isEqualTo("28000");
        try (Connection encrypted = open("password=first&sslmode=require")) {
            assertThat(encrypted.isValid(60)).isTrue();
        }
    }

    private Connection open(String options) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/tidewater?user=tidewater&%s".formatted(server.port(), options));
    }

    private static String stateOf(ThrowingCallable call) {
        return catchThrowableOfType(SQLException.class, call).getSQLState();
    }

    private static SSLContext selfSigned(File store) throws Exception {
        String keytool =
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
        Process process = new ProcessBuilder(
                        keytool,
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=localhost",
                        "-storepass",
                        "secret",
                        "-keystore",
                        store.getPath())
                .start();
        assertThat(process.waitFor()).isZero();
        char[] password = "secret".toCharArray();
        KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
        keys.init(KeyStore.getInstance(store, password), password);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), null, null);
        return context;
    }
}
