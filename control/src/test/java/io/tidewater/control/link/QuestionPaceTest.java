package io.tidewater.control.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.protocol.QuestionPace;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuestionPaceTest {
    @ParameterizedTest(name = "{0} members, after {1} ms")
    @CsvSource({"3, 600000, 500", "100, 0, 500", "1000, 0, 5000", "0, 1000, 500", "0, 20000, 2000", "0, 600000, 5000"})
    void onlyLargeClustersAndLongWaitsSlowTheQuestions(int members, long ranMillis, long pauseMillis) {
        assertThat(QuestionPace.pauseMillis(members, ranMillis)).isEqualTo(pauseMillis);
    }
}
