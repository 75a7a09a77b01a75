package io.tidewater.sql.run;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Since;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.core.wire.Method;
import io.tidewater.scan.QueryWait;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.node.Latency;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.SqlService;
import io.tidewater.spi.sql.SystemTable;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import io.tidewater.sql.statement.SqlTokenizer;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This node's running and recent statements, which every node can list and cancel. Any thread may call. */
final class QueryLog implements AutoCloseable {
    private static final Pattern PART_NUMBERS = Pattern.compile("\\.[0-9.]+$");

    private static final int RECENT_QUERIES = 200;
    private static final long LISTING_GAP_NANOS = 20_000_000;
    private static final int SLOW_QUERIES = 100;
    private static final long SLOW_MICROS = 50_000;
    private static final Pattern MISWRITTEN_ERASE = Pattern.compile("(?i)\\bERASE\\s++FROM\\b");
    private static final int MAX_SQL_CHARS = 1_000;
    private static final long PEER_TIMEOUT_MILLIS = 2_000;

    record Summary(
            String id,
            String state,
            String sql,
            List<String> tables,
            List<Long> tableIds,
            long startedMillis,
            long elapsedMicros,
            long rows,
            @Nullable String error,
            @Nullable String waitedFor,
            String principal,
            @Since(7) @Nullable Boolean follows) {}

    record Summaries(String nodeId, List<Summary> queries) {}

    /** Asks for a node's statements. It also ends the one with this ID, if any. */
    record Inquiry(String cancelId) {}

    private static final Method<Inquiry, Summaries> INQUIRE =
            Method.of(500, "queries", Method.Lane.BULK, Inquiry.class, Summaries.class);

    private final NodeContext node;
    private final Cluster cluster;
    private final Map<String, RunningQuery> running = new ConcurrentHashMap<>();
    private final Deque<Summary> recent = new ArrayDeque<>();
    /** Slow statements that are no longer among the recent ones. */
    private final Deque<Summary> slow = new ArrayDeque<>();

    private final AtomicLong lastNumber = new AtomicLong();
    private final LongAdder statements;
    private final LongAdder failures;
    private final Latency shortReadTimes;
    private final Latency statementTimes;
    private volatile long listedNanos = System.nanoTime();

    /** Ending a statement waits for DuckDB to let go of its inputs, so no network thread may do it. */
    private final Threads reaper = Threads.platform("query-reaper", 1);

    QueryLog(NodeContext node, Cluster cluster) {
        this.node = node;
        this.cluster = cluster;
        statements = node.metrics().counter("queries_total", "SQL statements that this node has coordinated");
        failures = node.metrics().counter("query_failures_total", "SQL statements that failed or were cancelled");
        String help = "How long the statements that this node coordinated took, apart from those that follow new rows";
        shortReadTimes = node.metrics().latency(SqlService.SHORT_READ_SECONDS, help);
        statementTimes = node.metrics().latency(SqlService.QUERY_SECONDS, help);
        node.metrics().gauge("queries_running", "SQL statements that have begun and not ended", running::size);
        node.peers().serve(INQUIRE, (inquiry, _) -> reaper.supply(() -> answer(inquiry)));
        node.background().repeat("Ending abandoned statements", reaper, 1_000, this::endAbandoned);
    }

    /**
     * Such statements can come a hundred thousand times a second, so only some are listed.
     *
     * @param lastNode if it ran in a batch, the node that answered last
     */
    void noteAnswered(
            String sql, Access access, TableDefinition table, long beganNanos, long rows, @Nullable String lastNode) {
        statements.increment();
        shortReadTimes.recordSince(beganNanos);
        if (beganNanos - listedNanos >= LISTING_GAP_NANOS) {
            listedNanos = beganNanos;
            QueryRequest request = new QueryRequest(sql, List.of(), List.of(), List.of(), false, Level.REPLICATED, 0);
            RunningQuery query = new RunningQuery(
                    nextId(), request, access, Instant.now().minusNanos(System.nanoTime() - beganNanos), beganNanos);
            query.addTables(List.of(table));
            query.addRows(rows);
            if (lastNode != null) {
                query.noteWait(new QueryWait(QueryWait.Cause.TRIP, lastNode, query.elapsedMicros()));
            }
            query.end(null);
            ended(query);
        }
    }

    private String nextId() {
        return "%s:%s-%s"
                .formatted(node.nodeId(), Long.toHexString(node.runId() & 0xFFFF), lastNumber.incrementAndGet());
    }

    RunningQuery begin(QueryRequest request, Access access) {
        return begin(new RunningQuery(nextId(), request, access, Instant.now()));
    }

    /** It is listed with the whole's text, so cancelling it, even after its end, cancels the whole. */
    RunningQuery beginPart(RunningQuery whole, QueryRequest request, Instant now) {
        return begin(new RunningQuery(whole, whole.id() + "." + lastNumber.incrementAndGet(), request, now));
    }

    private RunningQuery begin(RunningQuery query) {
        statements.increment();
        running.put(query.id(), query);
        return query.hold(query, done -> {
            if (done.request().follow() == null) {
                statementTimes.recordNanos(done.elapsedMicros() * 1_000);
            }
            ended(done);
        });
    }

    void cancel(String queryId, RunningQuery by) {
        by.access().require(Access.Right.ADMIN, "");
        String nodeId = queryId.substring(0, Math.max(0, queryId.lastIndexOf(':')));
        if (!cluster.state().members().containsKey(nodeId)
                || by.await(inquire(nodeId, queryId)).queries().stream()
                        .noneMatch(query -> query.id().equals(queryId))) {
            throw new TidewaterException(ErrorCode.NOT_FOUND, "No running or recent query has the ID " + queryId);
        }
    }

    List<String> runningOn(Predicate<TableDefinition> test) {
        return running.values().stream()
                .filter(query -> query.tables().stream().anyMatch(test))
                .map(RunningQuery::id)
                .toList();
    }

    /** A statement that failed early has no tables, and may have meant any. */
    void forget(long tableId) {
        synchronized (recent) {
            Stream.of(recent, slow)
                    .forEach(list -> list.removeIf(query ->
                            query.tableIds().isEmpty() || query.tableIds().contains(tableId)));
        }
    }

    SystemTable table() {
        return new ComputedTable(
                "queries",
                "query_id TEXT, node_id TEXT, state TEXT, sql TEXT, tables TEXT[], started_at TIMESTAMPTZ,"
                        + " elapsed_ms DOUBLE, rows BIGINT, error TEXT, waited_for TEXT, principal TEXT, follows BOOLEAN,"
                        + " part_of TEXT",
                this::rows);
    }

    @Override
    public void close() {
        reaper.close();
        running.values()
                .forEach(query -> query.end(new TidewaterException(ErrorCode.UNAVAILABLE, "This node is stopping")));
    }

    /** Nodes that do not answer are left out. */
    private Stream<List<@Nullable Object>> rows(Access access, Deadline deadline) {
        List<CompletableFuture<Summaries>> answers = cluster.state().members().values().stream()
                .filter(member -> member.state().isRunning())
                .map(member -> inquire(member.id(), "").exceptionally(_ -> new Summaries(member.id(), List.of())))
                .toList();
        return answers.stream()
                .map(deadline::await)
                .flatMap(answer -> answer.queries().stream()
                        .filter(query -> maySee(query, access))
                        .map(query -> Arrays.asList(
                                query.id(),
                                answer.nodeId(),
                                query.state(),
                                query.sql(),
                                query.tables(),
                                Instant.ofEpochMilli(query.startedMillis()),
                                query.elapsedMicros() / 1e3,
                                query.rows(),
                                query.error(),
                                query.waitedFor(),
                                query.principal(),
                                query.follows() != null,
                                wholeOf(query.id()))));
    }

    private static @Nullable String wholeOf(String id) {
        Matcher numbers = PART_NUMBERS.matcher(id);
        return numbers.find() ? numbers.replaceFirst("") : null;
    }

    /** A statement's text and errors can hold values of its tables, whose names may have passed to others since. */
    private boolean maySee(Summary query, Access access) {
        return access.allows(Access.Right.ADMIN, "")
                || (!query.tables().isEmpty()
                        && query.tableIds().stream()
                                .map(cluster.state().tables()::get)
                                .allMatch(table ->
                                        table != null && access.allows(Access.Right.READ, table.definition())));
    }

    private CompletableFuture<Summaries> inquire(String nodeId, String cancelId) {
        return node.peers().call(nodeId, INQUIRE, new Inquiry(cancelId), PEER_TIMEOUT_MILLIS);
    }

    private Summaries answer(Inquiry inquiry) {
        RunningQuery doomed =
                running.get(PART_NUMBERS.matcher(inquiry.cancelId()).replaceFirst(""));
        if (doomed != null) {
            doomed.cancel();
        }
        synchronized (recent) {
            List<Summary> all = new ArrayList<>(slow);
            all.addAll(recent);
            running.values().forEach(query -> all.add(summarize(query)));
            return new Summaries(node.nodeId(), all);
        }
    }

    private void ended(RunningQuery query) {
        if (query.failure() != null) {
            failures.increment();
        }
        if (query.elapsedMicros() >= SLOW_MICROS) {
            node.metrics()
                    .counter(
                            "slow_queries_total{waited_for=\"%s\"}"
                                    .formatted(query.longestWait().cause().label()),
                            "SQL statements that took over 50 ms, by what they waited for longest")
                    .increment();
        }
        synchronized (recent) {
            running.remove(query.id());
            recent.add(summarize(query));
            Summary old = recent.size() > RECENT_QUERIES ? recent.remove() : null;
            if (old != null && old.waitedFor() != null && slow.add(old) && slow.size() > SLOW_QUERIES) {
                slow.remove();
            }
        }
    }

    NodeContext node() {
        return node;
    }

    Collection<RunningQuery> running() {
        return running.values();
    }

    /** A caller that stops reading without closing must not keep its place for ever. */
    private void endAbandoned() {
        for (RunningQuery query : running.values()) {
            query.endIfRevoked();
            if (query.elapsedMicros() / 1_000 > query.request().timeoutMillis() + 2 * RunningQuery.GRACE_MILLIS) {
                query.end(new TidewaterException(ErrorCode.TIMEOUT, "The query's result was not read in time"));
            }
        }
    }

    private Summary summarize(RunningQuery query) {
        TidewaterException failure = query.failure();
        List<TableDefinition> tables = query.listing().tables();
        String doubt = query.isInDoubt() ? SqlService.OUTCOME_UNKNOWN : "";

        // Its condition names whose rows go, and its error may quote that.
        boolean erases = isErase(query.sql())
                || (failure != null && MISWRITTEN_ERASE.matcher(query.sql()).find());
        return new Summary(
                query.id(),
                query.state().name().toLowerCase(Locale.ROOT),
                erases ? "ERASE ..." : shorten(SqlTokenizer.condense(query.sql(), MAX_SQL_CHARS)),
                tables.stream().map(TableDefinition::name).distinct().toList(),
                tables.stream().map(TableDefinition::id).toList(),
                query.startedAt().toEpochMilli(),
                query.elapsedMicros(),
                query.rows(),
                failure == null ? null : shorten(failure.code() + (erases ? "" : ": " + failure.getMessage())) + doubt,
                query.elapsedMicros() < SLOW_MICROS ? null : query.longestWait().describe(),
                query.access().who(),
                (query.request().follow() != null && cluster.featureLevel() >= 7) ? true : null);
    }

    private static boolean isErase(String sql) {
        try {
            return SqlTokenizer.firstKeyword(sql).equals("ERASE");
        } catch (TidewaterException _) {
            return false;
        }
    }

    private static String shorten(String text) {
        return text.length() <= MAX_SQL_CHARS
                ? text
                : text.substring(0, text.offsetByCodePoints(MAX_SQL_CHARS, -1)) + "...";
    }
}
