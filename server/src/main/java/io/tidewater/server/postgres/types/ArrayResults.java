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
import java.io.UncheckedIOException;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends as PostgreSQL's arrays the lists whose JSON would show other elements than PostgreSQL has. */
record ArrayResults(PostgresType element, ColumnType carrier, Function<String, Object> parse) {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Pattern ESCAPED_BYTE = Pattern.compile("\\\\x(..)");

    /** Null for any other column. */
    static @Nullable ArrayResults of(ResultColumn column) {
        return switch (column.postgresType()) {
            case "BLOB[]" -> new ArrayResults(PostgresType.BYTEA, ColumnType.BLOB, ArrayResults::bytesOf);
            case "FLOAT[]" -> new ArrayResults(PostgresType.FLOAT4, ColumnType.REAL, Float::valueOf);
            case "INTERVAL[]" -> new ArrayResults(PostgresType.INTERVAL, ColumnType.TEXT, text -> text);
            case null, default -> null;
        };
    }

    void writeText(String json, ByteBuf out) {
        ColumnVector elements = elementsOf(json);
        StringJoiner array = new StringJoiner(",", "{", "}");
        ByteBuf scratch = Unpooled.buffer();
        for (int index = 0; index < elements.rowCount(); index++) {
            String text = "NULL";
            if (!elements.isNull(index)) {
                TextFormat.write(element, elements, index, scratch.clear());
                text = scratch.toString(US_ASCII).replace("\\", "\\\\");
            }
            array.add(text.contains(" ") || text.contains("\\") ? '"' + text + '"' : text);
        }
        out.writeCharSequence(array.toString(), US_ASCII);
    }

    void writeBinary(String json, ByteBuf out) {
        ColumnVector elements = elementsOf(json);
        int count = elements.rowCount();
        boolean hasNulls = IntStream.range(0, count).anyMatch(elements::isNull);
        out.writeInt(Math.min(count, 1)).writeInt(hasNulls ? 1 : 0).writeInt(element.oid());
        if (count > 0) {
            out.writeInt(count).writeInt(1);
        }
        for (int index = 0; index < count; index++) {
            int lengthAt = out.writerIndex();
            out.writeInt(-1);
            if (!elements.isNull(index)) {
                BinaryFormat.write(element, elements, index, out);
                out.setInt(lengthAt, out.writerIndex() - lengthAt - 4);
            }
        }
    }

    private ColumnVector elementsOf(String json) {
        BatchBuilder elements = new BatchBuilder(List.of(new Column(0, "element", carrier, true)));
        try {
            for (JsonNode node : JSON.readTree(json)) {
                elements.column(0).add(node.isNull() ? null : parse.apply(node.asText()));
            }
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
        return elements.build().column(0);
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
