package io.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.cli.api.Api;
import io.tidewater.client.Query;
import io.tidewater.client.Row;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.KafkaMarkers;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.KafkaOffset;
import io.tidewater.spi.testing.Waiting;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigValue;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The plugin in real Connect workers, between a real broker and a cluster. Their logs are in {@code target}. */
class KafkaConnectTest {
    private static final int PARTITIONS = 6;

    @TempDir
    static Path directory;

    private static Stack stack;
    private static TidewaterClient client;
    private static String sinkKey;
    private static String readerKey;

    @BeforeAll
    static void start() throws Exception {
        stack = new Stack(directory, List.of("-XX:TieredStopAtLevel=1"));
        client = stack.client(stack.adminKey());
        sinkKey = createKey("sink", "admin");
        readerKey = createKey("reader", "read");
    }

    @AfterAll
    static void stop() {
        client.close();
        stack.close();
    }

    @Test
    void eachRecordIsInTheTableOnceAfterEveryFault() throws Exception {
        stack.createTopic("readings", PARTITIONS);
        stack.startWorker(1);
        client.query("CREATE TABLE readings (part INTEGER NOT NULL, n BIGINT NOT NULL) WITH (partitions = 4)");
        stack.putSink("readings", sinkKey, Map.of("tasks.max", "4", SinkConfig.LEVEL, "durable"));
        Feed feed = new Feed();
        awaitTasksOn(2);
        feed.awaitInTable();

        stack.kill("worker0");
        feed.awaitInTable();
        stack.startWorker(0);
        awaitTasksOn(2);

        // Its tasks wake with rows in hand, after their partitions have gone to others.
        stack.signal("worker1", "STOP");
        feed.awaitInTable();
        stack.signal("worker1", "CONT");
        feed.awaitInTable();

        stack.kill(Stack.BROKER);
        stack.startBroker();
        feed.awaitInTable();

        stack.cluster.kill(List.of("n1"));
        feed.awaitInTable();
        stack.up();
        stack.cluster.kill(stack.cluster.plan().nodeIds());
        stack.up();
        feed.awaitInTable();

        long[] beforeOutage = feed.sent();
        stack.setStoreDown(true);
        feed.awaitInTable();
        long[] neverDurable = feed.stop();
        feed.awaitInTable();
        assertExactly(neverDurable);
        assertThat(committed("readings", 0)).isLessThan(neverDurable[0]);

        // No record is written after this, so the sink must find out by itself.
        Token lost = token("readings", 0, neverDurable[0] - 1);
        stack.cluster.plan().nodeIds().forEach(stack.cluster::wipe);
        stack.setStoreDown(false);
        stack.up();
        assertThatThrownBy(() -> client.whenReached("durable", List.of(lost)).join())
                .hasMessageContaining("lost");
        feed.awaitInTable();
        assertExactly(neverDurable);

        assertThat(neverDurable[0]).isGreaterThan(beforeOutage[0]);
        Waiting.await("all is committed", () -> committed("readings", 0) == neverDurable[0]);
        assertThat(tasks("readings").findValuesAsText("state")).containsOnly("RUNNING");
        stack.connect("DELETE", "readings", null);
    }

    @Test
    void aTransactionalTopicMakesItsTableAndReportsItsBadRecords() throws Exception {
        stack.createTopic("notes", 1);
        long last;
        try (var producer = stack.producer(Map.of("transactional.id", "notes"))) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("notes", "a", "{\"id\": 0}")).get();
            producer.abortTransaction();
            producer.beginTransaction();
            for (String value :
                    new String[] {"{\"id\": 1, \"ts\": 1799143200000}", "{\"id\": \"x\"}", "not JSON", null}) {
                producer.send(new ProducerRecord<>("notes", "b", value));
            }
            producer.commitTransaction();
            stack.putSink(
                    "notes",
                    sinkKey,
                    Map.ofEntries(
                            Map.entry("errors.tolerance", "all"),
                            Map.entry("errors.deadletterqueue.topic.name", "dead"),
                            Map.entry("errors.deadletterqueue.topic.replication.factor", "1"),
                            Map.entry("transforms", "rename"),
                            Map.entry("transforms.rename.type", "org.apache.kafka.connect.transforms.RegexRouter"),
                            Map.entry("transforms.rename.regex", ".*"),
                            Map.entry("transforms.rename.replacement", "renamed"),
                            Map.entry(SinkConfig.TABLES, "no.*:notes"),
                            Map.entry(SinkConfig.CREATE, "true"),
                            Map.entry(SinkConfig.UNKNOWN_FIELDS, "add"),
                            Map.entry(SinkConfig.KEY_COLUMN, "author"),
                            Map.entry(SinkConfig.EPOCH_FIELDS, "ts:millis")));
            Waiting.await("the first records are committed", () -> committed("notes", 0) >= 6);
            producer.beginTransaction();
            last = producer.send(new ProducerRecord<>("notes", "c", "{\"id\": 2, \"tags\": {\"a\": [1]}}"))
                    .get()
                    .offset();
            producer.commitTransaction();
        }

        List<Row> rows = client.query(
                        Query.of("SELECT * FROM notes ORDER BY id").after(token("notes", 0, last)))
                .toList();
        assertThat(rows).extracting(row -> row.get("author")).containsExactly("b", "c");
        assertThat(rows.getFirst().get("ts")).isEqualTo(LocalDateTime.parse("2027-01-05T10:00:00"));
        assertThat(rows.getLast().get("tags")).isEqualTo("{\"a\":[1]}");
        assertThat(deadLetters(3)).containsOnly("{\"id\": \"x\"}", "not JSON", null);

        // Retention takes the last transaction's marker while the connector is stopped.
        Waiting.await(
                "the marker is noted",
                () -> Checkpoint.of(commitOf("notes", 0))
                        .filter(commit -> commit.next() == last + 2)
                        .isPresent());
        stopConnector("notes");
        removeBelow("notes", last + 2);
        long later = send("notes", "{\"id\": 3}");
        stack.connect("PUT", "notes/resume", null);
        assertThat(ids("notes", later)).containsExactly(1L, 2L, 3L);
        stack.connect("DELETE", "notes", null);
    }

    @Test
    void aTopicThatLostRecordsOrWasMadeAgainSaysSo() throws Exception {
        stack.createTopic("events", 1);
        client.query("CREATE TABLE events (id BIGINT)");
        stack.putSink("events", sinkKey, Map.of());
        assertThat(ids("events", send("events", "{\"id\": 0}"))).containsExactly(0L);
        assertThatThrownBy(() -> token("events", 0, 1, 500)).hasMessageContaining("has written those below 1");

        stopConnector("events");
        send("events", "{\"id\": 1}");
        removeBelow("events", send("events", "{\"id\": 2}"));
        stack.connect("PUT", "events/resume", null);
        awaitFailure("events", "events-0 has lost offset 1");

        stopConnector("events");
        stack.connect(
                "PATCH",
                "events/offsets",
                Map.of(
                        "offsets",
                        List.of(Map.of(
                                "partition",
                                Map.of("kafka_topic", "events", "kafka_partition", 0),
                                "offset",
                                Map.of("kafka_offset", 2)))));
        stack.connect("PUT", "events/resume", null);
        assertThat(ids("events", 2)).containsExactly(0L, 2L);
        KafkaOffset first = KafkaOffset.of("events", 0, 0).withPrincipal("sink");
        String earlierId = topicId("events");
        assertThat(client.kafkaToken("events", first).join().topicId()).isEqualTo(earlierId);

        try (Admin admin = stack.admin()) {
            admin.deleteTopics(Set.of("events")).all().get();
        }
        stack.createTopic("events", 1);
        awaitFailure("events", "Topic events was deleted and made again");
        stack.connect("DELETE", "events", null);

        assertThatThrownBy(() -> token("events", 0, 0)).hasMessageContaining("Topic events was made again");
        assertThatThrownBy(client.kafkaToken("events", first.withTopicId(topicId("events")))::join)
                .hasMessageContaining("wrote the topic with the ID " + earlierId);
        assertThat(client.kafkaToken("events", first.withTopicId(earlierId))
                        .join()
                        .topicId())
                .isEqualTo(earlierId);
    }

    @Test
    void aTailThatKafkaLostAndFilledAgainStopsTheTaskAndItsTokens() throws Exception {
        stack.createTopic("torn", 1);
        client.query("CREATE TABLE torn (id BIGINT)");
        stack.putSink("torn", sinkKey, Map.of());
        send("torn", "{\"id\": 0}");
        long syncedBytes = Files.size(stack.segmentOf("torn"));
        assertThat(ids("torn", send("torn", "{\"id\": 1}"))).containsExactly(0L, 1L);
        stopConnector("torn");

        stack.kill(Stack.BROKER);
        try (FileChannel segment = FileChannel.open(stack.segmentOf("torn"), StandardOpenOption.WRITE)) {
            segment.truncate(syncedBytes);
        }
        stack.startBroker();
        assertThat(send("torn", "{\"id\": 2}")).isOne();
        stack.connect("PUT", "torn/resume", null);

        awaitFailure("torn", "torn-0 was cut short below offset 2");
        KafkaOffset reused = KafkaOffset.of("torn", 0, 1).withPrincipal("sink").withTopicId(topicId("torn"));
        assertThatThrownBy(client.kafkaToken("torn", reused)::join).hasMessageContaining("Kafka has lost records");
        stack.connect("DELETE", "torn", null);
    }

    @Test
    void aSecondConnectorFailsWithAnotherPrincipalsKeyThoughTheFirstKeyIsRevoked() throws Exception {
        String key = createKey("former", "write");
        stack.createTopic("owned", 1);
        client.query("CREATE TABLE owned (id BIGINT)");
        stack.putSink("owned", key, Map.of());
        client.kafkaToken(
                        "owned",
                        KafkaOffset.of("owned", 0, send("owned", "{\"id\": 0}")).withPrincipal("former"))
                .join();
        stopConnector("owned");
        api(stack.adminKey(), 30_000).post("/v1/keys/revoke", Api.object().put("id", key.substring(3, 15)));

        stack.putSink("second", sinkKey, Map.of("topics", "owned"));

        awaitFailure("second", "another principal's key");
        assertThat(client.query("FROM owned").toList()).hasSize(1);
        List.of("owned", "second").forEach(name -> stack.connect("DELETE", name, null));
    }

    @Test
    void aTopicIsWrittenThoughItsProducerIdHasTheGreatestLength() throws Exception {
        String topic = "x".repeat(248);
        stack.createTopic(topic, 1);
        client.query("CREATE TABLE lengthy (id BIGINT)");
        stack.putSink("lengthy", sinkKey, Map.of("topics", topic, "tidewater.tables", ".*:lengthy"));

        KafkaOffset sent = KafkaOffset.of(topic, 0, send(topic, "{\"id\": 0}"));
        client.kafkaToken("lengthy", sent.withPrincipal("sink")).join();

        assertThat(client.query("FROM lengthy").toList()).hasSize(1);
        stack.connect("DELETE", "lengthy", null);
    }

    @Test
    void aProducerWithRowsAndNoOwnerGoesOnlyToThePrincipalThatWroteThem() {
        client.query("CREATE TABLE inherited (id BIGINT)");
        String claim = KafkaMarkers.claim("kafka:inherited:0");
        try (TidewaterClient sink = stack.client(sinkKey)) {
            sink.table("inherited").producer("kafka:inherited:0").add(1L).join();

            assertThatThrownBy(() -> client.table("inherited").producer(claim))
                    .hasMessageContaining("another principal");
            sink.table("inherited").producer(claim).close();
        }
    }

    @Test
    void anEmptyPartitionWithoutAnOwnerGoesOnlyToThePrincipalThatOpenedIt() {
        client.query("CREATE TABLE opened (id BIGINT)");
        String claim = KafkaMarkers.claim("kafka:opened:0");
        try (TidewaterClient sink = stack.client(sinkKey)) {
            sink.table("opened").producer("kafka:opened:0").close();

            assertThatThrownBy(() -> client.table("opened").producer(claim)).hasMessageContaining("another principal");
            sink.table("opened").producer(claim).close();
        }
    }

    @Test
    void aWrongKeyOrAddressIsRefusedWithTheSettings() {
        Map.of(SinkConfig.KEY, "wrong", SinkConfig.CA_FILE, "missing.pem", SinkConfig.BOOTSTRAP, "no-port")
                .forEach((name, value) -> assertThat(new TidewaterSinkConnector()
                                .validate(stack.sinkSettings("any", sinkKey, Map.of(name, value)))
                                .configValues())
                        .flatMap(ConfigValue::errorMessages)
                        .as(name)
                        .singleElement()
                        .asString()
                        .contains("cannot be used"));
    }

    /** Writes 5,000 records a second. Each has its partition and offset as its values. */
    private static final class Feed {
        private final AtomicLongArray sent = new AtomicLongArray(PARTITIONS);
        private final AtomicBoolean stopping = new AtomicBoolean();
        private final CompletableFuture<Void> done = CompletableFuture.runAsync(this::run, Thread::startVirtualThread);

        private void run() {
            try (var producer = stack.producer(Map.of())) {
                for (long n = 0; !stopping.get(); n++) {
                    for (int part = 0; part < PARTITIONS; part++) {
                        producer.send(new ProducerRecord<>(
                                "readings", part, null, "{\"part\": %d, \"n\": %d}".formatted(part, n)));
                        sent.set(part, n + 1);
                    }
                    LockSupport.parkNanos(1_100_000);
                }
            }
        }

        long[] sent() {
            long[] counts = new long[PARTITIONS];
            Arrays.setAll(counts, sent::get);
            return counts;
        }

        long[] stop() {
            stopping.set(true);
            done.join();
            return sent();
        }

        /** While it runs, this is for records that are yet to be sent, so it shows that every partition moves. */
        void awaitInTable() throws IOException {
            long[] counts = sent();
            for (int part = 0; part < PARTITIONS; part++) {
                token("readings", part, counts[part] + (stopping.get() ? -1 : 500));
            }
        }
    }

    private static void assertExactly(long[] counts) {
        List<Row> rows = client.query(
                        "SELECT count(*) AS total, count(DISTINCT n) AS different, max(n) + 1 AS next FROM readings GROUP BY part ORDER BY part")
                .toList();
        for (String column : List.of("total", "different", "next")) {
            assertThat(rows.stream().mapToLong(row -> row.getLong(column)).toArray())
                    .as(column)
                    .isEqualTo(counts);
        }
    }

    /** Asked for with a key that can only read. */
    private static Token token(String topic, int partition, long offset) throws IOException {
        return token(topic, partition, offset, 90_000);
    }

    private static Token token(String topic, int partition, long offset, long timeoutMillis) throws IOException {
        var record = Api.object()
                .put("topic", topic)
                .put("partition", partition)
                .put("offset", offset)
                .put("principal", "sink");
        return Token.parse(api(readerKey, timeoutMillis)
                .post(Api.tablePath(topic) + "/kafka-token", record)
                .get("token")
                .asText());
    }

    private static List<Long> ids(String topic, long offset) {
        Token token = client.kafkaToken(topic, KafkaOffset.of(topic, 0, offset).withPrincipal("sink"))
                .join()
                .token();
        return client.query(Query.of("SELECT id FROM " + topic + " ORDER BY id").after(token)).toList().stream()
                .map(row -> row.getLong("id"))
                .toList();
    }

    private static Api api(String key, long timeoutMillis) {
        var urls = stack.cluster.plan().nodeIds().stream()
                .map(stack.cluster::urlOf)
                .toList();
        return new Api(urls, key, stack.cluster.plan().caFile(), timeoutMillis);
    }

    private static String createKey(String principal, String right) throws IOException {
        var request = Api.object().put("principal", principal);
        request.putArray(right).add("*");
        return api(stack.adminKey(), 30_000)
                .post("/v1/keys", request)
                .get("key")
                .asText();
    }

    private static long send(String topic, String value) throws Exception {
        try (var producer = stack.producer(Map.of())) {
            return producer.send(new ProducerRecord<>(topic, value)).get().offset();
        }
    }

    private static String topicId(String topic) throws Exception {
        try (Admin admin = stack.admin()) {
            return admin.describeTopics(Set.of(topic))
                    .allTopicNames()
                    .get()
                    .get(topic)
                    .topicId()
                    .toString();
        }
    }

    private static void removeBelow(String topic, long offset) throws Exception {
        try (Admin admin = stack.admin()) {
            admin.deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(offset)))
                    .all()
                    .get();
        }
    }

    private static long committed(String topic, int partition) {
        return commitOf(topic, partition).offset();
    }

    private static OffsetAndMetadata commitOf(String topic, int partition) {
        try (Admin admin = stack.admin()) {
            return admin.listConsumerGroupOffsets("connect-" + topic)
                    .partitionsToOffsetAndMetadata()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join()
                    .getOrDefault(new TopicPartition(topic, partition), new OffsetAndMetadata(0));
        }
    }

    private static List<String> deadLetters(int count) {
        List<String> values = new ArrayList<>();
        Map<String, Object> settings = Map.of("bootstrap.servers", stack.broker(), "auto.offset.reset", "earliest");
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(new TopicPartition("dead", 0)));
            Waiting.await("the bad records are in the queue", () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
                return values.stream().distinct().count() >= count;
            });
        }
        return values;
    }

    private static JsonNode tasks(String connector) {
        return stack.connect("GET", connector + "/status", null).get("tasks");
    }

    private static void awaitTasksOn(int workers) {
        Waiting.await("the tasks are spread", () -> {
            JsonNode tasks = tasks("readings");
            return Set.copyOf(tasks.findValuesAsText("worker_id")).size() == workers
                    && Set.copyOf(tasks.findValuesAsText("state")).equals(Set.of("RUNNING"));
        });
    }

    private static void stopConnector(String name) {
        stack.connect("PUT", name + "/stop", null);
        Waiting.await("its tasks have stopped", () -> tasks(name).isEmpty());
    }

    private static void awaitFailure(String connector, String message) {
        Waiting.await(
                "the task fails",
                () -> tasks(connector).findValuesAsText("state").contains("FAILED"));
        assertThat(tasks(connector).findValuesAsText("trace"))
                .singleElement()
                .asString()
                .contains(message);
    }
}
