package io.tidewater.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.wire.Empty;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class QueryTest {
    private static final Token TOKEN = Token.of(ModelPartition.TABLE_ID, 0, 5);
    private static final QueryPage.Head HEAD =
            new QueryPage.Head(List.of(ResultColumn.of("n", ColumnType.BIGINT)), TOKEN, List.of(), null);

    @AutoClose
    private final FakeCluster cluster = new FakeCluster();

    @AutoClose
    private final TidewaterClient client = cluster.client().build();

    @Test
    void aReadWhoseTimeWentOnARefusalFailsWithItsHint() {
        AtomicInteger attempts = new AtomicInteger();
        cluster.queries = _ -> {
            throw attempts.getAndIncrement() == 0
                    ? Problem.of(ErrorCode.OVERLOADED, "Busy")
                            .withRetryAfterMillis(1_100)
                            .toException()
                    : new TidewaterException(ErrorCode.TIMEOUT, "Too late");
        };
        assertThatThrownBy(() -> client.query(Query.of("SELECT 1").timeout(Duration.ofSeconds(4))))
                .isInstanceOfSatisfying(
                        TidewaterException.class,
                        failure ->
                                assertThat(failure.problem().retryAfterMillis()).isNotNull());
    }

    /** As when a starved node reads the request seconds late, and counts the whole timeout from then. */
    @Test
    void aReadThatItsNodeLeavesUnansweredEndsWithAHint() {
        cluster.queries = _ -> page(0, 0);
        cluster.answering = new CompletableFuture<>();

        assertThatThrownBy(() -> client.query(Query.of("SELECT 1").timeout(Duration.ofMillis(500))))
                .isInstanceOfSatisfying(TidewaterException.class, failure -> {
                    assertThat(failure.code()).isEqualTo(ErrorCode.TIMEOUT);
                    assertThat(failure.problem().retryAfterMillis()).isPositive();
                });
    }

    @Test
    void aNodeGetsLessOfAnAmpleTimeoutSoThatTheReadEndsInTime() {
        CompletableFuture<QueryRequest> seen = new CompletableFuture<>();
        cluster.queries = request -> {
            seen.complete(request);
            return page(0, 0);
        };

        client.query(Query.of("SELECT 1").timeout(Duration.ofHours(1))).close();

        assertThat(seen.join().timeoutMillis()).isLessThanOrEqualTo(3_600_000 - Nodes.GRACE_MILLIS);
    }

    @Test
    void parametersAndTokensReachTheNodeAndEveryPageComesBack() {
        CompletableFuture<QueryRequest> seen = new CompletableFuture<>();
        cluster.queries = request -> {
            seen.complete(request);
            return page(0, 1);
        };
        cluster.pages = next -> page(next.cursor(), (next.cursor() + 1) % 4);

        QueryResult result = client.query(Query.of("SELECT $1, $2, $3", 7, null, LocalDateTime.of(2027, 1, 5, 9, 30))
                .after(TOKEN)
                .staleOk());

        assertThat(result.toList()).extracting(row -> row.getLong("n")).containsExactly(0L, 1L, 2L, 3L);
        assertThat(result.cut()).isEqualTo(TOKEN);
        assertThat(seen.join().params()).containsExactly(7, null, LocalDateTime.of(2027, 1, 5, 9, 30));
        assertThat(seen.join().after()).containsExactly(TOKEN);
        assertThat(seen.join().staleOk()).isTrue();
    }

    @Test
    void aStatementInDoubtReachesNoOtherTableUntilItIsSettled() {
        AtomicLong namedTable = new AtomicLong(1);
        List<Long> asked = new CopyOnWriteArrayList<>();
        Table table = client.table("t");
        cluster.queries = request -> {
            if (request.sql().equals("SHOW TARGET OF DELETE FROM t")) {
                List<Column> columns = List.of(
                        new Column(3, "name", ColumnType.TEXT, true),
                        new Column(4, "table_id", ColumnType.BIGINT, true));
                return new QueryPage(
                        HEAD,
                        List.of(new BatchBuilder(columns)
                                .addRow(table.name(), namedTable.getAndSet(2))
                                .build()),
                        0);
            }
            asked.add(Objects.requireNonNull(request.sequence()).tableId());
            if (asked.size() > 2) {
                return page(0, 0);
            }
            throw (asked.size() == 1
                            ? Problem.of(ErrorCode.UNAVAILABLE, "Lost").withOutcome(Outcome.UNKNOWN)
                            : Problem.of(ErrorCode.NOT_FOUND, "Renamed").withOutcome(Outcome.NOT_WRITTEN))
                    .toException();
        };
        Query delete = Query.of("DELETE FROM t").once("p", 0);

        for (String reason : List.of("Renamed", "still in doubt", "still in doubt")) {
            assertThatThrownBy(() -> client.query(delete))
                    .hasMessageContaining(reason)
                    .isInstanceOfSatisfying(
                            TidewaterException.class,
                            failure -> assertThat(failure.problem().outcome()).isEqualTo(Outcome.UNKNOWN));
        }
        table.status("p", 0, 0).join();
        client.query(delete).close();

        assertThat(asked).containsExactly(1L, 1L, 2L);
    }

    @Test
    void aStatementWithASequenceIsNotSentWhileANodeCouldIgnoreThat() {
        List<String> run = new CopyOnWriteArrayList<>();
        cluster.queries = request -> {
            if (request.sql().startsWith("SHOW TARGET OF")) {
                throw new TidewaterException(ErrorCode.INVALID_SQL, "Unknown to this release");
            }
            run.add(request.sql());
            return page(0, 0);
        };

        assertThatThrownBy(() -> client.query(
                        Query.of("INSERT INTO t VALUES (1)").once("p", 0).onTable(1)))
                .hasMessageContaining("Unknown to this release");
        assertThat(run).isEmpty();
    }

    @Test
    void aNameGivesItsOwnColumn() {
        List<String> names = List.of("Ω", "ω", "a", "A", "Wh");
        ColumnBatch batch = new BatchBuilder(names.stream()
                        .map(name -> new Column(names.indexOf(name), name, ColumnType.INTEGER, true))
                        .toList())
                .addRow(0, 1, 2, 3, 4)
                .build();
        Row row = new Row(
                names.stream()
                        .map(name -> ResultColumn.of(name, ColumnType.INTEGER))
                        .toList(),
                names.stream().map(name -> batch.column(names.indexOf(name))).toList(),
                0);

        assertThat(names).map(row::getLong).containsExactly(0L, 1L, 2L, 3L, 4L);
        assertThat(row.get("wH")).isEqualTo(4);
    }

    @Test
    void aResultThatIsCutShortNeverLooksWhole() {
        cluster.queries = _ -> page(0, 1);
        cluster.pages = _ -> {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "A fragment failed");
        };
        QueryResult result = client.query("SELECT n FROM t");
        Iterator<Row> rows = result.iterator();

        assertThat(rows.next().get(0)).isEqualTo(0L);
        assertThatThrownBy(rows::hasNext).hasMessage("A fragment failed");
        assertThatThrownBy(result::toList).hasMessage("A fragment failed");
    }

    @Test
    void readingOnAfterAnIteratorDropsNoRow() {
        BatchBuilder rows = new BatchBuilder(List.of(new Column(3, "n", ColumnType.BIGINT, true)));
        ColumnBatch batch = rows.addRow(0L).addRow(1L).addRow(2L).build();
        cluster.queries = _ -> new QueryPage(HEAD, List.of(batch), 0);
        QueryResult result = client.query("SELECT n FROM t");

        assertThat(result.iterator().next().get(0)).isEqualTo(0L);

        assertThatThrownBy(result::nextBatch).isInstanceOf(IllegalStateException.class);
        assertThat(result.toList()).extracting(row -> row.getLong("n")).containsExactly(1L, 2L);
    }

    @Test
    void halfASurrogatePairIsRefused() {
        String cut = "fault 🔥".substring(0, 7);
        assertThatThrownBy(() -> Query.of("INSERT INTO t VALUES ($1)", cut)).hasMessageContaining("surrogate");
        assertThatThrownBy(() -> Query.of("INSERT INTO t VALUES ('" + cut + "')"))
                .hasMessageContaining("surrogate");
        assertThatThrownBy(() -> ProducerOptions.named(cut)).hasMessageContaining("surrogate");
    }

    @Test
    void closingEarlyCancelsTheStatement() {
        CompletableFuture<Long> cancelled = new CompletableFuture<>();
        cluster.queries = _ -> page(0, 9);
        cluster.pages = next -> {
            if (next.cancel()) {
                cancelled.complete(next.cursor());
            }
            return page(1, 9);
        };
        QueryResult result = client.query("SELECT n FROM t");
        result.close();

        assertThat(cancelled.join()).isEqualTo(9);
        assertThatThrownBy(result::toList).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void aReadIsRetriedButAnInsertOfUnknownOutcomeIsNot() {
        AtomicInteger attempts = new AtomicInteger();
        cluster.queries = _ -> {
            if (attempts.incrementAndGet() % 2 == 1) {
                throw Problem.of(ErrorCode.UNAVAILABLE, "Try again")
                        .withOutcome(Outcome.UNKNOWN)
                        .toException();
            }
            return page(0, 0);
        };

        assertThat(client.query("SELECT n FROM t").toList()).hasSize(1);
        assertThatThrownBy(() -> client.query("INSERT INTO t VALUES (1)")).hasMessage("Try again");
        assertThat(attempts).hasValue(3);
    }

    @Test
    void readsLeaveAPausedNodeLongBeforeTheirTimeout() {
        cluster.queries = _ -> page(0, 0);
        client.table("t");
        cluster.pause(0);

        for (int query = 0; query < 6; query++) {
            assertThat(client.query(Query.of("SELECT 1").timeout(Duration.ofHours(1)))
                            .toList())
                    .hasSize(1);
        }
    }

    @Test
    void aClientThatOnlyReadsLearnsTheOtherNodes() {
        readFromAllNodes();
        cluster.kill(0);

        for (int query = 0; query < 6; query++) {
            assertThat(client.query("SELECT 1").toList()).hasSize(1);
        }
    }

    @Test
    void waitsGoToTheNodesThatAreNamedForReads() {
        cluster.firstReader = 2;
        cluster.durable.complete(Empty.VALUE);
        cluster.queries = _ -> page(0, 0);
        while (!cluster.readers.contains(2)) {
            client.query("SELECT 1").close();
        }

        for (int wait = 0; wait < 6; wait++) {
            client.whenReached("durable", List.of(Token.of(List.of())), Duration.ofSeconds(30))
                    .join();
        }
        assertThat(cluster.waitedAt).containsExactly(2);

        cluster.kill(2);
        client.whenReached("durable", List.of(Token.of(List.of())), Duration.ofSeconds(30))
                .join();
        assertThat(cluster.waitedAt).contains(0);
    }

    @Test
    void aReadLeavesAPausedNodeBeforeItsConnectionIsGivenUp() {
        readFromAllNodes();
        cluster.pause(0);

        for (int query = 0; query < 6; query++) {
            assertThat(client.query(Query.of("SELECT 1").timeout(Duration.ofMillis(2_400)))
                            .toList())
                    .hasSize(1);
        }
    }

    @Test
    void laterReadsAvoidANodeThatIsCutOffFromTheOthers() {
        readFromAllNodes();
        cluster.cutOff = 0;
        for (int query = 0; query < 30; query++) {
            assertThat(client.query("SELECT 1").toList()).hasSize(1);
        }

        assertThat(cluster.readsWhileCutOff).hasValue(1);
    }

    @Test
    void aSlowStatementOnALivingNodeIsNotRepeated() {
        readFromAllNodes();
        AtomicInteger attempts = new AtomicInteger();
        cluster.queries = request -> {
            attempts.addAndGet(request.sql().contains("slow") ? 1 : 0);
            return page(0, 0);
        };
        cluster.answering = new CompletableFuture<Boolean>().completeOnTimeout(true, 1_500, MILLISECONDS);

        assertThat(client.query("SELECT slow").toList()).hasSize(1);
        assertThat(attempts).hasValue(1);
    }

    @Test
    void onlyWholeWordsMarkAStatementAsAChange() {
        assertThat(Query.of("SELECT created, drop_count FROM updates").onlyReads())
                .isTrue();
        assertThat(Query.of("/* x */Insert\nINTO t VALUES (1)").onlyReads()).isFalse();
        assertThat(Query.of("UNDROP TABLE t").onlyReads()).isFalse();
        assertThat(Query.of("CANCEL QUERY 'select'").onlyReads()).isFalse();
        assertThat(Query.of("/* /* */ select */ PURGE TABLE t").onlyReads()).isFalse();
        assertThat(Query.of("-- x\rPURGE TABLE\nshow").onlyReads()).isFalse();
        assertThat(Query.of("/*%s*/ -- x\r\n(FROM t)".formatted(" drop".repeat(100_000)))
                        .onlyReads())
                .isTrue();
    }

    private void readFromAllNodes() {
        cluster.queries = _ -> page(0, 0);
        while (cluster.readers.size() < 3) {
            client.query("SELECT 1");
        }
    }

    private static QueryPage page(long value, long cursor) {
        return new QueryPage(value == 0 ? HEAD : null, List.of(ModelPartition.batchOf(value)), cursor);
    }
}
