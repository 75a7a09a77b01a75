package io.tidewater.objects.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.testing.Waiting;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One mock on loopback is the store, the token service and a container's agent. The metadata service is off. */
@Timeout(300)
class StoreCredentialsTest {
    private static final String ROLE = "arn:aws:iam::000000000000:role/lake";

    @TempDir
    Path directory;

    private final Properties properties = (Properties) System.getProperties().clone();
    private HttpServer mock;
    private String url;
    private volatile String issued = "first";
    private volatile String lastTokenRequest = "";
    /** By the path of the request. */
    private final Map<String, List<String>> signers = new ConcurrentHashMap<>();

    @BeforeEach
    void start() throws IOException {
        mock = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        url = "http://127.0.0.1:" + mock.getAddress().getPort();
        mock.createContext("/tidewater", exchange -> {
            signers.computeIfAbsent(exchange.getRequestURI().getPath(), _ -> new CopyOnWriteArrayList<>())
                    .add(signerOf(exchange));
            reply(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>");
        });
        mock.createContext("/", exchange -> {
            String form = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            lastTokenRequest = signerOf(exchange) + " " + form;
            reply(exchange, 200, """
                    <%1$sResponse><%1$sResult><Credentials><AccessKeyId>%2$s</AccessKeyId><SecretAccessKey>s</SecretAccessKey>
                    <SessionToken>%2$s-token</SessionToken><Expiration>%3$s</Expiration></Credentials></%1$sResult></%1$sResponse>
                    """.formatted(
                            form.replaceAll(".*Action=(\\w+).*", "$1"),
                            issued,
                            Instant.now().plusSeconds(2)));
        });
        mock.createContext(
                "/agent",
                exchange ->
                        reply(exchange, 200, """
                {"AccessKeyId": "%1$s", "SecretAccessKey": "s", "Token": "%1$s-token", "Expiration": "%2$s"}
                """.formatted(issued, Instant.now().plusSeconds(2))));
        mock.start();
        System.setProperty("aws.disableEc2Metadata", "true");
        System.setProperty("aws.ec2MetadataServiceEndpoint", url);
        System.setProperty("aws.configFile", directory.resolve("config").toString());
        System.setProperty(
                "aws.sharedCredentialsFile", directory.resolve("credentials").toString());
        System.setProperty("aws.profile", "default");
    }

    @AfterEach
    void stop() {
        System.setProperties(properties);
        mock.stop(0);
    }

    @Test
    void aRoleIsAssumedWithTemporaryKeysAndRenewed() {
        try (StoreClient client = connect(Map.of(
                "store.access_key", "own",
                "store.secret_key", "s",
                "store.session_token", "own-token",
                "store.role_arn", ROLE,
                "store.sts_url", url))) {
            assertRotates(client, () -> {});
            assertThat(lastTokenRequest).startsWith("own own-token ").contains("Action=AssumeRole&", "lake");
        }
    }

    @Test
    void aWebIdentityIsReadAgainForEachRenewal() {
        System.setProperty("aws.roleArn", ROLE);
        System.setProperty("aws.webIdentityTokenFile", write("identity", "old-jwt"));
        try (StoreClient client = connect(Map.of("store.credentials", "web_identity", "store.sts_url", url))) {
            assertRotates(client, () -> write("identity", "new-jwt"));
            while (!lastTokenRequest.contains("WebIdentityToken=new-jwt")) {
                signerOf(client);
            }
        }
    }

    @Test
    void aContainersRoleIsRenewed() {
        System.setProperty("aws.containerCredentialsFullUri", url + "/agent");
        System.setProperty("aws.containerServiceEndpoint", url + "/agent");
        try (StoreClient client = connect(Map.of("store.credentials", "container"))) {
            assertRotates(client, () -> {});
        }
    }

    @Test
    void aProfileIsReadAgainWhenItChanges() {
        String profile = "[default]%naws_access_key_id=%1$s%naws_secret_access_key=s%naws_session_token=%1$s-token%n";
        write("credentials", profile.formatted("first"));
        try (StoreClient client = connect(Map.of("store.credentials", "profile"))) {
            assertRotates(client, () -> write("credentials", profile.formatted("second")));
        }
    }

    @Test
    void withoutAProfileTheStoreIsDownUntilOneIsRenamedIntoPlaceHoweverOld() throws IOException {
        try (StoreClient client = connect(Map.of("store.credentials", "profile"))) {
            for (String key : List.of("first", "second")) {
                Waiting.await("the store is down", () -> {
                    try {
                        client.store().get("any", Deadline.afterMillis(60_000));
                    } catch (TidewaterException e) {
                        assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE);
                    }
                    return client.store().isKnownDown();
                });
                Path staged = Files.writeString(
                        directory.resolve("old"),
                        "[default]%naws_access_key_id=%s%naws_secret_access_key=s%n".formatted(key));
                Files.setLastModifiedTime(staged, FileTime.fromMillis(0));
                Files.move(staged, directory.resolve("credentials"), StandardCopyOption.ATOMIC_MOVE);

                Waiting.await("the store is back", () -> !client.store().isKnownDown());
                assertThat(signerOf(client)).startsWith(key);
                write("credentials", "Error: the agent could not log in\n");
            }
        }
    }

    @Test
    void anIncompleteSourceIsRefusedAndNoOtherIsTried() {
        write("credentials", "[default]\naws_access_key_id=stray\naws_secret_access_key=s\n");
        Map.of(
                        Map.<String, String>of(), "store.access_key",
                        Map.of("store.credentials", "web_identity"), "store.sts_url",
                        Map.of("store.credentials", "profile", "store.access_key", "a"), "either",
                        Map.of("store.credentials", "instance"), "AWS_EC2_METADATA_DISABLED")
                .forEach((settings, advice) ->
                        assertThatThrownBy(() -> connect(settings)).hasMessageContaining(advice));
    }

    private void assertRotates(StoreClient client, Runnable rotate) {
        assertThat(signerOf(client)).isEqualTo("first first-token");
        rotate.run();
        issued = "second";
        for (String signer = signerOf(client); !signer.equals("second second-token"); signer = signerOf(client)) {
            assertThat(signer).isEqualTo("first first-token");
        }
    }

    private StoreClient connect(Map<String, String> given) {
        Map<String, String> values = new HashMap<>(given);
        values.put("store.url", url);
        return new StoreClient(new Settings(values), new Metrics());
    }

    /**
     * Of the first request that arrives, so that no repeat can put it right. A call is repeated because a first one loads
     * much of the SDK, which on a busy machine can outlast an attempt.
     */
    private String signerOf(StoreClient client) {
        String key = UUID.randomUUID().toString();
        Waiting.await("the store answers", () -> {
            try {
                return client.store().get(key, Deadline.afterMillis(60_000)).isEmpty();
            } catch (TidewaterException e) {
                assertThat(e).hasMessageContaining("did not answer in time");
                return false;
            }
        });
        return signers.get("/tidewater/" + key).getFirst();
    }

    private static String signerOf(HttpExchange exchange) {
        return String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"))
                        .replaceAll(".*Credential=([^/]+)/.*", "$1")
                + " " + exchange.getRequestHeaders().getFirst("x-amz-security-token");
    }

    private String write(String name, String text) {
        try {
            Path staged = Files.writeString(directory.resolve("staged"), text);
            return Files.move(staged, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE)
                    .toString();
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    private static void reply(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            byte[] bytes = body.getBytes(UTF_8);
            exchange.sendResponseHeaders(status, bytes.length);
            exchange.getResponseBody().write(bytes);
        }
    }
}
