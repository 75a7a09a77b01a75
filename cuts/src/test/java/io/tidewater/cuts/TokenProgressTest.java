package io.tidewater.cuts;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Floors;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.Watermarks;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class TokenProgressTest {
    @Test
    void resolvedIsUnprovenAndNotBehindIfTheResolverDoesNotAnswer() {
        TokenProgress passed =
                new TokenProgress("t", Map.of("resolved", new TokenProgress.OfStage(List.of(), List.of())));
        Function<CompletableFuture<Boolean>, TokenProgress> byWord =
                word -> TokenProgress.byDeletes(word, List.of(3)).join().apply(passed);

        assertThat(byWord.apply(CompletableFuture.completedFuture(true))).isEqualTo(passed);
        assertThat(byWord.apply(CompletableFuture.completedFuture(false))
                        .stages()
                        .values())
                .containsExactly(new TokenProgress.OfStage(List.of(3), List.of()));
        assertThat(byWord.apply(CompletableFuture.failedFuture(new TimeoutException()))
                        .stages()
                        .values())
                .containsExactly(new TokenProgress.OfStage(List.of(3), List.of(3)));
    }

    @Test
    void noFigurePassesAMarkThatMayBeLost() {
        assertThat(durableProgress(9, 9, Set.of(1))).isEqualTo(new TokenProgress.OfStage(List.of(1), List.of(1)));
    }

    @Test
    void aCommitCountsAheadOfItsWatermarkOnlyWhereThereIsNone() {
        assertThat(durableProgress(4, Watermarks.UNPROVEN, Set.of()))
                .isEqualTo(new TokenProgress.OfStage(List.of(0), List.of()));
    }

    /** Of position 5 in two partitions with these watermarks, where this node has seen a commit up to 9. */
    private static TokenProgress.OfStage durableProgress(long first, long second, Set<Integer> unchecked) {
        TableDefinition table =
                new TableDefinition(1, "t", 1, 2, List.of(new Schema(1, List.of(), 0)), 0, 0, 0, List.of(), List.of());
        var durable = new TableProgress.OfStage(Stage.DURABLE, new long[] {first, second}, new int[2], new String[2]);
        var progress = new TableProgress(
                new TablePlacement(table, List.of(), "n1", 1), List.of(durable), 1, Floors.NONE, Map.of());
        List<Token.Mark> marks = List.of(new Token.Mark(1, 0, 5), new Token.Mark(1, 1, 5));

        return TokenProgress.of(progress, new long[] {9, 9}, marks, unchecked)
                .stages()
                .get("durable");
    }
}
