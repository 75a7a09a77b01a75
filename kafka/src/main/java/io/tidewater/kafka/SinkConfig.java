package io.tidewater.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.config.ConfigDef.Importance.HIGH;
import static org.apache.kafka.common.config.ConfigDef.Importance.LOW;
import static org.apache.kafka.common.config.ConfigDef.Importance.MEDIUM;
import static org.apache.kafka.common.config.ConfigDef.Type.BOOLEAN;
import static org.apache.kafka.common.config.ConfigDef.Type.LIST;
import static org.apache.kafka.common.config.ConfigDef.Type.LONG;
import static org.apache.kafka.common.config.ConfigDef.Type.PASSWORD;
import static org.apache.kafka.common.config.ConfigDef.Type.STRING;

import io.tidewater.client.TidewaterClient;
import io.tidewater.core.KafkaBookmark;
import io.tidewater.core.Level;
import io.tidewater.core.schema.Identifiers;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.ValidString;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.config.types.Password;

/** A connector's settings. */
final class SinkConfig extends AbstractConfig {
    static final String ADDRESSES = "tidewater.addresses";
    static final String KEY = "tidewater.key";
    static final String TLS = "tidewater.tls";
    static final String CA_FILE = "tidewater.tls.ca.file";
    static final String KAFKA = "tidewater.kafka.";
    static final String BOOTSTRAP = KAFKA + "bootstrap.servers";
    static final String TABLES = "tidewater.tables";
    static final String LEVEL = "tidewater.level";
    static final String CREATE = "tidewater.create.tables";
    static final String CREATE_WITH = "tidewater.create.with";
    static final String UNKNOWN_FIELDS = "tidewater.unknown.fields";
    static final String EPOCH_FIELDS = "tidewater.epoch.fields";
    static final String KEY_COLUMN = "tidewater.record.key.column";
    static final String TOMBSTONES = "tidewater.tombstones";
    static final String PREFIX = "tidewater.producer.prefix";
    static final String BUFFER_BYTES = "tidewater.buffer.bytes";
    static final String WORKER_ISOLATION = "tidewater.worker.isolation.level";

    private static final String CONSUMER = "consumer.override.";
    private static final Map<String, TimeUnit> EPOCH_UNITS = Map.of(
            "days", TimeUnit.DAYS,
            "seconds", TimeUnit.SECONDS,
            "millis", TimeUnit.MILLISECONDS,
            "micros", TimeUnit.MICROSECONDS,
            "nanos", TimeUnit.NANOSECONDS);

    /** What becomes of a field for which the table has no column. */
    enum UnknownFields {
        REPORT,
        ADD,
        IGNORE
    }

    private final Map<Pattern, String> tables = new LinkedHashMap<>();
    private final Map<String, TimeUnit> epochFields = new HashMap<>();

    /** @throws ConfigException whose message names the setting */
    SinkConfig(Map<String, String> settings) {
        super(definition(), settings, false);
        try {
            TidewaterClient.builder(getList(ADDRESSES));
        } catch (RuntimeException e) {
            throw new ConfigException(ADDRESSES, getList(ADDRESSES), String.valueOf(e.getMessage()));
        }
        pairs(TABLES).forEach((topics, table) -> {
            try {
                tables.put(Pattern.compile(topics), table);
            } catch (IllegalArgumentException e) {
                throw new ConfigException(TABLES, topics, String.valueOf(e.getMessage()));
            }
        });
        pairs(EPOCH_FIELDS).forEach((field, unit) -> {
            if (!EPOCH_UNITS.containsKey(unit)) {
                throw new ConfigException(EPOCH_FIELDS, unit, "the units are days, seconds, millis, micros and nanos");
            }
            epochFields.put(Identifiers.fold(field), EPOCH_UNITS.get(unit));
        });
        for (String name : settings.keySet()) {
            if (name.startsWith("tidewater.") && !name.startsWith(KAFKA) && !values().containsKey(name)) {
                throw new ConfigException("There is no setting " + name);
            }
        }
        if (other("errors.tolerance").equalsIgnoreCase("all")
                && other("errors.deadletterqueue.topic.name").isEmpty()
                && !other("errors.log.enable").equalsIgnoreCase("true")) {
            throw new ConfigException(
                    "errors.tolerance=all would drop bad records in silence. Set errors.deadletterqueue.topic.name or errors.log.enable");
        }
        new ConverterRules(settings).check();
        if (isolationLevel().isEmpty()) {
            throw new ConfigException(
                    "Connect would deliver the records of aborted transactions. Set consumer.override.isolation.level=read_committed, or give the workers' own level in "
                            + WORKER_ISOLATION);
        }
    }

    static ConfigDef definition() {
        Object required = ConfigDef.NO_DEFAULT_VALUE;
        return new ConfigDef()
                .define(ADDRESSES, LIST, required, HIGH, "The native host:port of one or more nodes")
                .define(BOOTSTRAP, LIST, required, HIGH, "The brokers of the topics, as the worker has them")
                .define(KEY, PASSWORD, null, HIGH, "The API key")
                .define(TLS, BOOLEAN, false, HIGH, "Whether to use TLS")
                .define(CA_FILE, STRING, null, MEDIUM, "A PEM file of authorities, in place of the JDK's. Turns TLS on")
                .define(TABLES, LIST, "", HIGH, "REGEX:TABLE pairs. The first that matches a topic names its table")
                .define(
                        LEVEL,
                        STRING,
                        "replicated",
                        ValidString.in("replicated", "durable"),
                        MEDIUM,
                        "What rows must have reached before their offsets are committed to Kafka")
                .define(CREATE, BOOLEAN, false, HIGH, "Whether to create a missing table from its first records")
                .define(CREATE_WITH, STRING, "", MEDIUM, "The options of a new table, as in CREATE TABLE's WITH")
                .define(
                        UNKNOWN_FIELDS,
                        STRING,
                        "report",
                        ValidString.in("report", "add", "ignore"),
                        HIGH,
                        "For a field without a column: report the record as bad, add the column, or ignore the field")
                .define(EPOCH_FIELDS, LIST, "", MEDIUM, "FIELD:UNIT pairs, for numbers that are times since 1970")
                .define(KEY_COLUMN, STRING, "", LOW, "The column that takes the record's key")
                .define(
                        TOMBSTONES,
                        STRING,
                        "report",
                        ValidString.in("report", "ignore"),
                        MEDIUM,
                        "For a record without a value: report it as bad, or ignore it")
                .define(
                        PREFIX,
                        STRING,
                        KafkaBookmark.DEFAULT_PREFIX,
                        new ConfigDef.NonEmptyStringWithoutControlChars(),
                        LOW,
                        "The start of the producer IDs. Under a new one, the topics are written again")
                .define(
                        BUFFER_BYTES,
                        LONG,
                        64L << 20,
                        ConfigDef.Range.atLeast(1),
                        LOW,
                        "What one task holds until it is replicated. Its partitions have equal shares")
                .define(
                        WORKER_ISOLATION,
                        STRING,
                        "",
                        ValidString.in("", "read_committed", "read_uncommitted"),
                        LOW,
                        "The workers' consumer.isolation.level, for those that allow no override. It changes no consumer")
                // Declared so that Connect treats them as secrets.
                .define(KAFKA + "sasl.jaas.config", PASSWORD, null, LOW, "As for any Kafka client")
                .define(KAFKA + "ssl.key.password", PASSWORD, null, LOW, "As for any Kafka client")
                .define(KAFKA + "ssl.keystore.key", PASSWORD, null, LOW, "As for any Kafka client")
                .define(KAFKA + "ssl.keystore.password", PASSWORD, null, LOW, "As for any Kafka client")
                .define(KAFKA + "ssl.truststore.password", PASSWORD, null, LOW, "As for any Kafka client");
    }

    TidewaterClient.Builder client() {
        Password key = getPassword(KEY);
        String caFile = getString(CA_FILE);
        var builder = TidewaterClient.builder(getList(ADDRESSES)).key(key == null ? null : key.value());
        return getBoolean(TLS) || caFile != null ? builder.tls(caFile == null ? null : Path.of(caFile)) : builder;
    }

    /** For the sink's own Kafka clients. */
    Map<String, Object> kafkaSettings() {
        return new HashMap<>(originalsWithPrefix(KAFKA));
    }

    String groupId() {
        return consumerSetting("group.id", "connect-" + other("name"));
    }

    /** As far as the connector's own settings tell. A task cannot see the worker's. */
    String consumerSetting(String name, String otherwise) {
        return other(CONSUMER + name).isEmpty() ? otherwise : other(CONSUMER + name);
    }

    /** That of Connect's consumer, or empty if no setting tells it. */
    String isolationLevel() {
        return consumerSetting("isolation.level", getString(WORKER_ISOLATION));
    }

    boolean startsAtEnd() {
        return consumerSetting("auto.offset.reset", "earliest").equals("latest");
    }

    String connectorChecksum() {
        return checksum(other("name"), 8);
    }

    /** Too short to give the key away. */
    String keyChecksum() {
        return checksum(other(KEY), 4);
    }

    String producerId(TopicPartition partition) {
        return KafkaBookmark.producerId(getString(PREFIX), partition.topic(), partition.partition());
    }

    String tableOf(String topic) {
        return mappedTableOf(topic).orElse(topic).replaceAll("[.-]", "_");
    }

    Optional<String> mappedTableOf(String topic) {
        return tables.entrySet().stream()
                .flatMap(pair -> Stream.of(pair.getKey().matcher(topic))
                        .filter(Matcher::matches)
                        .map(match -> {
                            StringBuilder table = new StringBuilder();
                            match.appendReplacement(table, pair.getValue());
                            return table.toString();
                        }))
                .findFirst();
    }

    Level level() {
        return Level.parse(getString(LEVEL));
    }

    UnknownFields unknownFields() {
        return UnknownFields.valueOf(getString(UNKNOWN_FIELDS).toUpperCase(Locale.ROOT));
    }

    Optional<TimeUnit> epochUnitOf(String field) {
        return Optional.ofNullable(epochFields.get(Identifiers.fold(field)));
    }

    private static String checksum(String text, int digits) {
        return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString().substring(0, digits);
    }

    private String other(String name) {
        return String.valueOf(originals().getOrDefault(name, "")).strip();
    }

    private Map<String, String> pairs(String name) {
        Map<String, String> pairs = new LinkedHashMap<>();
        List<String> items = getList(name);
        for (String item : items) {
            int colon = item.lastIndexOf(':');
            if (colon < 1 || colon == item.length() - 1) {
                throw new ConfigException(name, item, "each item is two parts with a colon between them");
            }
            pairs.putIfAbsent(
                    item.substring(0, colon).strip(), item.substring(colon + 1).strip());
        }
        return pairs;
    }
}
