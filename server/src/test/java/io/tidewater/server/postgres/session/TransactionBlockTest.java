package io.tidewater.server.postgres.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TransactionBlockTest {
    private final SessionVariables variables = SessionVariables.atStartup(Map.of(), 1_000);
    private final TransactionBlock block =
            new TransactionBlock(new ImplicitTransaction.Settings(variables, variables), null);
    private int cut;

    @Test
    void aFirstReadWhoseCutHasExpiredTakesANewerOne() {
        assertThat(readWithCutsExpiredUpTo(2)).isEqualTo(3);
    }

    @Test
    void aLaterReadKeepsTheCutThatTheFirstHasShown() {
        readWithCutsExpiredUpTo(0);

        assertThatThrownBy(() -> readWithCutsExpiredUpTo(1)).hasMessage("Cut 1 has expired");
    }

    @Test
    void aFirstReadThatIsAlwaysOvertakenEnds() {
        assertThatThrownBy(() -> readWithCutsExpiredUpTo(Integer.MAX_VALUE)).hasMessageContaining("start a new block");
    }

    private int readWithCutsExpiredUpTo(int expired) {
        return block.withLiveCut(() -> {
            if (!block.hasCut()) {
                block.setCut(Map.of(), List.of());
                cut++;
            }
            if (cut <= expired) {
                throw new TidewaterException(ErrorCode.CUT_EXPIRED, "Cut " + cut + " has expired");
            }
            return cut;
        });
    }
}
