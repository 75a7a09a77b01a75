package io.tidewater.derived.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.derived.piece.Candidates;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceWriter;
import io.tidewater.derived.piece.SlabAllocator;
import io.tidewater.spi.table.Stemming;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermsEnum;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Lucene and the test of one text both agree with a naive matcher that shares no code with them. */
class IndexSegmentTest {
    private static final List<Column> COLUMNS = List.of(new Column(3, "note", ColumnType.TEXT, true));

    private final Random random = new Random(1);

    @TempDir
    Path directory;

    /** A search, and which texts it should match. A text here is words with a space on each side. */
    private record Case(String search, Predicate<String> truth) {}

    @Test
    void randomSearchesOnTheHeapAndOfAMergedSplitEqualBruteForce() throws IOException {
        List<String> texts = new ArrayList<>();
        try (PieceWriter out = writer(true);
                IndexSegmentWriter split = new IndexSegmentWriter(out, Stemming.NONE, heapBytes(out))) {
            List<Piece> pieces = new ArrayList<>();
            for (int count : List.of(1, 300, 2_500, 40)) {
                List<String> more = Stream.generate(() -> " " + words(random.nextInt(12)) + " ")
                        .limit(count)
                        .toList();
                texts.addAll(more);
                Piece piece = index(more, count == 300);
                pieces.add(piece);
                for (int trial = 0; trial < 100; trial++) {
                    check(randomCase(3), more, piece);
                }
                out.addAll(piece);
                if (piece.isStorable()) {
                    split.add(IndexSegment.of(piece));
                } else {
                    split.add(column(more));
                }
            }
            split.finish();
            pieces.forEach(Piece::close);
            try (Piece merged = out.finish(PositionRanges.EMPTY, Floors.NO_TIME, 3)) {
                for (int trial = 0; trial < 300; trial++) {
                    check(randomCase(3), texts, merged);
                }
            }
        }
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void indexesTheSameWordsAsATestOfOneTextFinds() throws IOException {
        List<String> parts = List.of(
                "A",
                "z9",
                "longword",
                "LongWords",
                "x".repeat(200),
                " ",
                " ",
                "-",
                "'",
                "\0",
                "é",
                "I\u0307",
                "\u0301",
                "ß",
                "ﬁ",
                "变",
                "ｶ",
                "ﾞ",
                "ー",
                "㈱",
                "ก",
                "Σ",
                "कि",
                "\u00A0",
                "😀",
                "𐐀",
                "１");
        List<String> texts = Stream.generate(() -> random.ints(random.nextInt(9), 0, parts.size())
                        .mapToObj(parts::get)
                        .collect(Collectors.joining()))
                .limit(4_000)
                .toList();
        for (boolean isForStore : List.of(false, true)) {
            try (Piece piece = index(texts, isForStore)) {
                List<Map<Integer, String>> found = Stream.<Map<Integer, String>>generate(TreeMap::new)
                        .limit(texts.size())
                        .toList();
                for (TermsEnum terms = IndexSegment.of(piece)
                                .segment()
                                .terms(IndexSegment.FIELD)
                                .iterator();
                        terms.next() != null; ) {
                    PostingsEnum uses = terms.postings(null, PostingsEnum.POSITIONS);
                    while (uses.nextDoc() != PostingsEnum.NO_MORE_DOCS) {
                        for (int use = 0; use < uses.freq(); use++) {
                            found.get(uses.docID())
                                    .put(uses.nextPosition(), terms.term().utf8ToString());
                        }
                    }
                }
                for (int row = 0; row < texts.size(); row++) {
                    assertThat(found.get(row).values())
                            .containsExactlyElementsOf(WordTokenizer.of(texts.get(row), Stemming.NONE, 100));
                    assertThat(IndexSegment.of(piece).leastLength(row))
                            .isEqualTo(found.get(row).size());
                }
            }
        }
    }

    @Test
    void textsWithoutWordsCanBeStoredAndSearched() throws IOException {
        for (boolean isForStore : List.of(false, true)) {
            try (Piece piece = index(List.of(" ", " "), isForStore)) {
                check(new Case("NOT a*", _ -> true), List.of(" ", " "), piece);
            }
        }
    }

    private static void check(Case wanted, List<String> texts, Piece piece) {
        List<Integer> truth = rowsWhere(texts, wanted.truth);
        Search search = new Search(wanted.search, Stemming.NONE);
        assertThat(rowsWhere(texts, text -> search.matches(WordTokenizer.utf8(text))))
                .as(wanted.search)
                .isEqualTo(truth);
        Candidates hits = IndexSegment.of(piece).find(search.toQuery(IndexSegment.FIELD));
        int[] rows = new int[texts.size()];
        assertThat(Arrays.stream(rows, 0, hits.collect(0, rows.length, rows))
                        .boxed()
                        .toList())
                .as(wanted.search)
                .isEqualTo(truth);
    }

    private static List<Integer> rowsWhere(List<String> texts, Predicate<String> test) {
        return IntStream.range(0, texts.size())
                .filter(row -> test.test(texts.get(row)))
                .boxed()
                .toList();
    }

    private Case randomCase(int depth) {
        int draw = random.nextInt(depth == 0 ? 4 : 9);
        String word = words(draw == 1 ? 2 : 1);
        if (draw <= 1) {
            return new Case('"' + word + '"', text -> text.contains(" " + word + " "));
        } else if (draw == 2) {
            return new Case(word + "*", text -> text.contains(" " + word));
        } else if (draw == 3) {
            int edits = 1 + random.nextInt(2);
            return new Case(
                    word + "~" + edits,
                    text -> Arrays.stream(text.split(" +", -1))
                            .anyMatch(other -> !other.isEmpty() && within(word, other, edits)));
        }
        Case left = randomCase(depth - 1);
        Case right = randomCase(depth - 1);
        return switch (draw) {
            case 4 -> new Case("NOT " + left.search, left.truth.negate());
            case 5, 6 -> new Case("(%s OR %s)".formatted(left.search, right.search), left.truth.or(right.truth));
            default -> new Case("(%s %s)".formatted(left.search, right.search), left.truth.and(right.truth));
        };
    }

    /** Whether so many insertions, deletions, changes and swaps of neighbours turn one into the other. */
    private static boolean within(String from, String to, int edits) {
        if (edits < 0 || from.isEmpty() || to.isEmpty()) {
            return from.length() + to.length() <= edits;
        }
        if (from.charAt(0) == to.charAt(0)) {
            return within(from.substring(1), to.substring(1), edits);
        }
        boolean swapped = from.length() > 1
                && to.length() > 1
                && from.charAt(0) == to.charAt(1)
                && from.charAt(1) == to.charAt(0);
        return within(from.substring(1), to, edits - 1)
                || within(from, to.substring(1), edits - 1)
                || within(from.substring(1), to.substring(1), edits - 1)
                || (swapped && within(from.substring(2), to.substring(2), edits - 1));
    }

    /** From so few letters that a fuzzy term is near far more than 50 words. */
    private String words(int count) {
        return Stream.generate(() -> random.ints(1 + random.nextInt(5), 0, 4)
                        .mapToObj(letter -> "abcж".substring(letter, letter + 1))
                        .collect(Collectors.joining()))
                .limit(count)
                .collect(Collectors.joining(" "));
    }

    private Piece index(List<String> texts, boolean isForStore) throws IOException {
        try (PieceWriter out = writer(isForStore);
                IndexSegmentWriter split = new IndexSegmentWriter(out, Stemming.NONE, heapBytes(out))) {
            out.addInOrder(batch(texts));
            split.add(column(texts));
            split.finish();
            return out.finish(PositionRanges.EMPTY, Floors.NO_TIME, 3);
        }
    }

    /** A split for the store is written in many segments. */
    private static long heapBytes(PieceWriter out) {
        return out.isForStore() ? 64 << 10 : 16 << 20;
    }

    private static ColumnVector column(List<String> texts) {
        return batch(texts).column(0);
    }

    private static ColumnBatch batch(List<String> texts) {
        BatchBuilder rows = new BatchBuilder(COLUMNS);
        texts.forEach(rows::addRow);
        return rows.build();
    }

    private PieceWriter writer(boolean isForStore) {
        return new PieceWriter(
                COLUMNS,
                () -> directory.resolve(UUID.randomUUID().toString()),
                isForStore ? null : new SlabAllocator(0));
    }
}
