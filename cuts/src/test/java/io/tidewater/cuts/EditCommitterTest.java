package io.tidewater.cuts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.EditStore;
import io.tidewater.spi.lake.TableEdits;
import io.tidewater.spi.log.ProducerState;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.stage.EditCommits;
import io.tidewater.spi.table.AddedRows;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.Edit;
import io.tidewater.spi.table.EditLog;
import io.tidewater.spi.table.StoredObject;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Background;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Runs the production code of an edit's steps in seeded orders, without turns. {@code -Dedits.seeds=N} runs more. */
class EditCommitterTest {
    private static final long TABLE = 1;
    private static final int ROUNDS = 12;
    private static final Background BACKGROUND = new Background();
    private static final TableDefinition DEFINITION = TableDefinition.builder(
                    TABLE, "t", 1, new Schema(1, List.of(new Column(3, "id", ColumnType.BIGINT, true)), 3))
            .build()
            .openedToEdits();

    @Test
    void anEditTakesEffectOnceOrNeverAndNoReadGoesBack() {
        // One virtual thread hands over to another much sooner than to a platform thread.
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<Integer>> edits = IntStream.rangeClosed(1, Integer.getInteger("edits.seeds", 600))
                    .mapToObj(seed -> CompletableFuture.supplyAsync(
                            () -> {
                                Run run = new Run(seed);
                                assertThatCode(run::check).as("seed %s", seed).doesNotThrowAnyException();
                                return run.stored.count();
                            },
                            threads))
                    .toList();
            assertThat(edits.stream().mapToInt(CompletableFuture::join).sum()).isGreaterThan(1_000);
        }
    }

    private static <T> T fake(Class<T> type, Map<String, Function<Object[], Object>> byMethod) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (self, method, arguments) -> method.isDefault() && !byMethod.containsKey(method.getName())
                        ? InvocationHandler.invokeDefault(self, method, arguments)
                        : byMethod.getOrDefault(method.getName(), _ -> null).apply(arguments)));
    }

    private static Deadline never() {
        return Deadline.afterMillis(600_000);
    }

    private static final class Run implements EditLog.Folder {
        private final Interleaving order;
        private final ModelLogs logs;
        private final Map<StoredObject, EditLog> pages = new HashMap<>();
        private final List<Edit.Origin> fenced = new ArrayList<>();
        private final Map<Long, Long> proposedIn = new HashMap<>();
        private TableEdits stored = TableEdits.NONE;
        private TableEdits atStart = stored;

        /** Every read that begins now must have so many edits. */
        private int promised;

        /** And so many even if it may be stale. */
        private int acknowledged;

        Run(int seed) {
            order = new Interleaving(seed);
            logs = new ModelLogs(order);
        }

        /** A node that has just started. It hears of later versions only when it asks. */
        private final class Node {
            TableEdits known = stored;
            final Catalog catalog = fake(
                    Catalog.class,
                    Map.of(
                            "whenCurrent", _ -> CompletableFuture.runAsync(this::learn, Runnable::run),
                            "isStoreDown", _ -> false,
                            "edits",
                                    _ -> fake(
                                            EditStore.class,
                                            Map.of(
                                                    "known", _ -> known,
                                                    "atLeast",
                                                            _ -> CompletableFuture.supplyAsync(
                                                                    () -> known = logs.request(() -> stored),
                                                                    Runnable::run),
                                                    "pages", _ -> (EditLog.Pages) pages::get,
                                                    "change",
                                                            arguments -> known = logs.request(
                                                                    () -> stored = Objects.requireNonNullElse(
                                                                            stored.after(
                                                                                    (TableEdits.Change) arguments[1]),
                                                                            stored))))));
            final ClusterState state = new ClusterState(
                    1,
                    logs.incarnation,
                    Map.of(),
                    Map.of(TABLE, new TablePlacement(DEFINITION, List.of(), "n1", 1)),
                    logs.history());
            final AnnouncedEdits announced = new AnnouncedEdits(logs, catalog, Runnable::run);
            final EditCommitter commits = new EditCommitter(
                    "n2",
                    BACKGROUND,
                    fake(Cluster.class, Map.of("state", _ -> state)),
                    catalog,
                    logs,
                    announced,
                    fake(Cuts.class, Map.of("floors", _ -> CompletableFuture.completedFuture(Floors.NONE))),
                    Runnable::run);

            void learn() {
                known = logs.request(() -> stored);
            }
        }

        void check() {
            for (String producer : List.of("a", "b")) {
                order.spawn(1, () -> produce(producer));
            }
            for (int read = 0; read < 3; read++) {
                order.spawn(150, () -> IntStream.range(0, 6).forEach(_ -> attempt(this::read)));
                order.spawn(150, () -> IntStream.range(0, 6).forEach(_ -> attempt(this::readStale)));
                order.spawn(150, () -> attempt(node -> edit(node, null)));
            }
            if (order.random.nextInt(3) == 0) {
                order.spawn(150, () -> {
                    logs.restore();
                    atStart = stored;
                });
            }
            order.finish();
            order.spawn(1, () -> {
                Node last = new Node();
                last.commits.finishPending(TABLE, stored, never());
                read(last);
            });
            order.finish();
            requireAgreement();
        }

        /** The edits with a producer are just the records that the logs have of them, and none was fenced. */
        private void requireAgreement() {
            List<Edit> all = IntStream.rangeClosed(1, stored.count())
                    .mapToObj(number -> stored.log().get(number, pages::get))
                    .toList();
            assertThat(all).extracting(Edit::id).doesNotHaveDuplicates();
            assertThat(all)
                    .as("a token from the history that proposed an edit holds")
                    .allMatch(edit -> stored.shares(edit.number(), proposedIn.get(edit.id()), logs.history()));
            assertThat(all).extracting(Edit::origin).noneMatch(fenced::contains);
            for (String producer : List.of("a", "b")) {
                List<ModelLogs.Written> written = logs.writtenBy(producer);
                assertThat(all.stream()
                                .map(Edit::origin)
                                .filter(origin ->
                                        origin != null && origin.producer().equals(producer))
                                .map(Edit.Origin::sequence))
                        .containsExactlyElementsOf(LongStream.range(0, written.size())
                                .filter(sequence -> written.get((int) sequence).checksum() > 0)
                                .boxed()
                                .toList());
            }
        }

        /** It may not have heard of any version since its cluster started. */
        private void read(Node node) {
            node.known = order.random.nextBoolean() ? node.known : atStart;
            int before = promised;
            int count = never().await(node.announced.count(TABLE, never()));
            assertThat(count).isBetween(before, stored.count());
            promised = Math.max(promised, count);
        }

        /** It takes the catalog's word if its request is lost. */
        private void readStale(Node node) {
            node.known = order.random.nextBoolean() ? node.known : atStart;
            int before = acknowledged;
            int count = never().await(node.announced.countOrStored(TABLE, never(), true, never()));
            assertThat(count).isBetween(before, stored.count());
            promised = Math.max(promised, count);
        }

        private void acknowledge(int count) {
            acknowledged = Math.max(acknowledged, count);
            promised = Math.max(promised, count);
        }

        /** False if its outcome is unknown. */
        private boolean attempt(Consumer<Node> work) {
            try {
                work.accept(new Node());
                return true;
            } catch (TidewaterException _) {
                return false;
            }
        }

        /** It sends each statement twice at once, and mostly settles those that fail. */
        private void produce(String producer) {
            int[] generation = {0};
            int[] sequence = {0};
            for (int round = 0; round < ROUNDS; round++) {
                Edit.Origin origin = new Edit.Origin(producer, sequence[0], generation[0], 1 + sequence[0]);
                long incarnation = logs.incarnation;
                // A fence need not be durable, since an attempt names its incarnation.
                order.spawn(10, () -> {
                    if (logs.incarnation == incarnation) {
                        attempt(node -> edit(node, origin));
                    }
                });
                boolean isAnswered = order.random.nextInt(4) > 0 && attempt(node -> edit(node, origin));
                boolean goesOn = order.random.nextInt(3) == 0;
                if (goesOn) {
                    attempt(_ -> logs.request(() -> stream(producer, origin.generation())));
                }
                if (!isAnswered && (!goesOn || order.random.nextBoolean())) {
                    attempt(node -> generation[0] = settle(node, origin).generation());
                }
                sequence[0] = logs.writtenBy(producer).size();
            }
        }

        /** More batches than a log remembers, from whichever sequence is next. */
        private int stream(String producer, int generation) {
            for (int batch = 0; batch <= ProducerState.REMEMBERED_BATCHES; batch++) {
                logs.write(producer, logs.writtenBy(producer).size(), new ModelLogs.Written(1, 0, generation), false);
            }
            return generation;
        }

        private WriteStatus settle(Node node, Edit.Origin origin) {
            logs.request(() -> origin);
            StatusRequest request =
                    new StatusRequest(TABLE, origin.producer(), origin.sequence(), origin.generation(), 600_000);
            WriteStatus status = never().await(
                            logs.status(TABLE, origin.producer(), origin.sequence(), origin.generation(), never())
                                    .thenCompose(bare -> node.commits.complete(DEFINITION, request, bare)));
            if (!status.written()) {
                fenced.add(origin);
            } else if (logs.writtenBy(origin.producer())
                            .get((int) origin.sequence())
                            .checksum()
                    > 0) {
                acknowledge(status.token().cuts().getFirst().edits());
            }
            return status;
        }

        /** As a statement does it. An attempt may find no rows though another does. */
        private void edit(Node node, Edit.@Nullable Origin origin) {
            long id = order.random.nextLong();
            for (int proposed = 0; ; ) {
                node.learn();
                TableEdits edits = node.known;
                while (edits.pending() != null) {
                    edits = node.commits.finishPending(TABLE, edits, never());
                }
                if (proposed > 0
                        && proposed <= edits.count()
                        && edits.log().get(proposed, pages::get).id() == id) {
                    return;
                }
                EditCommits.Earlier earlier = origin == null
                        ? new EditCommits.Earlier.Nothing()
                        : node.commits.lookUp(DEFINITION, origin, 0, never());
                if (earlier instanceof EditCommits.Earlier.Committed(Edit edit)) {
                    acknowledge(edit.number());
                }
                if (!(earlier instanceof EditCommits.Earlier.Nothing)) {
                    return;
                }
                if (origin != null && order.random.nextInt(5) == 0) {
                    node.commits.commitNoRows(TABLE, origin, never());
                    assertThat(stored.log().find(edit -> edit.isOf(origin.producer(), origin.sequence()), pages::get))
                            .isEmpty();
                    return;
                }
                proposed = edits.count() + 1;
                proposedIn.put(id, node.state.history().id());
                EditLog next = edits.log()
                        .with(new Edit(proposed, id, 1, List.of(0L), 1, List.of(), AddedRows.NONE, origin, null), this);
                if (node.commits
                        .commit(
                                TABLE,
                                new TableEdits.Pending(next, node.state.incarnation(), List.of(), 0),
                                List.of(),
                                never())
                        .isPresent()) {
                    promised = Math.max(promised, proposed);
                    node.commits.confirm(TABLE, proposed, never());
                    acknowledge(proposed);
                    return;
                }
            }
        }

        @Override
        public StoredObject write(EditLog page) {
            StoredObject object = new StoredObject("page" + pages.size(), 0, 0);
            pages.put(object, page);
            return object;
        }

        @Override
        public List<Deletion> merge(List<Deletion> removed) {
            return removed;
        }
    }
}
