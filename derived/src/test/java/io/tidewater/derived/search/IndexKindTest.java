package io.tidewater.derived.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceExpiry;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.derived.piece.PieceSelection;
import io.tidewater.derived.piece.PieceWriter;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.scan.engine.DuckEngine;
import io.tidewater.scan.engine.Input;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.table.IndexDefinition;
import io.tidewater.spi.table.Stemming;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.testing.Allocations;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an index does with rows that are very large, or newer than the node's schema. */
class IndexKindTest {
    private static final Column NOTE = new Column(3, "note", ColumnType.TEXT, true);
    private static final IndexDefinition INDEX = new IndexDefinition(1, "notes", NOTE.fieldId(), Stemming.NONE);
    private static final TableDefinition NARROW = tableWith(ColumnType.decimal(9, 2));
    private static final TableDefinition WIDE = tableWith(ColumnType.decimal(30, 2));

    private final MemoryPool memory = MemoryPool.ofNode(384 << 20);
    private final PieceKind kind = IndexKind.bind(INDEX, null, memory).kind();
    private final Deadline deadline = Deadline.afterMillis(60_000);

    @TempDir
    Path directory;

    @Test
    void aNodeThatHasNotHeardOfAWideningNeverCutsAValue() throws IOException {
        List<HotBatch> rows = hot(new BatchBuilder(WIDE.schema().columns())
                .addRow("oil", new BigDecimal("184467440737095523.16"))
                .build());
        assertThatThrownBy(() -> build(rows, NARROW)).hasMessageContaining("wider column");
        assertThatThrownBy(() -> kind.select(rows, searchFor("oil"), NARROW, deadline))
                .hasMessageContaining("wider column");
        try (Piece piece = build(rows, WIDE);
                PieceWriter out = writer(NARROW)) {
            assertThatThrownBy(() -> kind.merge(List.of(piece), PieceExpiry.NONE, out, deadline))
                    .hasMessageContaining("wider column");
        }
    }

    @Test
    void hugeTextsAreIndexedInAFewTimesTheirSizeAndStillFound() throws IOException {
        String distinctWords =
                IntStream.range(0, 300_000).mapToObj(n -> "w" + n).collect(Collectors.joining(" "));
        List<HotBatch> rows =
                hot(notes("\uFDFA".repeat(1_000_000) + " oil", "oil w7", distinctWords, "㌀".repeat(700_000)));
        long textBytes = rows.getFirst().batch().sizeBytes();
        build(hot(notes("loads the classes")), NARROW).close();
        assertThat(Allocations.bytesOf(() -> build(rows, NARROW).close())).isLessThan(8 * textBytes);

        try (Piece piece = build(rows, NARROW)) {
            assertThat(find(piece, "oil")).containsExactly(0, 1);
            assertThat(find(piece, "NOT oil")).containsExactly(2, 3);
            assertThat(find(piece, "\"w7 w8\" OR アパート")).containsExactly(2, 3);
            assertThat(find(piece, "w299999~1 w29999*")).containsExactly(2);
            assertThat(find(piece, "q~1")).containsExactly(3);
        }
        assertThat(memory.reservedBytes()).isZero();
    }

    @Test
    void aWordIsFoldedOnlyAsFarAsItCounts() {
        String word = "\uFDFA".repeat(1_000_000);
        WordTokenizer words = new WordTokenizer(Stemming.NONE).reset(word);
        assertThat(Allocations.bytesOf(words::next)).isLessThan(word.length() * 32L);
        assertThat(words.word()).hasSize(WordTokenizer.MAX_LENGTH);
    }

    @Test
    void theLargestFuzzySearchNeedsLittleMemory() throws IOException {
        Random random = new Random(1);
        List<String> words = Stream.generate(() -> random.ints(64, 0xAC00, 0xAC00 + 300)
                        .mapToObj(Character::toString)
                        .collect(Collectors.joining()))
                .limit(256)
                .toList();
        try (Piece piece = build(hot(notes("oil", words.getLast().substring(2))), NARROW)) {
            String search = String.join("~ OR ", words) + "~";
            assertThat(Allocations.bytesOf(() -> assertThat(find(piece, search)).containsExactly(1)))
                    .isLessThan(64 << 20);
        }
    }

    /** In the log and in files its nulls take next to nothing. A catch-up answers this error with shorter steps. */
    @Test
    void aTallSparseStepOfHistoryIsRefusedBeforeItsPieceIsHuge() throws IOException {
        List<Column> columns = Stream.concat(
                        Stream.of(NOTE),
                        IntStream.range(4, 504).mapToObj(id -> new Column(id, "c" + id, ColumnType.UUID, true)))
                .toList();
        TableDefinition table = new TableDefinition(
                1, "t", 1, 1, List.of(new Schema(1, columns, 503)), 0, 0, 0, List.of(), List.of(INDEX));
        try (LoopbackNode node = new LoopbackNode("n1", directory, Map.of());
                DuckEngine engine = new DuckEngine(node.context());
                PieceWriter out = writer(table)) {
            String[] texts = new String[25_000];
            Arrays.fill(texts, "oil");
            Input files = new Input.TableRows(
                    kind.inputColumns(table), hot(notes(texts)), List.of(new Input.Files(List.of(), null)));

            assertThatThrownBy(
                            () -> IndexKind.bind(INDEX, engine, memory).kind().build(files, table, out, deadline))
                    .isInstanceOfSatisfying(
                            TidewaterException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_LARGE));
        }
    }

    private List<Integer> find(Piece piece, String search) {
        var hits = kind.finder(searchFor(search)).find(piece);
        int[] rows = new int[piece.rowCount()];
        return piece.blocks().stream()
                .flatMap(block -> Arrays.stream(rows, 0, hits.collect(block.firstRow(), block.rowCount(), rows))
                        .mapToObj(row -> block.firstRow() + row))
                .toList();
    }

    private static PieceSelection searchFor(String search) {
        return new PieceSelection(
                List.of(NOTE), List.of(), List.of(), PieceExpiry.NONE, new PieceSelection.Sought(search, null, null));
    }

    private static ColumnBatch notes(String... texts) {
        BatchBuilder rows = new BatchBuilder(List.of(NOTE));
        Arrays.stream(texts).forEach(rows::addRow);
        return rows.build();
    }

    private static List<HotBatch> hot(ColumnBatch rows) {
        return List.of(new HotBatch(0, 1, rows, 0, rows.rowCount()));
    }

    private Piece build(List<HotBatch> rows, TableDefinition table) throws IOException {
        try (PieceWriter out = writer(table)) {
            kind.build(new Input.TableRows(kind.inputColumns(table), rows, List.of()), table, out, deadline);
            return out.finish(PositionRanges.EMPTY, Floors.NO_TIME, 4);
        }
    }

    private PieceWriter writer(TableDefinition table) {
        return new PieceWriter(
                kind.pieceColumns(table),
                () -> directory.resolve(UUID.randomUUID().toString()),
                null);
    }

    private static TableDefinition tableWith(ColumnType price) {
        Schema schema = new Schema(1, List.of(NOTE, new Column(4, "price", price, true)), 4);
        return new TableDefinition(1, "t", 1, 1, List.of(schema), 0, 0, 0, List.of(), List.of(INDEX));
    }
}
