package io.tidewater.sql.tree;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.Statement;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Turns the text of one SELECT into a tree, with DuckDB's own parser. Any thread may call. */
public final class Parser {
    /** Levels of JSON. An operator takes up to three, and every later step recurses as deep as the tree is. */
    private static final int MAX_DEPTH = 600;

    private static final ObjectMapper JSON = new ObjectMapper(JsonFactory.builder()
            .streamReadConstraints(
                    StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
            .build());

    /** As JSON, a tree is up to a hundred times the size of its text, and several times that again on the heap. */
    private static final int MAX_JSON_CHARS = 16 << 20;

    private static final int LARGE_SQL_CHARS = 16 << 10;

    private final Semaphore oneLargeTreeAtATime = new Semaphore(1, true);
    private final Engine engine;

    public Parser(Engine engine) {
        this.engine = engine;
    }

    public Query parse(String sql, Deadline deadline) {
        return parse(sql, 0, deadline);
    }

    /** Parses the SELECT that starts at this index of a longer statement. */
    public Query parse(String sql, int start, Deadline deadline) {
        if (sql.length() - start <= LARGE_SQL_CHARS) {
            return read(sql, start, deadline);
        }
        try {
            if (!oneLargeTreeAtATime.tryAcquire(deadline.remainingMillis(), TimeUnit.MILLISECONDS)) {
                throw new TidewaterException(
                        ErrorCode.TIMEOUT, "The statement waited too long behind other large ones");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The statement was cancelled", e);
        }
        try {
            return read(sql, start, deadline);
        } finally {
            oneLargeTreeAtATime.release();
        }
    }

    private Query read(String sql, int start, Deadline deadline) {
        String select = sql.substring(start);
        Statement statement = new Statement(
                "SELECT CAST(json_serialize_sql(CAST($1 AS TEXT), skip_null := true) AS TEXT)",
                List.of(select),
                Map.of());
        JsonNode answer = readJson(
                engine.run(statement, deadline).drain().getFirst().column(0).textAt(0));
        if (answer.path("error").asBoolean()) {
            String message = answer.path("error_message").asText();
            if (!answer.path("error_type").asText().equals("parser")) {
                throw SqlErrors.invalid(
                        "Only a single SELECT can stand here, and a PIVOT must list its values with IN");
            }
            throw answer.has("position")
                    ? SqlErrors.at(
                            sql,
                            start + charIndex(select, answer.path("position").asInt()),
                            message)
                    : SqlErrors.invalid("%s", message);
        }
        if (answer.path("statements").size() != 1) {
            throw SqlErrors.invalid("Send exactly one statement in each request");
        }
        return QueryReader.read(answer.path("statements").path(0).path("node"));
    }

    private static JsonNode readJson(String text) {
        if (text.length() > MAX_JSON_CHARS) {
            throw new TidewaterException(
                    ErrorCode.TOO_LARGE, "The statement has too many terms; about 80,000 are allowed");
        }
        try {
            return JSON.readTree(text);
        } catch (StreamConstraintsException e) {
            throw SqlErrors.tooDeep();
        } catch (JsonProcessingException e) {
            throw SqlErrors.invalid("The statement cannot be read: %s", e.getOriginalMessage());
        }
    }

    private static int charIndex(String text, int byteOffset) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return new String(bytes, 0, Math.clamp(byteOffset, 0, bytes.length), StandardCharsets.UTF_8).length();
    }
}
