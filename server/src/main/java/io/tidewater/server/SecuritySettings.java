package io.tidewater.server;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.tidewater.core.wire.ConnectionLimiter;
import io.tidewater.core.wire.Tls;
import io.tidewater.objects.ObjectsPart;
import io.tidewater.server.auth.Authenticator;
import io.tidewater.server.service.StallTimeouts;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.node.Settings;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The settings that say who may talk to a node, and how. */
final class SecuritySettings {
    private static final Setting<String> SECRET =
            Setting.text("cluster.secret", "", "What nodes show one another. Required beyond loopback");
    private static final Setting<String> ADMIN_KEY = Setting.text(
            "auth.admin_key",
            "",
            "An API key with every right. Once set, every client needs a key. Required beyond loopback");
    private static final Setting<String> CERTIFICATE_FILE = Setting.text(
            "tls.certificate_file",
            "",
            "The node's certificate and its chain, as PEM. Once set, every connection uses TLS. "
                    + "Required beyond loopback");
    private static final Setting<String> KEY_FILE =
            Setting.text("tls.key_file", "", "The certificate's private key, as PEM without a password");
    private static final Setting<String> CA_FILE = Setting.text(
            "tls.ca_file", "", "The authorities that sign other nodes' certificates, as PEM. Empty means the JDK's");
    private static final Setting<Integer> MAX_CONNECTIONS = Setting.count(
            "node.max_connections",
            32_768,
            "The most clients on each of a node's HTTP and native ports. Other nodes do not count");
    private static final Setting<Long> GREETING_TIMEOUT = Setting.millis(
            "node.greeting_timeout", "10s", "How long a new connection has for its handshake and to show its key");

    static final List<Setting<?>> ALL = List.of(
            SECRET,
            ADMIN_KEY,
            CERTIFICATE_FILE,
            KEY_FILE,
            CA_FILE,
            ObjectsPart.ALLOW_PLAINTEXT,
            MAX_CONNECTIONS,
            GREETING_TIMEOUT,
            StallTimeouts.TIMEOUT);

    private final Settings settings;
    private final @Nullable JdkSslContext serving;
    private final @Nullable SslContext calling;

    SecuritySettings(Settings settings, boolean onLoopback) {
        this.settings = settings;
        boolean hasTls = has(CERTIFICATE_FILE);
        if (!onLoopback && !(has(SECRET) && has(ADMIN_KEY))) {
            throw new IllegalArgumentException(
                    "A node listens beyond loopback only with credentials: set cluster.secret and auth.admin_key");
        }
        // Otherwise a client could skip its key by claiming to be a node.
        if (has(ADMIN_KEY) && !has(SECRET)) {
            throw new IllegalArgumentException("auth.admin_key protects nothing without cluster.secret: set both");
        }
        if (hasTls != has(KEY_FILE) || (has(CA_FILE) && !hasTls)) {
            throw new IllegalArgumentException("TLS needs both tls.certificate_file and tls.key_file");
        }
        if (!onLoopback && !hasTls && !settings.get(ObjectsPart.ALLOW_PLAINTEXT)) {
            throw new IllegalArgumentException(
                    "A node listens beyond loopback only with TLS: set tls.certificate_file, "
                            + "tls.key_file and tls.ca_file or, on a network that you trust, tls.allow_plaintext=true");
        }
        if (settings.get(MAX_CONNECTIONS) == 0
                || settings.get(GREETING_TIMEOUT) == 0
                || settings.get(StallTimeouts.TIMEOUT) == 0) {
            throw new IllegalArgumentException(
                    "node.max_connections, node.stall_timeout and node.greeting_timeout must be above 0");
        }
        serving = hasTls ? Tls.serving(path(CERTIFICATE_FILE), path(KEY_FILE)) : null;
        calling = hasTls ? Tls.trusting(has(CA_FILE) ? path(CA_FILE) : null) : null;
    }

    Authenticator newAuthenticator(boolean isAudited) {
        return new Authenticator(settings.get(SECRET), settings.get(ADMIN_KEY), isAudited);
    }

    /** Each port has its own. */
    ConnectionLimiter newLimiter() {
        return new ConnectionLimiter(serving, settings.get(MAX_CONNECTIONS), settings.get(GREETING_TIMEOUT));
    }

    @Nullable
    String clusterSecret() {
        return has(SECRET) ? settings.get(SECRET) : null;
    }

    Optional<SSLContext> servingTls() {
        return Optional.ofNullable(serving).map(JdkSslContext::context);
    }

    /** For calls to other nodes. */
    @Nullable
    SslContext callingTls() {
        return calling;
    }

    private boolean has(Setting<String> setting) {
        return !settings.get(setting).isEmpty();
    }

    private Path path(Setting<String> setting) {
        return Path.of(settings.get(setting));
    }
}
