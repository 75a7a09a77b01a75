package io.tidewater.scan.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import org.junit.jupiter.api.Test;

class MemoTest {
    private final Memo<String, Integer> memo = new Memo<>(4);
    private final Deadline passed = Deadline.afterMillis(0);

    @Test
    void aCallerWaitsForTheValueUnderWayUntilItsOwnDeadline() {
        int value = memo.get("key", passed, () -> {
            assertThatThrownBy(() -> memo.get("key", passed, () -> 2)).isInstanceOf(TidewaterException.class);
            return 1;
        });
        assertThat(memo.get("key", passed, () -> 3)).isEqualTo(value).isEqualTo(1);
    }

    @Test
    void aFailureIsNotKept() {
        assertThatThrownBy(() -> memo.get("key", passed, () -> Integer.parseInt("x")))
                .isInstanceOf(NumberFormatException.class);
        assertThat(memo.get("key", passed, () -> 2)).isEqualTo(2);
    }
}
