package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.Producer;
import io.tidewater.client.Query;
import io.tidewater.client.Row;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.TableVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Token queries in a tight loop, while rows move from the hot tier into Iceberg as fast as they can. */
class HandoffTest {
    private static final int PARTITIONS = 2_000;
    private static final int PRODUCERS = 200;
    private static final int ROWS_PER_BATCH = 5;
    private static final int HANDOFFS = 100;
    private static final Map<String, String> TINY_SEGMENTS =
            Map.of("seal.interval", "40ms", "hot.max_bytes", "4MiB", "hot.window_bytes", "0");

    @TempDir
    Path directory;

    private final Set<Long> versionsRead = ConcurrentHashMap.newKeySet();

    /** How the boundary that queries are told differs from the files that they are given. */
    enum Break {
        /** Rows that have just been committed are in neither tier. */
        FILES_OLDER_THAN_BOUNDARY,
        /** A file is listed twice, as after a commit that was wrongly repeated. */
        FILE_LISTED_TWICE
    }

    @Test
    void noRowIsMissedOrDoubledWhileCatalogNewsComesLateAndOutOfOrder() throws IOException {
        assertThat(firstWrongAnswer(catalog -> new ReplayingCatalog(
                        catalog, (current, older) -> ThreadLocalRandom.current().nextBoolean() ? current : older)))
                .isEmpty();
        assertThat(versionsRead).hasSizeGreaterThanOrEqualTo(HANDOFFS);
    }

    @ParameterizedTest
    @EnumSource
    void theCheckFailsWhenTheHandoffIsBroken(Break broken) throws IOException {
        Optional<String> wrong =
                firstWrongAnswer(catalog -> new ReplayingCatalog(catalog, (current, older) -> switch (broken) {
                    case FILES_OLDER_THAN_BOUNDARY -> new Spliced(current, older, 1);
                    case FILE_LISTED_TWICE -> new Spliced(current, current, 2);
                }));

        assertThat(wrong)
                .hasValueSatisfying(message ->
                        assertThat(message).contains(broken == Break.FILE_LISTED_TWICE ? "doubled" : "missed"));
    }

    private Optional<String> firstWrongAnswer(UnaryOperator<Catalog> catalogForQueries) throws IOException {
        Interposer interposer = new Interposer() {
            @Override
            public Catalog catalogForQueries(Catalog real) {
                return catalogForQueries.apply(real);
            }
        };
        try (InProcessCluster cluster = new InProcessCluster(directory, TINY_SEGMENTS, interposer);
                TidewaterClient client = cluster.client().build()) {
            client.query("CREATE TABLE events (producer INTEGER, number BIGINT) WITH (partitions = %d)"
                    .formatted(PARTITIONS));
            Table table = client.table("events");
            List<Producer> producers = IntStream.range(0, PRODUCERS)
                    .mapToObj(index -> table.producer("p" + index))
                    .toList();
            long[] written = new long[PRODUCERS];
            Deadline deadline = Deadline.afterMillis(600_000);
            for (int round = 0; versionsRead.size() < HANDOFFS; round++) {
                assertThat(deadline.hasPassed()).as("handoffs have stopped").isFalse();
                List<CompletableFuture<WriteAck>> acks = new ArrayList<>();
                for (int index = round % 10; index < PRODUCERS; index += 10) {
                    BatchBuilder batch = table.newBatch();
                    for (int row = 0; row < ROWS_PER_BATCH; row++) {
                        batch.addRow(index, written[index]++);
                    }
                    acks.add(producers.get(index).send(batch.build()));
                }
                Token[] tokens = acks.stream().map(ack -> ack.join().token()).toArray(Token[]::new);
                // A repeated aggregate reads only new rows, so the second is another statement each time.
                Optional<String> wrong = Stream.of("", "WHERE producer + number <> -" + (round + 1))
                        .map(filter -> Query.of(
                                        "SELECT producer, count(*) AS n, sum(number)::BIGINT AS total FROM events %s GROUP BY 1"
                                                .formatted(filter))
                                .after(tokens))
                        .flatMap(query -> compare(client.query(query).toList(), written).stream())
                        .findFirst();
                if (wrong.isPresent()) {
                    return wrong;
                }
            }
            return Optional.empty();
        }
    }

    /** Each producer numbers its rows from 0, so the count and the sum show any row that is missed or doubled. */
    private static Optional<String> compare(List<Row> rows, long[] written) {
        long[] counts = new long[PRODUCERS];
        long[] totals = new long[PRODUCERS];
        for (Row row : rows) {
            int producer = (Integer) row.get("producer");
            counts[producer] = row.getLong("n");
            totals[producer] = row.getLong("total");
        }
        return IntStream.range(0, PRODUCERS)
                .filter(index ->
                        counts[index] != written[index] || totals[index] != written[index] * (written[index] - 1) / 2)
                .mapToObj(index -> "Rows of producer %d were %s: it wrote %d and the query counted %d"
                        .formatted(
                                index,
                                counts[index] < written[index] ? "missed" : "doubled",
                                written[index],
                                counts[index]))
                .findFirst();
    }

    /** Gives queries a version made from the newest one and one of the last few. Versions stay pinned to the end. */
    private final class ReplayingCatalog implements Catalog {
        private final Catalog real;
        private final BiFunction<TableVersion, TableVersion, TableVersion> choose;
        private final List<TableVersion> history = new ArrayList<>();

        ReplayingCatalog(Catalog real, BiFunction<TableVersion, TableVersion, TableVersion> choose) {
            this.real = real;
            this.choose = choose;
        }

        @Override
        public CompletableFuture<TableVersion> pin(long tableId, Deadline deadline) {
            return real.pin(tableId, deadline).thenApply(this::replay);
        }

        private synchronized TableVersion replay(TableVersion current) {
            if (history.isEmpty() || history.getLast().version() < current.version()) {
                if (history.isEmpty() || !Arrays.equals(history.getLast().boundary(), current.boundary())) {
                    versionsRead.add(current.version());
                }
                history.add(current);
            } else {
                current.close();
            }
            TableVersion older = history.get(
                    Math.max(0, history.size() - 1 - ThreadLocalRandom.current().nextInt(5)));
            TableVersion chosen = choose.apply(history.getLast(), older);
            return new Spliced(chosen, chosen, 1);
        }

        @Override
        public CompletableFuture<TableVersion> pinCurrent(long tableId, Deadline deadline) {
            return real.pinCurrent(tableId, deadline);
        }

        @Override
        public long[] knownBoundary(long tableId) {
            return real.knownBoundary(tableId);
        }

        @Override
        public boolean isDurable(long tableId, long[] positions, Deadline deadline) {
            return real.isDurable(tableId, positions, deadline);
        }

        @Override
        public void onVersion(LongConsumer listener) {
            real.onVersion(listener);
        }

        @Override
        public void sealNow(long tableId) {
            real.sealNow(tableId);
        }
    }

    /** One version's boundary with another's files, each listed some number of times. Closing it releases nothing. */
    private record Spliced(TableVersion forBoundary, TableVersion forFiles, int copies) implements TableVersion {
        @Override
        public long version() {
            return forBoundary.version();
        }

        @Override
        public long[] boundary() {
            return forBoundary.boundary();
        }

        @Override
        public int schemaVersion() {
            return forBoundary.schemaVersion();
        }

        @Override
        public Floors floors() {
            return forBoundary.floors();
        }

        @Override
        public Stream<DataFile> files(List<ColumnFilter> filters, long[] after, Deadline deadline) {
            return forFiles.files(filters, after, deadline).flatMap(file -> Collections.nCopies(copies, file).stream());
        }

        @Override
        public void close() {}
    }
}
