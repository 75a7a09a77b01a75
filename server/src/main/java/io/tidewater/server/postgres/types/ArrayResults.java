package io.tidewater.server.postgres.types;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.server.postgres.wire.SqlState;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends as PostgreSQL's arrays the lists whose JSON would show other elements than PostgreSQL has. */
record ArrayResults(PostgresType element, ColumnType carrier, Function<String, Object> parse) {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Pattern ESCAPED_BYTE = Pattern.compile("\\\\x(..)");

    /** @param lengths of each dimension. An empty array has none */
    private record Parsed(List<Integer> lengths, ColumnVector elements) {}

    /** Null for any other column. */
    static @Nullable ArrayResults of(ResultColumn column) {
        String type = column.postgresType();
        return switch (type == null || !type.endsWith("][]") ? type : type.replaceFirst("(\\[])+$", "[]")) {
            case "BLOB[]" -> new ArrayResults(PostgresType.BYTEA, ColumnType.BLOB, ArrayResults::bytesOf);
            case "FLOAT[]" -> new ArrayResults(PostgresType.FLOAT4, ColumnType.REAL, Float::valueOf);
            case "INTERVAL[]" -> new ArrayResults(PostgresType.INTERVAL, ColumnType.TEXT, text -> text);
            case null, default -> null;
        };
    }

    void writeText(String json, ByteBuf out) {
        Parsed parsed = parsed(json);
        ColumnVector elements = parsed.elements;
        List<String> array = new ArrayList<>();
        ByteBuf scratch = Unpooled.buffer();
        for (int index = 0; index < elements.rowCount(); index++) {
            String text = "NULL";
            if (!elements.isNull(index)) {
                TextFormat.write(element, elements, index, scratch.clear());
                text = scratch.toString(US_ASCII).replace("\\", "\\\\");
            }
            array.add(text.contains(" ") || text.contains("\\") ? '"' + text + '"' : text);
        }
        for (int length : parsed.lengths.reversed()) {
            array = array.stream()
                    .gather(Gatherers.windowFixed(length))
                    .map(part -> "{" + String.join(",", part) + "}")
                    .toList();
        }
        out.writeCharSequence(array.isEmpty() ? "{}" : array.getFirst(), US_ASCII);
    }

    void writeBinary(String json, ByteBuf out) {
        Parsed parsed = parsed(json);
        ColumnVector elements = parsed.elements;
        int count = elements.rowCount();
        boolean hasNulls = IntStream.range(0, count).anyMatch(elements::isNull);
        out.writeInt(parsed.lengths.size()).writeInt(hasNulls ? 1 : 0).writeInt(element.oid());
        parsed.lengths.forEach(length -> out.writeInt(length).writeInt(1));
        for (int index = 0; index < count; index++) {
            int lengthAt = out.writerIndex();
            out.writeInt(-1);
            if (!elements.isNull(index)) {
                BinaryFormat.write(element, elements, index, out);
                out.setInt(lengthAt, out.writerIndex() - lengthAt - 4);
            }
        }
    }

    private Parsed parsed(String json) {
        List<JsonNode> level;
        try {
            level = List.of(JSON.readTree(json));
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
        List<Integer> lengths = new ArrayList<>();
        while (level.stream().anyMatch(JsonNode::isArray)) {
            int length = level.getFirst().size();
            if (level.stream().anyMatch(part -> part.size() != length)) {
                throw SqlState.DATA_EXCEPTION.error("The parts of an array of several dimensions must have one length");
            }
            lengths.add(length);
            level = level.stream().flatMap(JsonNode::valueStream).toList();
        }
        BatchBuilder elements = new BatchBuilder(List.of(new Column(0, "element", carrier, true)));
        level.forEach(node -> elements.column(0).add(node.isNull() ? null : parse.apply(node.asText())));
        return new Parsed(
                level.isEmpty() ? List.of() : lengths, elements.build().column(0));
    }

    /** From DuckDB's spelling. */
    private static byte[] bytesOf(String text) {
        return ESCAPED_BYTE
                .matcher(text)
                .replaceAll(
                        escape -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 16))))
                .getBytes(ISO_8859_1);
    }
}
