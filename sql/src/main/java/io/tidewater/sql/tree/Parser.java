package io.tidewater.sql.tree;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.spi.sql.SqlDialect;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Turns the text of one SELECT into a tree, with DuckDB's own parser. Any thread may call. */
public final class Parser {
    /** Levels of JSON. An operator takes up to three, and every later step recurses as deep as the tree is. */
    private static final int MAX_DEPTH = 600;

    private static final ObjectMapper TREES = mapper(MAX_DEPTH);

    /** Binding adds casts, and several operators for each subquery. */
    private static final ObjectMapper PLANS = mapper(2 * MAX_DEPTH);

    /** As JSON, a tree is up to a hundred times the size of its text, and several times that again on the heap. */
    private static final int MAX_JSON_CHARS = 16 << 20;

    private static final int LARGE_SQL_CHARS = 16 << 10;

    private final Semaphore oneLargeTreeAtATime = new Semaphore(1, true);
    private final Engine engine;

    public Parser(Engine engine) {
        this.engine = engine;
    }

    /** Parses a SELECT that is stored or generated. Rules that have come since it was accepted do not refuse it. */
    public Query parse(String sql, Deadline deadline) {
        return inTurn(sql.length(), deadline, () -> read(sql, SqlDialect.unmarked(sql), 0, false, deadline));
    }

    /** The same for a view's, which is refused if DuckDB would get it wrong. Only an earlier release can have taken such a one. */
    public Query parseView(String sql, Deadline deadline) {
        Query query = parse(sql, deadline);
        try {
            FaultySyntax.refuse(SqlDialect.unmarked(sql), query);
        } catch (TidewaterException e) {
            throw SqlErrors.invalid(
                    "A view's SELECT must be changed. %s", e.problem().message());
        }
        return query;
    }

    /** Parses the SELECT that starts at this index of a longer statement. */
    public Query parse(String sql, int start, Deadline deadline) {
        return inTurn(
                sql.length() - start,
                deadline,
                () -> read(sql, SqlDialect.unmarked(sql).substring(start), start, true, deadline));
    }

    /**
     * Parses a SELECT that was made of a statement by respelling it, with all that was kept in its place. Its items are the values of a SET, so
     * an alias is a stray word, such as a condition that lacks its WHERE.
     */
    public Query parseRespelled(String sql, String select, Deadline deadline) {
        return inTurn(select.length(), deadline, () -> {
            JsonNode statement = serializeSelect(sql, select, 0, deadline);
            for (JsonNode item : statement.path("select_list")) {
                if (!item.path("alias").asText().isEmpty()) {
                    throw SqlErrors.invalid(
                            "UPDATE takes SET with one value for each column, and then only FROM and WHERE; %s cannot follow a value",
                            item.path("alias").asText());
                }
            }
            return treeOf(statement, sql, select, true);
        });
    }

    /** The plan that DuckDB's binder makes of SQL that names no table, before any optimizing. Empty if it does not bind. */
    public Optional<JsonNode> bind(String sql, Deadline deadline) {
        String call = "json_serialize_plan(CAST($1 AS TEXT), skip_null := true, skip_empty := true, optimize := false)";
        JsonNode answer = inTurn(sql.length(), deadline, () -> serialize(call, sql, PLANS, deadline));
        return Optional.of(answer.path("plans").path(0)).filter(JsonNode::isObject);
    }

    private <T> T inTurn(int chars, Deadline deadline, Supplier<T> work) {
        if (chars <= LARGE_SQL_CHARS) {
            return work.get();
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
            return work.get();
        } finally {
            oneLargeTreeAtATime.release();
        }
    }

    private Query read(String sql, String select, int start, boolean isNew, Deadline deadline) {
        return treeOf(serializeSelect(sql, select, start, deadline), sql, select, isNew);
    }

    private JsonNode serializeSelect(String sql, String select, int start, Deadline deadline) {
        String parsed = SqlDialect.of(sql) == SqlDialect.POSTGRES ? PostgresSyntax.forParser(select) : select;
        JsonNode answer = serialize("json_serialize_sql(CAST($1 AS TEXT), skip_null := true)", parsed, TREES, deadline);
        if (answer.path("error").asBoolean()) {
            String message = answer.path("error_message").asText();
            if (!answer.path("error_type").asText().equals("parser")) {
                throw SqlErrors.invalid(
                        select.matches("(?is).*\\bpivot\\b.*")
                                ? "Only a single SELECT can stand here, and a PIVOT must list its values with IN"
                                : "Only a single SELECT can stand here. Send one statement at a time, and put a WITH after INSERT INTO");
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
        return answer.path("statements").path(0).path("node");
    }

    private static Query treeOf(JsonNode statement, String sql, String select, boolean isNew) {
        Query query = SqlDialect.of(sql) == SqlDialect.POSTGRES
                ? PostgresSyntax.read(statement, select, isNew)
                : QueryReader.read(statement);
        if (isNew) {
            FaultySyntax.refuse(select, query);
        }
        return query;
    }

    private JsonNode serialize(String call, String sql, ObjectMapper json, Deadline deadline) {
        EngineStatement statement =
                new EngineStatement("SELECT CAST(%s AS TEXT)".formatted(call), List.of(sql), Map.of());
        String text =
                engine.run(statement, deadline).drain().getFirst().column(0).textAt(0);
        if (text.length() > MAX_JSON_CHARS) {
            throw new TidewaterException(
                    ErrorCode.TOO_LARGE, "The statement has too many terms; about 80,000 are allowed");
        }
        try {
            return json.readTree(text);
        } catch (StreamConstraintsException e) {
            throw SqlErrors.tooDeep();
        } catch (JsonProcessingException e) {
            throw SqlErrors.invalid("The statement cannot be read: %s", e.getOriginalMessage());
        }
    }

    private static ObjectMapper mapper(int maxDepth) {
        return new ObjectMapper(JsonFactory.builder()
                .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
                .streamReadConstraints(StreamReadConstraints.builder()
                        .maxNestingDepth(maxDepth)
                        .build())
                .build());
    }

    private static int charIndex(String text, int byteOffset) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return new String(bytes, 0, Math.clamp(byteOffset, 0, bytes.length), StandardCharsets.UTF_8).length();
    }
}
