package io.tidewater.standin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Random;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.services.s3.model.S3Exception;

@Timeout(60)
class FaultsTest extends StoreFixture {
    private static final String LOOPBACK = "Host: 127.0.0.1\r\n";

    @Test
    void downDropsConnectionsUntilCleared() throws IOException {
        setFaults("{\"down\": true}");
        assertThatThrownBy(() -> put("a", "x")).isInstanceOf(SdkClientException.class);
        assertThat(send("GET /_faults", LOOPBACK, "")).endsWith("{\"down\":true}\n");
        setFaults("{}");
        assertThat(keys()).isEmpty();
    }

    @Test
    void throttledRequestsAreNotApplied() throws IOException {
        setFaults("{\"throttle\": 1}");
        assertThatThrownBy(() -> put("a", "x".repeat(8 << 20)))
                .isInstanceOfSatisfying(
                        S3Exception.class, e -> assertThat(e.statusCode()).isEqualTo(503));
        setFaults("{}");
        assertThat(keys()).isEmpty();
    }

    @Test
    void lostReplyWasApplied() throws IOException {
        setFaults("{\"lose_reply\": 1}");
        assertThatThrownBy(() -> put("a", "x")).isInstanceOf(SdkClientException.class);
        setFaults("{}");
        assertThat(get("a")).isEqualTo("x");
    }

    @Test
    void lateRequestLandsAfterItsCallerFailed() throws Exception {
        setFaults("{\"apply_late\": 1}");
        assertThatThrownBy(() -> put("a", "x")).isInstanceOf(SdkClientException.class);
        setFaults("{}");
        while (keys().isEmpty()) {
            Thread.sleep(50);
        }
        assertThat(get("a")).isEqualTo("x");
    }

    @Test
    void latencyAndBandwidthHoldRequestsBack() throws IOException {
        put("a", "x".repeat(300_000));
        setFaults("{\"latency_ms\": 200, \"bytes_per_second\": 1000000}");
        long startNanos = System.nanoTime();
        assertThat(get("a")).hasSize(300_000);
        assertThat((System.nanoTime() - startNanos) / 1_000_000).isGreaterThan(480);
    }

    @Test
    void drawsFollowTheSetPercentilesAndFractions() {
        Faults faults =
                Faults.parse("{\"latency_ms\": 50, \"latency_p99_ms\": 200, \"throttle\": 0.3, \"lose_reply\": 0.1}");
        Random random = new Random(1);
        double[] delays = DoubleStream.generate(() -> faults.drawDelayMillis(random))
                .limit(100_000)
                .sorted()
                .toArray();
        assertThat(delays[50_000]).isCloseTo(50, withinPercentage(3));
        assertThat(delays[99_000]).isCloseTo(200, withinPercentage(3));
        assertThat(Stream.generate(() -> faults.drawFate(random))
                        .limit(100_000)
                        .filter(Faults.Fate.REPLY_LOST::equals)
                        .count())
                .isCloseTo(10_000, withinPercentage(5));
    }

    @Test
    void badFaultsAreRefusedAndChangeNothing() throws IOException {
        setFaults("{\"jitter_ms\": 1}");
        assertThat(send("PUT /_faults", LOOPBACK, "{\"throtle\": 1}")).contains("HTTP/1.1 400", "throtle");
        assertThat(send("PUT /_faults", LOOPBACK, "{\"throttle\": 2}")).contains("HTTP/1.1 400", "between");
        assertThat(send("PUT /_faults", LOOPBACK, "null")).contains("HTTP/1.1 400");
        assertThat(send("GET /_faults", LOOPBACK, "")).endsWith("{\"jitter_ms\":1.0}\n");
    }

    @Test
    void webPagesReachNeitherFaultsNorObjects() throws IOException {
        String otherName = "Host: pages.example\r\n";
        assertThat(send("PUT /_faults", LOOPBACK + "Origin: http://pages.example\r\n", "{}"))
                .startsWith("HTTP/1.1 403");
        assertThat(send("PUT /_faults", otherName, "{}")).startsWith("HTTP/1.1 403");
        assertThat(send("PUT /_faults", otherName + "Authorization: Bearer secret\r\n", "{}"))
                .startsWith("HTTP/1.1 200");
        assertThat(send("PUT /tidewater/a", LOOPBACK, "x")).startsWith("HTTP/1.1 403");
    }

    @Test
    void aPrivateStoreAnswersNothingWithoutItsKey() throws IOException {
        server.close();
        server = StoreServer.startPrivate(options());

        assertThat(send("PUT /_faults", LOOPBACK, "{}")).startsWith("HTTP/1.1 403");
        assertThat(send("GET /_requests", LOOPBACK, "")).startsWith("HTTP/1.1 403");
    }

    @Test
    void requestsAreCountedByVerbAndShapeOfKey() throws IOException {
        put("tables/00ff/data/ab/01-2c_0-n1.parquet", "x");
        put("tables/0100/data/07/02-3d_1-n2.parquet", "y");
        keys();
        assertThat(send("GET /_requests", LOOPBACK, ""))
                .contains("\n1 LIST \n")
                .endsWith("\n2 PUT tables/*/data/*/*-*-*.parquet\n");
        assertThat(send("GET /_requests", "Host: pages.example\r\n", "")).startsWith("HTTP/1.1 403");
    }

    private void setFaults(String json) throws IOException {
        assertThat(send("PUT /_faults", LOOPBACK, json)).startsWith("HTTP/1.1 200");
    }

    private String send(String call, String headers, String body) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
            String request = "%s HTTP/1.1\r\n%sConnection: close\r\nContent-Length: %d\r\n\r\n%s"
                    .formatted(call, headers, body.length(), body);
            socket.getOutputStream().write(request.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
