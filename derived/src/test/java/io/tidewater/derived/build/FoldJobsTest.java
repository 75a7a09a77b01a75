package io.tidewater.derived.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.derived.piece.RowBounds;
import io.tidewater.derived.store.Manifest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FoldJobsTest {
    private final List<String> tried = new ArrayList<>();

    /** Every job with the piece c fails. */
    private CompletableFuture<List<FoldJobs.Outcome>> fold(int leastPieces, ErrorCode code) {
        List<Manifest.Entry> pieces = Stream.of("abcdefgh".split(""))
                .map(key -> new Manifest.Entry(key, 1, "n1", RowBounds.UNKNOWN))
                .toList();
        return new FoldJobs(
                        group -> {
                            tried.add(keysOf(group));
                            return keysOf(group).contains("c")
                                    ? CompletableFuture.failedFuture(new TidewaterException(code, "No"))
                                    : CompletableFuture.completedFuture(new SliceFolder.Folded(List.of()));
                        },
                        leastPieces,
                        Runnable::run,
                        _ -> {})
                .run(List.of(pieces));
    }

    private static String keysOf(List<Manifest.Entry> pieces) {
        return pieces.stream().map(Manifest.Entry::key).collect(Collectors.joining());
    }

    @Test
    void aJobThatDoesNotFitIsHalvedDownToOnePiece() {
        assertThat(fold(1, ErrorCode.TOO_LARGE).join())
                .allMatch(FoldJobs.Outcome::isHalved)
                .map(outcome -> keysOf(outcome.inputs()) + (outcome.slices() == null ? "!" : ""))
                .containsExactly("ab", "c!", "d", "efgh");
        assertThat(tried).containsExactly("abcdefgh", "abcd", "ab", "cd", "c", "d", "efgh");
    }

    @Test
    void onePieceIsNotMergedWithItself() {
        assertThat(fold(2, ErrorCode.TOO_LARGE).join()).hasSize(4);
        assertThat(tried).containsExactly("abcdefgh", "abcd", "ab", "cd", "efgh");
    }

    @Test
    void anOutageHalvesNothing() {
        assertThat(fold(1, ErrorCode.UNAVAILABLE)).isCompletedExceptionally();
        assertThat(tried).containsExactly("abcdefgh");
    }
}
