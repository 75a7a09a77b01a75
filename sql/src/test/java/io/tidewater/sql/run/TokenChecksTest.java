package io.tidewater.sql.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.core.Token;
import io.tidewater.spi.node.MemoryPool;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TokenChecksTest {
    private record Check(List<Token> tokens, CompletableFuture<Void> verdict) {}

    private final List<Check> asked = new ArrayList<>();
    private final TokenChecks checks = new TokenChecks(
            MemoryPool.ofNode(1 << 30).newBudget(1 << 20, TokenChecks.MAX_WAITING_BYTES), (_, tokens, _) -> {
                asked.add(new Check(tokens, new CompletableFuture<>()));
                return asked.getLast().verdict();
            });

    @Test
    void readsBeyondAFewShareOneCheckOfAllTheirTokensWithinTheirTable() {
        IntStream.range(0, TokenChecks.MAX_RUNNING).forEach(partition -> ask(1, partition));
        List<CompletableFuture<Boolean>> crowd =
                IntStream.range(0, 500).mapToObj(read -> ask(1, read % 50)).toList();
        CompletableFuture<Boolean> lost = ask(2, 0);

        asked.getFirst().verdict().complete(null);
        assertThat(crowd).noneMatch(CompletableFuture::isDone);
        assertThat(asked.getLast().tokens()).hasSize(50);
        asked.getLast().verdict().complete(null);
        asked.getLast().verdict().completeExceptionally(new IllegalStateException("lost"));

        assertThat(crowd).allMatch(CompletableFuture::resultNow);
        assertThat(lost).isCompletedWithValue(false);
        assertThat(asked).hasSize(TokenChecks.MAX_RUNNING + 2);
    }

    private CompletableFuture<Boolean> ask(long tableId, int partition) {
        return checks.survived(
                tableId, List.of(Token.of(tableId, partition, 1L << 41 | 1)), 0, Deadline.afterMillis(60_000));
    }
}
