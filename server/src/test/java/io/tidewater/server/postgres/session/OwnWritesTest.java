package io.tidewater.server.postgres.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OwnWritesTest {
    private static final Token OLD_EPOCH = Token.of(1, 0, Position.of(1, 9));
    private static final Token NEW_EPOCH = Token.of(1, 0, Position.of(2, 1));

    private final OwnWrites writes = new OwnWrites();

    @Test
    void acceptedPositionsMergeOnlyWithinTheirEpoch() {
        writes.add(Token.of(1, 0, Position.of(1, 5)), Level.ACCEPTED);
        writes.add(OLD_EPOCH, Level.ACCEPTED);
        writes.add(NEW_EPOCH, Level.ACCEPTED);
        writes.add(Token.of(1, 0, Position.of(3, 1)), Level.REPLICATED);
        writes.add(Token.of(2, 0, Position.of(1, 1)), Level.ACCEPTED);
        assertThat(settleFirstTable(Map.of())).containsExactlyInAnyOrder(OLD_EPOCH, NEW_EPOCH);
        assertThat(writes.size()).isOne();
    }

    @Test
    void aLostWriteFailsOneReadThoughALaterOneSurvived() {
        writes.add(OLD_EPOCH, Level.ACCEPTED);
        writes.add(NEW_EPOCH, Level.ACCEPTED);
        Map<Token, ErrorCode> lost = Map.of(OLD_EPOCH, ErrorCode.POSITION_LOST);
        assertThatThrownBy(() -> settleFirstTable(lost)).hasMessage("POSITION_LOST");
        assertThat(settleFirstTable(lost)).doesNotContain(OLD_EPOCH);
    }

    @Test
    void aWriteThatCannotBeProvedYetIsAskedAboutAgain() {
        writes.add(OLD_EPOCH, Level.ACCEPTED);
        assertThatThrownBy(() -> settleFirstTable(Map.of(OLD_EPOCH, ErrorCode.TIMEOUT)))
                .hasMessage("TIMEOUT");
        assertThat(settleFirstTable(Map.of())).containsExactly(OLD_EPOCH);
    }

    private List<Token> settleFirstTable(Map<Token, ErrorCode> failures) {
        List<Token> asked = new ArrayList<>();
        writes.settle(
                tableId -> tableId == 1,
                token -> {
                    asked.add(token);
                    ErrorCode code = failures.get(token);
                    return code == null
                            ? CompletableFuture.completedFuture(null)
                            : CompletableFuture.failedFuture(new TidewaterException(code, code.name()));
                },
                Deadline.afterMillis(60_000)::await);
        return asked;
    }
}
