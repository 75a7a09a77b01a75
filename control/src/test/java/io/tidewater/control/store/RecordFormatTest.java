package io.tidewater.control.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.core.wire.Records;
import java.io.IOException;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** Releases before 0.4.0 take a record of format 1 for their own, and refuse any other. */
class RecordFormatTest {
    private static final ObjectMapper JSON = Records.configure(new ObjectMapper());

    @Test
    void anEarlierReleasesRecordIsWrittenAgainByTheFirstLeaderAndByARestore() throws IOException {
        ClusterRecord earlier = earlier();

        assertThat(earlier.covers(ClusterRecord.NONE)).isFalse();
        assertThat(earlier.planted(7, Instant.EPOCH).formatVersion()).isEqualTo(2);
    }

    @Test
    void aClaimLeavesTheRecordReadableForTheClusterThatMayAnswerIt() throws IOException {
        assertThat(earlier().withClaim(7).formatVersion()).isEqualTo(1);
    }

    private static ClusterRecord earlier() throws IOException {
        ObjectNode tree = JSON.valueToTree(ClusterRecord.NONE);
        return JSON.treeToValue(tree.put("formatVersion", 1), ClusterRecord.class);
    }
}
