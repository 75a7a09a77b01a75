package io.tidewater.control.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.control.Tables;
import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Records;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Releases before 0.4.0 take a record of format 1 for their own, and refuse any other. */
class RecordFormatTest {
    private static final ObjectMapper JSON = Records.configure(new ObjectMapper());

    @Test
    void anEarlierReleasesRecordIsWrittenAgainByTheFirstLeaderAndByARestore() throws IOException {
        ClusterRecord earlier = earlier();

        assertThat(earlier.covers(ClusterRecord.NONE)).isFalse();
        assertThat(earlier.planted(7, Instant.EPOCH).formatVersion()).isEqualTo(5);
    }

    @Test
    void aClaimLeavesTheRecordReadableForTheClusterThatMayAnswerIt() throws IOException {
        assertThat(earlier().withClaim(7).formatVersion()).isEqualTo(1);
    }

    @Test
    void noFlippedBitGivesAnotherRecord() {
        MemoryObjectStore store = new MemoryObjectStore();
        RecordStore records = new RecordStore(store);
        records.plant(ClusterRecord.NONE.leap(1).withTables(List.of(Tables.table(11, "readings", 1))), Instant.EPOCH);
        ClusterRecord written = records.read().record();
        Deadline deadline = Deadline.afterMillis(60_000);
        byte[] whole = store.get(RecordStore.KEY, deadline).orElseThrow().bytes();

        for (int bit = 0; bit < 8 * whole.length; bit++) {
            byte[] damaged = whole.clone();
            damaged[bit / 8] ^= (byte) (1 << bit % 8);
            store.put(RecordStore.KEY, damaged, deadline);
            try {
                assertThat(records.read().record()).isEqualTo(written);
            } catch (TidewaterException e) {
                assertThat(e).hasMessageContaining(RecordStore.KEY);
            }
        }
    }

    private static ClusterRecord earlier() throws IOException {
        ObjectNode tree = JSON.valueToTree(ClusterRecord.NONE);
        return JSON.treeToValue(tree.put("formatVersion", 1), ClusterRecord.class);
    }
}
