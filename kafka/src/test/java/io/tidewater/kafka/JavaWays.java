package io.tidewater.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidewater.client.Producer;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.Base64;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;

/** The Java client's and the sink's part in python/tests/test_same_values.py. It writes what they do not refuse. */
public final class JavaWays {
    private static final ObjectMapper JSON =
            new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

    private JavaWays() {}

    /** Takes a node's address, a table, and a file with a line of JSON for each value. */
    public static void main(String[] arguments) throws IOException {
        SinkConfig config = new SinkConfig(Map.of(
                "name",
                "sink",
                SinkConfig.ADDRESSES,
                arguments[0],
                SinkConfig.BOOTSTRAP,
                "127.0.0.1:1",
                "consumer.override.isolation.level",
                "read_committed",
                "value.converter",
                ExactJsonConverter.class.getName()));
        try (TidewaterClient client = TidewaterClient.connect(arguments[0]);
                ExactJsonConverter converter = new ExactJsonConverter()) {
            converter.configure(Map.of("schemas.enable", "false"), false);
            Table table = client.table(arguments[1]);
            RowBatch records = new RowBatch(table.schema(), config);
            try (Producer producer = table.producer("java")) {
                for (String line : Files.readAllLines(Path.of(arguments[2]))) {
                    JsonNode trial = JSON.readTree(line);
                    String way = trial.get("way").asText();
                    byte[] row = trial.get("row").asText().getBytes(UTF_8);
                    try {
                        if (way.equals("java")) {
                            Object[] values =
                                    new Object[table.schema().columns().size()];
                            values[0] = trial.get("id").asLong();
                            values[trial.get("place").asInt()] = valueOf(
                                    trial.get("class").asText(),
                                    trial.get("text").asText());
                            var _ = producer.add(values);
                        } else {
                            Object value = way.equals("sink")
                                    ? row
                                    : converter.toConnectData("topic", row).value();
                            records.add(new SinkRecord("topic", 0, null, null, null, value, 0));
                        }
                    } catch (DataException _) {
                        // Refused.
                    } catch (TidewaterException e) {
                        if (e.code() != ErrorCode.INVALID_ROW) {
                            throw e;
                        }
                    }
                }
                var _ = producer.send(records.take());
            }
        }
    }

    /** By the name of the value's class in Python. */
    private static Object valueOf(String name, String text) throws IOException {
        return switch (name) {
            case "bool" -> Boolean.valueOf(text);
            case "int" -> {
                BigInteger whole = new BigInteger(text);
                yield whole.bitLength() < Long.SIZE ? (Object) whole.longValue() : whole;
            }
            case "float" -> Double.valueOf(text);
            case "Decimal" -> new BigDecimal(text);
            case "date" -> LocalDate.parse(text);
            case "datetime" -> text.matches(".*T.*[-+].*") ? OffsetDateTime.parse(text) : LocalDateTime.parse(text);
            case "bytes" -> Base64.getDecoder().decode(text);
            case "UUID" -> UUID.fromString(text);
            case "dict", "list" -> JSON.readValue(text, Object.class);
            default -> text;
        };
    }
}
