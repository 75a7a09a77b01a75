package io.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.KafkaBookmark;
import io.tidewater.core.KafkaMarkers;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Kafka loses records that the sink has read, or only seems to. */
class LostTailTest extends SinkFixture {
    @Test
    void aLogThatWasCutShortIsAnError() {
        topic.appendRows(5);
        running().revoke();
        topic.elect(3);

        assertThatThrownBy(this::running).hasMessageContaining("was cut short below offset 5");
    }

    @Test
    void aLogThatWasCutShortIsAnErrorWithoutLeaderEpochsToo() {
        topic.leaderEpoch = KafkaBookmark.NO_EPOCH;
        topic.appendRows(5);
        running().revoke();
        topic.records.tailMap(3L).clear();
        topic.end = 3;

        assertThatThrownBy(this::running).hasMessageContaining("ends at offset 3, but has been read up to 5");
    }

    @ParameterizedTest
    @CsvSource({"1, 3, false", "1, 3, true", "0, 1, false", "0, 1, true"})
    void aKafkaThatWasPutBackIsAnErrorAtOnceAndForGood(int epoch, int replicas, boolean restarts) {
        topic.replicas = replicas;
        FakeWorker worker = havingReadFiveInEpochOne();
        topic.putBack(epoch, 3);

        assertIsCutShortForGood(restarts ? worker(Map.of()) : worker);
    }

    @Test
    void aLeaderOfAnEarlierEpochThatTakesRecordsHasNotBeenReplaced() {
        FakeWorker worker = havingReadFiveInEpochOne();
        topic.putBack(0, 3);
        settle(worker);
        topic.appendRows(10);

        assertIsCutShortForGood(worker);
    }

    @Test
    void anEarlierEpochDoesNotStallATaskForEver() {
        FakeWorker worker = havingReadFiveInEpochOne();
        topic.stale = new Brokers.Log(topic.id, 0, 0, 3, topic.replicas);

        assertThatThrownBy(() -> range(0, 11).forEach(_ -> settle(worker))).hasMessageContaining("cut off");
        topic.stale = null;
        topic.appendRows(1);
        running();
        assertThat(cluster.ids()).isEqualTo(range(0, 6));
    }

    @Test
    void aTaskGoesOnAfterKafkaWasPutBackWithAllThatWasRead() {
        topic.replicas = 1;
        FakeWorker worker = havingReadFiveInEpochOne();
        topic.elect(5);
        settle(worker);
        topic.putBack(1, 5);

        topic.appendRows(1);
        settle(worker);
        assertThat(cluster.ids()).isEqualTo(range(0, 6));
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void aKafkaThatRegainedItsEpochAndEndUnseenIsKnownByItsRecords(boolean restarts) {
        FakeWorker worker = havingReadFiveInEpochOne();
        topic.answers = false;
        settle(worker);
        topic.putBack(1, 3);
        topic.appendRows(10);
        topic.answers = true;

        assertIsCutShortForGood(restarts ? worker(Map.of()) : worker);
    }

    /** The worker has not noticed an outage, and its transform drops every timestamp. */
    @ParameterizedTest
    @CsvSource({"false", "true"})
    void transformsDoNotHideThatKafkaWasPutBack(boolean restarts) {
        topic.appendRows(5);
        FakeWorker worker = worker(Map.of("transforms", "any"));
        settle(worker);
        topic.putBack(0, 3);
        topic.appendRows(3);
        worker.nowMillis += 5_000;

        assertIsCutShortForGood(restarts ? worker(Map.of()) : worker);
    }

    @Test
    void aLostTailThatGaveNoRowsIsAnErrorToo() {
        topic.appendRows(3);
        topic.elect(3);
        range(3, 5).forEach(_ -> topic.append(FakeTopic.FILTERED));
        running().revoke();
        theFirstLeaderReturns(3, 10);

        assertThatThrownBy(this::running).hasMessageContaining("was cut short below offset 5");
    }

    @Test
    void aMarkerAtTheLastOffsetDoesNotHideALoss() {
        havingReadFiveInEpochOne();
        topic.putBack(1, 3);
        topic.nextTimestamp = 0;
        topic.appendRows(5);
        topic.clear(4, 5);

        assertIsCutShortForGood(worker(Map.of()));
    }

    @Test
    void aCompactedLogOfAnEarlierLeaderIsKnownByItsEpochs() {
        topic.appendRows(3);
        topic.elect(3);
        topic.appendRows(47);
        running().revoke();
        theFirstLeaderReturns(3, 60);
        topic.appendRows(1);
        topic.clear(10, 60);

        assertThatThrownBy(this::running).hasMessageContaining("was cut short below offset 50");
    }

    @Test
    void aCompactedLogFromABackupIsKnownByItsTimestamps() {
        topic.appendRows(50);
        running();
        putBackAndCompact();

        assertThatThrownBy(this::running).hasMessageContaining("was cut short below offset 50");
    }

    /** Every record that is left could be one that was read, for all that the sink remembers. */
    @Test
    void expectedFailureACompactedLogFromABackupWithoutLaterTimestampsIsSkipped() {
        topic.appendRows(50);
        running();
        topic.nextTimestamp = 0;
        putBackAndCompact();
        running();

        assertThat(cluster.ids()).contains(150L).doesNotContain(103L);
    }

    /** The dropped record is later than all that the sink has seen. */
    @ParameterizedTest
    @CsvSource({"49, 0", "10, 0", "4, 0", "0, 0", "0, 50"})
    void compactionAndRetentionAreNoLoss(long clearedFrom, long start) {
        topic.appendRows(3);
        topic.nextTimestamp = 1_000;
        topic.append(FakeTopic.FILTERED);
        topic.nextTimestamp = 4;
        topic.elect(4);
        topic.appendRows(46);
        running().revoke();
        topic.elect(50);
        topic.appendRows(1);
        topic.clear(clearedFrom, 50);
        topic.removeBelow(start);
        running();

        assertThat(cluster.ids()).hasSize(50).endsWith(50L);
    }

    private void putBackAndCompact() {
        topic.putBack(0, 3);
        range(103, 151).forEach(id -> topic.append(Map.of("id", id)));
        topic.clear(10, 50);
    }

    /** It had taken these offsets alone, and has never heard of the epoch that followed its own. */
    private void theFirstLeaderReturns(int from, int until) {
        var committed = topic.committed;
        topic.putBack(0, from);
        topic.nextTimestamp = 0;
        topic.appendRows(until - from);
        topic.leaderEpoch = 1;
        topic.elect(until);
        topic.committed = committed;
    }

    private FakeWorker havingReadFiveInEpochOne() {
        topic.appendRows(3);
        topic.elect(3);
        topic.appendRows(2);
        return running();
    }

    private void assertIsCutShortForGood(FakeWorker worker) {
        assertThatThrownBy(() -> settle(worker)).hasMessageContaining("was cut short below offset 5");
        topic.appendRows(10);
        topic.elect(topic.end);
        topic.committed = null;
        assertThatThrownBy(this::running).hasMessageContaining("was cut short below offset 5");
        assertThat(cluster.ids()).isEqualTo(range(0, 5));
        assertThat(cluster.markers).containsKey(KafkaMarkers.truncated("kafka", topic.id, 0));
    }

    @Test
    void aLostTailStaysAnErrorWhenOtherRecordsHaveItsOffsets() {
        topic.appendRows(5);
        FakeWorker worker = running();
        topic.elect(3);
        topic.appendRows(10);

        assertThatThrownBy(() -> settle(worker)).hasMessageContaining("was cut short");
        topic.committed = null;
        assertThatThrownBy(this::running).hasMessageContaining("was cut short");
        assertThat(cluster.ids()).isEqualTo(range(0, 5));
        assertThat(cluster.markers).containsKey(KafkaMarkers.truncated("kafka", topic.id, 0));
    }

    @Test
    void aReplacedLeaderThatStillAnswersIsWaitedOut() {
        topic.appendRows(5);
        FakeWorker worker = running();
        var deposed = new Brokers.Log(topic.id, topic.leaderEpoch, 0, 5, topic.replicas);
        topic.elect(5);
        for (int round = 0; round < 2; round++) {
            topic.stale = deposed;
            topic.appendRows(5);
            settle(worker);
            worker = running();
            topic.stale = null;
            settle(worker);
        }

        assertThat(cluster.ids()).isEqualTo(range(0, 15));
    }
}
