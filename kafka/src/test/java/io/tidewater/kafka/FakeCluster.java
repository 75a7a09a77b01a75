package io.tidewater.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One table with a column {@code id}. Requests wait, in each writer's order, until the test lets them arrive. */
final class FakeCluster implements Destination {
    private record Batch(String producer, List<Long> ids, String bookmark) {}

    final List<Deque<Runnable>> links = new ArrayList<>();
    Schema schema = new Schema(1, List.of(new Column(3, "id", ColumnType.BIGINT, false)), 3);
    final Map<String, Integer> markers = new HashMap<>();
    long tableId = 1;
    Duration retryAfter = Duration.ZERO;
    boolean losesAnswers;
    boolean isNameless;
    final List<String> definitions = new ArrayList<>();

    private final List<Batch> batches = new ArrayList<>();
    private final Map<String, Writer> holders = new HashMap<>();
    private final List<Runnable> awaitingStore = new ArrayList<>();
    private final Map<String, String> formerBookmarks = new HashMap<>();
    private int durable;
    private int restores;

    List<Long> ids() {
        return batches.stream().flatMap(batch -> batch.ids().stream()).toList();
    }

    void deliverAll() {
        for (Deque<Runnable> link : List.copyOf(links)) {
            while (!link.isEmpty()) {
                link.remove().run();
            }
        }
    }

    /** Another table takes the name. It has the rows, and none of their producers. */
    void copyAndSwap() {
        batches.forEach(batch -> formerBookmarks.put(batch.producer(), batch.bookmark()));
        batches.replaceAll(batch -> new Batch("", batch.ids(), ""));
        holders.clear();
        tableId++;
    }

    void makeDurable() {
        durable = batches.size();
        answerWaits();
    }

    void restore() {
        batches.subList(durable, batches.size()).clear();
        holders.clear();
        restores++;
        answerWaits();
    }

    @Override
    public CompletableFuture<Optional<Writer>> open(String table, String producerId) {
        if (isNameless) {
            return completedFuture(Optional.empty());
        }
        FakeWriter writer = new FakeWriter(producerId);
        return writer.request(() -> {
            holders.put(producerId, writer);
            writer.found = bookmarkOf(producerId);
            return Optional.of(writer);
        });
    }

    @Override
    public CompletableFuture<?> mark(String table, String markerId) {
        return completedFuture(markers.merge(markerId, 1, Integer::sum));
    }

    @Override
    public CompletableFuture<Optional<Shape>> describe(String table) {
        return completedFuture(Optional.of(new Shape(tableId, schema)).filter(_ -> !isNameless));
    }

    @Override
    public CompletableFuture<?> define(String sql) {
        definitions.add(sql);
        return CompletableFuture.failedFuture(new TidewaterException(ErrorCode.INVALID_SQL, "Refused: " + sql));
    }

    @Override
    public void close() {}

    private void answerWaits() {
        awaitingStore.forEach(Runnable::run);
        awaitingStore.clear();
    }

    private String bookmarkOf(String producer) {
        return batches.reversed().stream()
                .filter(batch -> batch.producer().equals(producer))
                .map(Batch::bookmark)
                .findFirst()
                .orElse("");
    }

    private final class FakeWriter implements Writer {
        private final String producer;
        private final Shape shape = new Shape(tableId, schema);
        private final Deque<Runnable> link = new ArrayDeque<>();
        private String found = "";

        FakeWriter(String producer) {
            this.producer = producer;
            links.add(link);
        }

        <T> CompletableFuture<T> request(Supplier<T> effect) {
            CompletableFuture<T> answer = new CompletableFuture<>();
            link.add(() -> {
                try {
                    T result = effect.get();
                    if (losesAnswers) {
                        throw new TidewaterException(ErrorCode.TIMEOUT, "The answer was lost");
                    }
                    answer.complete(result);
                } catch (TidewaterException e) {
                    answer.completeExceptionally(e);
                }
            });
            return answer;
        }

        @Override
        public Shape shape() {
            return shape;
        }

        @Override
        public String formerBookmark() {
            return formerBookmarks.getOrDefault(producer, "");
        }

        @Override
        public String bookmark() {
            return found;
        }

        @Override
        public CompletableFuture<?> send(ColumnBatch batch, String bookmark) {
            return request(() -> {
                if (!equals(holders.get(producer))) {
                    throw new TidewaterException(ErrorCode.FENCED, "Fenced");
                }
                List<Long> ids = new ArrayList<>();
                for (int row = 0; row < batch.rowCount(); row++) {
                    ids.add(batch.column(0).longAt(row));
                }
                return batches.add(new Batch(producer, ids, bookmark));
            });
        }

        @Override
        public Duration retryAfter() {
            return retryAfter;
        }

        @Override
        public CompletableFuture<String> latestBookmark() {
            return request(() -> bookmarkOf(producer));
        }

        @Override
        public CompletableFuture<String> durableBookmark() {
            String bookmark = bookmarkOf(producer);
            int before = restores;
            CompletableFuture<Void> stored = new CompletableFuture<>();
            awaitingStore.add(() -> stored.complete(null));
            return stored.thenApply(_ -> {
                if (restores > before) {
                    throw new TidewaterException(ErrorCode.POSITION_LOST, "Lost");
                }
                return bookmark;
            });
        }

        @Override
        public CompletableFuture<Integer> generationOf(String markerId) {
            return completedFuture(markers.getOrDefault(markerId, 0));
        }

        @Override
        public CompletableFuture<?> fence(String markerId, int generation) {
            return completedFuture(markers.merge(markerId, generation + 1, Math::max));
        }

        @Override
        public void close() {}
    }
}
