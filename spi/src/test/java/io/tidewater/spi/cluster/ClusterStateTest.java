package io.tidewater.spi.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterStateTest {
    @Test
    void aNodeThatHasNoStateCallsNoTableDropped() {
        assertThat(codeOfLookupIn(ClusterState.UNKNOWN)).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(codeOfLookupIn(new ClusterState(1, 1, Map.of(), Map.of()))).isEqualTo(ErrorCode.NOT_FOUND);
    }

    private static ErrorCode codeOfLookupIn(ClusterState state) {
        return catchThrowableOfType(TidewaterException.class, () -> state.table(1))
                .code();
    }
}
