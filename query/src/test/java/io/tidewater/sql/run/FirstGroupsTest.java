package io.tidewater.sql.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.derived.read.Concatenation;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.scan.batch.ReadRequest;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.DuckEngine;
import io.tidewater.scan.engine.Results;
import io.tidewater.scan.engine.ResumedStream;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import io.tidewater.sql.extension.Views;
import io.tidewater.sql.plan.ViewCompiler;
import io.tidewater.sql.plan.ViewPlan;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A view of 10,000 groups with keys of 2 KB. Compiling it takes an engine, which the tests of {@code sql} lack. */
class FirstGroupsTest {
    private static final Schema SCHEMA = new Schema(1, List.of(new Column(3, "note", ColumnType.TEXT, true)), 3);
    private static final ViewDefinition VIEW =
            new ViewDefinition(101, "by_note", "SELECT note, count(*) AS n FROM notes GROUP BY 1", 1);
    private static final TableDefinition TABLE =
            new TableDefinition(7, "notes", 1, 1, List.of(SCHEMA), 0, 0, 0, List.of(VIEW), List.of());

    @ParameterizedTest
    @CsvSource({"100, 100", "9000, 10000"})
    void keysAreKeptOnlyWhileTheyAreSmall(int limit, int groupsRead, @TempDir Path directory) {
        Deadline deadline = Deadline.afterMillis(120_000);
        try (LoopbackNode node = new LoopbackNode("n1", directory, Map.of());
                DuckEngine engine = new DuckEngine(node.context())) {
            ViewPlan plan = new ViewCompiler(engine).compile(TABLE, VIEW, deadline);
            Views.Read read = new Views.Read(TABLE, VIEW, plan, null, null, List.of(), List.of());

            try (BatchStream rows = FirstGroups.open(new LongKeys(), read, limit, deadline)) {
                assertThat(rows.drain().stream().mapToInt(ColumnBatch::rowCount).sum())
                        .isEqualTo(groupsRead);
            }
        }
    }

    private static final class LongKeys implements Views {
        @Override
        public BatchStream partials(Read read, Deadline deadline) {
            List<Column> columns = read.plan().partialColumns();
            List<ColumnBatch> batches = IntStream.range(0, 20)
                    .mapToObj(batch -> {
                        BatchBuilder rows = new BatchBuilder(columns);
                        IntStream.range(0, 500).forEach(row -> rows.addRow(batch + "-" + row + "x".repeat(2_000), 1L));
                        return rows.build();
                    })
                    .toList();
            return new ResumedStream(batches, new Concatenation(Results.columnsOf(columns)), true);
        }

        @Override
        public ReadRequest<?, ?> batchRequest(Read read) {
            return null;
        }
    }
}
