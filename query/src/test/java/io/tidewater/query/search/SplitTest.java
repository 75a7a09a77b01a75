package io.tidewater.query.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Cut;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.query.stage.Candidates;
import io.tidewater.query.stage.Piece;
import io.tidewater.query.stage.PieceWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Lucene and the test of one text both agree with a naive matcher that shares no code with them. */
class SplitTest {
    private static final List<Column> COLUMNS = List.of(new Column(3, "note", ColumnType.TEXT, true));

    private final Random random = new Random(1);

    @TempDir
    Path directory;

    /** A search, and which texts it should match. A text here is words with a space on each side. */
    private record Case(String search, Predicate<String> truth) {}

    @Test
    void randomSearchesOfAMergedSplitEqualBruteForce() throws IOException {
        List<String> texts = new ArrayList<>();
        List<Piece> pieces = new ArrayList<>();
        for (int count : List.of(1, 300, 2_500)) {
            List<String> more = Stream.generate(() -> " " + words(random.nextInt(12)) + " ")
                    .limit(count)
                    .toList();
            texts.addAll(more);
            pieces.add(index(more));
        }
        try (PieceWriter out = writer();
                SplitWriter split = new SplitWriter(out.scratchPath())) {
            pieces.forEach(out::addAll);
            split.addAll(pieces.stream().map(Split::of).toList());
            split.finish(out);
            pieces.forEach(Piece::close);
            try (Piece merged = out.finish(PositionRanges.EMPTY, Cut.NO_FLOOR, 3)) {
                for (int trial = 0; trial < 500; trial++) {
                    check(randomCase(3), texts, merged);
                }
            }
        }
        assertThat(directory).isEmptyDirectory();
    }

    private static void check(Case wanted, List<String> texts, Piece piece) {
        List<Integer> truth = rowsWhere(texts, wanted.truth);
        Search search = new Search(wanted.search);
        assertThat(rowsWhere(texts, search::matches)).as(wanted.search).isEqualTo(truth);
        Candidates hits = Split.of(piece).find(search.toQuery(Split.FIELD));
        assertThat(Stream.iterate(hits.firstFrom(0), row -> row != Candidates.END, row -> hits.firstFrom(row + 1))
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

    private Piece index(List<String> texts) throws IOException {
        try (PieceWriter out = writer();
                SplitWriter split = new SplitWriter(null)) {
            for (String text : texts) {
                out.addInOrder(new BatchBuilder(COLUMNS).addRow(text).build());
                split.add(text);
            }
            split.finish(out);
            return out.finish(PositionRanges.EMPTY, Cut.NO_FLOOR, 3);
        }
    }

    private PieceWriter writer() {
        return new PieceWriter(
                COLUMNS, () -> directory.resolve(UUID.randomUUID().toString()));
    }
}
