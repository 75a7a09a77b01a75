package io.tidewater.server.observe;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.ProducerNames;
import io.tidewater.core.Since;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.server.write.ProducerRates;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.node.Codecs;
import io.tidewater.spi.node.Fanout;
import io.tidewater.spi.node.GroupMethod;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.SystemTable;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Background;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code system.producers}, from the {@link ProducerRates} of all leaders. Those that do not answer are left out. */
public final class ProducersTable implements SystemTable {
    private static final int LEVEL = 7;
    private static final long TIMEOUT_MILLIS = 3_000;

    record Question(int perTable) {}

    record Answer(List<ProducerRates.Rate> rates) {}

    @Since(LEVEL)
    private static final GroupMethod<Question, Empty, Answer> ASK = new GroupMethod<>(
            722, "producers", Method.Lane.BULK, Codec.of(Question.class), Codecs.NOTHING, Codec.of(Answer.class), true);

    private final Fanout fanout;
    private final Cluster cluster;
    private final TableCounters counters;
    private final ProducerRates rates;

    public ProducersTable(NodeContext node, Cluster cluster) {
        this.cluster = cluster;
        fanout = node.peers().fanout();
        counters = new TableCounters(node.metrics());
        rates = new ProducerRates(
                tableId -> {
                    TablePlacement table = cluster.state().tables().get(tableId);
                    return counters.of(
                            table == null
                                    ? TableCounters.OTHERS
                                    : table.definition().name());
                },
                System.nanoTime());
        fanout.serve(
                ASK,
                (question, _, _) -> CompletableFuture.supplyAsync(
                        () -> new Answer(rates.busiest(question.perTable(), System.nanoTime())),
                        Thread::startVirtualThread));
    }

    /** Starts the periods, and gives what writes are counted in. */
    public ProducerRates start(Background background, ScheduledExecutorService timer) {
        background.repeat("Counting producers' rows", timer, ProducerRates.PERIOD_MILLIS, () -> {
            rates.startPeriod(System.nanoTime());
            counters.keepOnly(table -> cluster.state().findTable(table).isPresent());
        });
        return rates;
    }

    @Override
    public String name() {
        return "producers";
    }

    @Override
    public List<Field> fields() {
        return ClusterTables.fields(
                "table_name TEXT",
                "producer TEXT",
                "partition_id INTEGER",
                "rows_per_second DOUBLE",
                "principal TEXT",
                "node_id TEXT");
    }

    @Override
    public Stream<List<@Nullable Object>> rows(Access access, Deadline deadline) {
        if (!isAvailable()) {
            throw new TidewaterException(ErrorCode.INVALID_SQL, "system.producers needs feature level " + LEVEL);
        }
        return busiest(Integer.MAX_VALUE, access, deadline);
    }

    public boolean isAvailable() {
        return cluster.featureLevel() >= LEVEL;
    }

    /** So many of each table on each node. The rest of its rows come in one without a producer. */
    public Stream<List<@Nullable Object>> busiest(int perTable, Access access, Deadline deadline) {
        Map<String, Empty> running = cluster.state().members().values().stream()
                .filter(member -> member.state().isRunning())
                .collect(Collectors.toMap(Member::id, _ -> Empty.VALUE));
        Map<Long, String> names = cluster.state()
                .liveTables()
                .map(TablePlacement::definition)
                .filter(table -> access.allows(Access.Right.READ, table))
                .collect(Collectors.toMap(TableDefinition::id, TableDefinition::name));
        return fanout
                .ask(ASK, new Question(perTable), running, deadline.atMostMillis(TIMEOUT_MILLIS))
                .entrySet()
                .stream()
                .flatMap(call -> call.getValue().exceptionally(_ -> new Answer(List.of())).join().rates().stream()
                        .filter(rate -> names.containsKey(rate.source().tableId()))
                        .map(rate -> row(names.get(rate.source().tableId()), rate, call.getKey())));
    }

    private static List<@Nullable Object> row(@Nullable String table, ProducerRates.Rate rate, String nodeId) {
        String name = rate.source().producer();
        if (name == null) {
            return Arrays.asList(table, null, null, rate.rowsPerSecond(), null, nodeId);
        }
        int separator = name.indexOf(ProducerNames.SEPARATOR);
        return Arrays.asList(
                table,
                ProducerNames.idOf(name),
                rate.source().partition(),
                rate.rowsPerSecond(),
                name.isEmpty() ? null : separator < 0 ? "admin" : name.substring(0, separator),
                nodeId);
    }
}
