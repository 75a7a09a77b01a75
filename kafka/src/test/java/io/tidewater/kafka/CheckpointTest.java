package io.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CheckpointTest {
    private static final String PATTERN_OF_THE_PREVIEW = "tidewater:(-?\\d+):([^:]+):([^:]+):(\\d+):(-?\\d+):(\\d+)";

    @Test
    void anEarlierPluginDoesNotTakeACommitForAnOperators() {
        Checkpoint checkpoint = new Checkpoint(1, "topic", 2, "key", 0, 5, 9, Witness.parse("8=1000"));

        assertThat(checkpoint.toCommit(9).metadata()).matches(PATTERN_OF_THE_PREVIEW);
        assertThat(Checkpoint.of(checkpoint.toCommit(9))).contains(checkpoint);
    }
}
