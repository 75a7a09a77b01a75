package io.tidewater.objects.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.objects.CheckedFile;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.testing.Waiting;
import io.tidewater.standin.Faults;
import io.tidewater.standin.StoreServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class StoreClientTest {
    @TempDir
    Path directory;

    private final List<StoreClient> clients = new ArrayList<>();
    private final Metrics metrics = new Metrics();
    private StoreServer server;
    private ObjectStore store;
    private HttpServer mock;

    @BeforeEach
    void start() throws IOException {
        server = serve("store", 0);
        store = connect(Map.of());
        mock = HttpServer.create();
    }

    @AfterEach
    void stop() {
        clients.forEach(StoreClient::close);
        mock.stop(0);
        server.close();
    }

    @Test
    void readsWritesListsAndDeletesUnderItsPrefix() {
        store.put("t/a", bytes("0123456789"), later());
        store.put("t/b", new byte[0], later());
        assertThat(store.get("t/b", later()).orElseThrow().bytes()).isEmpty();
        assertThat(store.get("t/c", later())).isEmpty();
        assertThat(store.getRange("t/a", 8, 5, later())).isEqualTo(bytes("89"));
        assertThat(store.getRange("t/a", 10, 5, later())).isEmpty();
        assertThatThrownBy(() -> store.getRange("t/c", 0, 1, later()))
                .isInstanceOfSatisfying(
                        TidewaterException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.NOT_FOUND));
        assertThat(store.locationOf("t/a")).isEqualTo("s3://tidewater/lake/t/a");
        assertThat(keys(connect(Map.of("store.prefix", "")))).containsExactly("lake/t/a", "lake/t/b");
        store.delete(List.of("t/a", "t/c"), later());
        store.delete(List.of(), later());
        assertThat(keys(store)).containsExactly("t/b");
    }

    @Test
    void aListingGoesByTheStoresTokenPastEmptyPagesAndAFoldersOwnKey() throws IOException {
        String entry = "<Contents><Key>lake/%s</Key><Size>0</Size></Contents>";
        String more = "<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>";
        ObjectStore paged = connectToMock(request -> {
            String query = request.getRequestURI().getQuery();
            String page = query.contains("token=second")
                    ? more.formatted("third")
                    : query.contains("token=third")
                            ? entry.formatted("a")
                            : entry.formatted("") + more.formatted("second");
            reply(request, 200, "<ListBucketResult>%s</ListBucketResult>".formatted(page));
        });

        assertThat(paged.listAll("", "", StoreClientTest::later).limit(5).map(ObjectStore.Entry::key))
                .containsExactly("", "a");
    }

    @Test
    void aCancelledUploadLeavesNoBytesOnTheirWay() throws IOException, InterruptedException {
        CheckedFile file = CheckedFile.write(directory.resolve("large"), random(1 << 20));
        try (ServerSocket narrow = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
            ObjectStore client = connect(Map.of("store.url", "http://127.0.0.1:" + narrow.getLocalPort()));
            Thread upload =
                    Thread.startVirtualThread(new FutureTask<>(() -> client.putFile("large", file, later()), ""));
            try (Socket connection = narrow.accept()) {
                InputStream body = connection.getInputStream();
                body.skipNBytes(1 << 20);
                upload.interrupt();
                upload.join();

                assertThatThrownBy(body::readAllBytes).isInstanceOf(SocketException.class);
            }
        }
    }

    @Test
    void worksWithTheHabitsOfOtherStores() throws IOException {
        server.setFaults(Faults.parse(
                "{\"refuse_quoted_etags\": true, \"require_md5_on_delete\": true, \"require_checksum_on_put\": true}"));
        String first = store.putIf("pointer", bytes("1"), null, later()).orElseThrow();
        assertThat(store.putIf("pointer", bytes("2"), first, later())).isPresent();
        for (ObjectStore client : List.of(store, connect(Map.of()))) {
            assertThat(client.putIf("pointer", bytes("x"), first, later())).isEmpty();
        }
        assertThat(store.get("pointer", later()).orElseThrow().bytes()).isEqualTo(bytes("2"));

        byte[] content = random(33 << 20);
        connect(Map.of()).putFile("parts", CheckedFile.write(directory.resolve("large"), content), later());
        assertThat(Arrays.equals(store.get("parts", later()).orElseThrow().bytes(), content))
                .isTrue();

        store.delete(List.of("pointer", "parts"), later());
        assertThat(keys(store)).isEmpty();
    }

    @Test
    void conditionalPutIsSentOnceAndItsLostReplyIsUnknown() {
        String first = store.putIf("pointer", bytes("1"), null, later()).orElseThrow();
        assertThat(store.putIf("pointer", bytes("x"), null, later())).isEmpty();
        server.setFaults(Faults.parse("{\"lose_reply\": 1}"));
        assertThat(store.putIf("pointer", bytes("2"), first, later())).isEmpty();
        assertThat(metrics.all().get("store_requests_total").value().getAsDouble())
                .isEqualTo(3);
        server.setFaults(Faults.NONE);
        assertThat(store.get("pointer", later()).orElseThrow().bytes()).isEqualTo(bytes("2"));
    }

    @ParameterizedTest
    @CsvSource({"SlowDown, true, 3", "ServiceUnavailable, false, 1"})
    void aConditionalPutIsRepeatedOnlyIfTheStoreItselfAsksForFewerRequests(String code, boolean isTaken, int sent)
            throws IOException {
        AtomicInteger puts = new AtomicInteger();
        ObjectStore throttling = connectToMock(request -> {
            if (!request.getRequestMethod().equals("PUT")) {
                reply(request, 404, "<Error><Code>NoSuchKey</Code></Error>");
            } else if (puts.incrementAndGet() < 3) {
                reply(request, 503, "<Error><Code>%s</Code></Error>".formatted(code));
            } else {
                request.getResponseHeaders().add("ETag", "\"taken\"");
                reply(request, 200, "");
            }
        });

        assertThat(throttling.putIf("pointer", bytes("1"), null, later()).isPresent())
                .isEqualTo(isTaken);
        assertThat(puts).hasValue(sent);
    }

    @Test
    void conditionalPutsThatGetErrorsPauseLongerEachTimeAndThenGiveTheReason() throws IOException {
        AtomicInteger puts = new AtomicInteger();
        ObjectStore throttling = connectToMock(request -> {
            boolean isPut = request.getRequestMethod().equals("PUT");
            puts.addAndGet(isPut ? 1 : 0);
            reply(
                    request,
                    isPut ? 503 : 404,
                    "<Error><Code>%s</Code></Error>".formatted(isPut ? "SlowDown" : "NoSuchKey"));
        });
        long startMillis = Deadline.nowMillis();

        assertThatThrownBy(() ->
                        IntStream.range(0, 20).forEach(_ -> throttling.putIf("pointer", bytes("1"), null, later())))
                .hasMessageContaining("SlowDown");

        assertThat(puts).hasValue(7);
        assertThat(Deadline.nowMillis() - startMillis).isGreaterThan(2_000);
        assertThatThrownBy(() -> connect(Map.of("store.secret_key", "wrong")).putIf("a", bytes("1"), null, later()))
                .hasMessageContaining("SignatureDoesNotMatch");
    }

    @ParameterizedTest
    @CsvSource({"ThrottlingException", "Throttling", "KMS.ThrottlingException", "RequestLimitExceeded", "SlowDown"})
    void throttlingIsKnownByItsCodeWhateverItsStatus(String code) throws IOException {
        AtomicInteger gets = new AtomicInteger();
        ObjectStore throttling = connectToMock(request -> {
            boolean isFirst = request.getRequestURI().getPath().endsWith("/a") && gets.getAndIncrement() == 0;
            reply(
                    request,
                    isFirst ? 400 : 404,
                    "<Error><Code>%s</Code></Error>".formatted(isFirst ? code : "NoSuchKey"));
        });

        assertThat(throttling.get("a", later())).isEmpty();
    }

    @Test
    void keysThatTheStoreRefusesAreReturnedAndPassingErrorsAreRetried() throws IOException {
        AtomicInteger requests = new AtomicInteger();
        ObjectStore holding = connectToMock(request -> {
            boolean isDelete = request.getRequestMethod().equals("POST");
            reply(
                    request,
                    200,
                    "<DeleteResult><Error><Key>lake/a</Key><Code>%s</Code><Message>No</Message></Error></DeleteResult>"
                            .formatted(isDelete && requests.getAndIncrement() == 0 ? "InternalError" : "AccessDenied"));
        });

        assertThat(holding.delete(List.of("a", "b"), later()).reasons()).isEqualTo(Map.of("a", "AccessDenied: No"));
        assertThat(requests).hasValue(2);
    }

    @ParameterizedTest
    @CsvSource({"aws.useFipsEndpoint", "aws.useDualstackEndpoint"})
    void theSdksSwitchesForChoosingAnEndpointAreIgnored(String property) {
        System.setProperty(property, "true");
        try {
            assertThat(connect(Map.of()).get("a", Deadline.afterMillis(5_000))).isEmpty();
        } finally {
            System.clearProperty(property);
        }
    }

    @Test
    void wrongBucketOrKeyIsNeverTakenForAMissingObject() {
        assertThatThrownBy(() -> connect(Map.of("store.bucket", "other")).get("a", later()))
                .hasMessageContaining("NoSuchBucket");
        assertThatThrownBy(() -> connect(Map.of("store.secret_key", "wrong")).get("a", later()))
                .hasMessageContaining("SignatureDoesNotMatch");
    }

    @Test
    void everyCallSucceedsThroughMixedFaults() throws IOException {
        server.setFaults(
                Faults.parse("{\"jitter_ms\": 10, \"throttle\": 0.2, \"lose_reply\": 0.1, \"apply_late\": 0.05}"));
        List<String> read = IntStream.range(0, 100)
                .mapToObj(Integer::toString)
                .gather(Gatherers.mapConcurrent(20, key -> {
                    store.put(key, bytes(key), later());
                    return new String(store.get(key, later()).orElseThrow().bytes(), UTF_8);
                }))
                .toList();
        assertThat(read)
                .isEqualTo(IntStream.range(0, 100).mapToObj(Integer::toString).toList());
        byte[] content = random(40 << 20);
        store.putFile("large", CheckedFile.write(directory.resolve("large"), content), later());
        assertThat(Arrays.mismatch(store.get("large", later()).orElseThrow().bytes(), content))
                .isEqualTo(-1);
    }

    @Test
    void outageFailsReadsHoldsWritesAndClearsWithoutTraffic() throws Exception {
        server.setFaults(Faults.parse("{\"down\": true}"));
        assertThatThrownBy(() -> store.get("a", Deadline.afterMillis(3_600_000)))
                .hasMessageContaining("it is down");
        assertThat(store.isKnownDown()).isTrue();
        CompletableFuture<Void> write = CompletableFuture.runAsync(() -> store.put("a", bytes("x"), later()));
        assertThatThrownBy(() -> store.put("b", bytes("x"), Deadline.afterMillis(300)))
                .hasMessageContaining("it is down");
        assertThat(write).isNotDone();
        server.setFaults(Faults.NONE);
        write.get();
        assertThat(store.isKnownDown()).isFalse();
        assertThat(keys(store)).containsExactly("a");
    }

    @ParameterizedTest
    @CsvSource({"1, false", "262144, false", "300000, false", "34000000, false", "300000, true"})
    void aFileThatChangesOnTheDiskIsNeverStored(int sizeBytes, boolean wantsChecksums) throws Exception {
        byte[] content = random(sizeBytes);
        CheckedFile file = CheckedFile.write(directory.resolve("sealed"), content);
        server.setFaults(Faults.parse("{\"down\": true}"));
        CompletableFuture<Void> upload = CompletableFuture.runAsync(() -> store.putFile("sealed", file, later()));
        Waiting.await("the upload has been tried", store::isKnownDown);
        // An attempt that is still on its way has the sound bytes, and could rightly succeed.
        Waiting.await(
                "no attempt is on its way",
                () -> metrics.all().get("store_requests_in_flight").value().getAsDouble() == 0);

        content[sizeBytes / 2] ^= 1;
        Files.write(file.path(), content, StandardOpenOption.WRITE);
        server.setFaults(Faults.parse("{\"require_checksum_on_put\": %s}".formatted(wantsChecksums)));

        assertThatThrownBy(upload::get).matches(CheckedFile::isDamage);
        assertThatThrownBy(() -> store.putFile("sealed", file, later())).matches(CheckedFile::isDamage);
        Files.write(file.path(), Arrays.copyOf(content, sizeBytes / 2));
        assertThatThrownBy(() -> store.putFile("sealed", file, later())).matches(CheckedFile::isDamage);
        assertThat(keys(store)).isEmpty();
    }

    @Test
    void multipartUploadStartsAgainWhenTheStoreForgetsIt() throws Exception {
        byte[] content = random(40 << 20);
        CheckedFile file = CheckedFile.write(directory.resolve("large"), content);
        server.setFaults(Faults.parse("{\"bytes_per_second\": 1000000}"));
        CompletableFuture<Void> upload = CompletableFuture.runAsync(() -> store.putFile("large", file, later()));
        while (directory.resolve("store/incoming").toFile().list().length == 0) {
            Thread.sleep(10);
        }
        int port = server.port();
        server.close();
        server = serve("store", port);
        upload.get();
        assertThat(Arrays.mismatch(store.get("large", later()).orElseThrow().bytes(), content))
                .isEqualTo(-1);
    }

    @Test
    void severalStoresShareTheKeysAndListAsOne() throws IOException {
        try (StoreServer second = serve("second", 0)) {
            ObjectStore both = connect(Map.of("store.url", server.url() + "," + second.url()));
            List<String> keys =
                    IntStream.range(100, 130).mapToObj(Integer::toString).toList();
            keys.forEach(key -> both.put(key, bytes(key), later()));
            assertThat(keys(both)).isEqualTo(keys);
            assertThat(keys(store)).hasSizeBetween(5, 25);
            both.delete(keys.subList(1, keys.size()), later());
            assertThat(keys(both)).containsExactly("100");
        }
    }

    private StoreServer serve(String folder, int port) throws IOException {
        return StoreServer.start(StoreServer.Options.onLoopback(directory.resolve(folder), port, "access", "secret"));
    }

    private ObjectStore connect(Map<String, String> overrides) {
        Map<String, String> settings = new HashMap<>(Map.of(
                "store.url",
                server.url(),
                "store.prefix",
                "lake",
                "store.access_key",
                "access",
                "store.secret_key",
                "secret"));
        settings.putAll(overrides);
        clients.add(new StoreClient(new Settings(settings), metrics));
        return clients.getLast().store();
    }

    private ObjectStore connectToMock(HttpHandler handler) throws IOException {
        mock.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        mock.createContext("/", handler);
        mock.start();
        return connect(
                Map.of("store.url", "http://127.0.0.1:" + mock.getAddress().getPort()));
    }

    private static void reply(HttpExchange request, int status, String body) throws IOException {
        try (request) {
            request.getRequestBody().readAllBytes();
            request.sendResponseHeaders(status, body.length());
            request.getResponseBody().write(bytes(body));
        }
    }

    private static List<String> keys(ObjectStore store) {
        return store.listAll("", "", StoreClientTest::later)
                .map(ObjectStore.Entry::key)
                .toList();
    }

    private static byte[] random(int sizeBytes) {
        byte[] content = new byte[sizeBytes];
        new Random(1).nextBytes(content);
        return content;
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }

    private static Deadline later() {
        return Deadline.afterMillis(100_000);
    }
}
