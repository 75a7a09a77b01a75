package io.tidewater.kafka;

import io.tidewater.kafka.Brokers.Log;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownLeaderEpochException;
import org.apache.kafka.connect.errors.ConnectException;

/**
 * A leader that answers with an earlier epoch than records were read in. Either it has been replaced and has not heard of it, or
 * Kafka was put back from a backup. A replaced leader has a successor among the other replicas, and commits nothing more.
 */
record EarlierLeader(TopicPartition partition, Log firstAnswer, long sinceMillis) {
    private static final long PATIENCE_MILLIS = 300_000;

    boolean gave(Log answer) {
        return answer.leaderEpoch() == firstAnswer.leaderEpoch();
    }

    /** The result is retriable while the leader could be a replaced one. */
    KafkaException judge(Log answer, PartitionOffsets offsets, long nowMillis) {
        boolean stillLeads = answer.replicas() == 1 || answer.end() > firstAnswer.end();
        if (stillLeads && firstAnswer.end() < offsets.next()) {
            return offsets.truncated();
        }
        String finding = "%s has been read up to offset %s, but its leader is of an earlier epoch, and ends at %s"
                .formatted(partition, offsets.next(), answer.end());
        return stillLeads || nowMillis - sinceMillis > PATIENCE_MILLIS
                ? new ConnectException(finding
                        + ". Unless that broker is cut off, Kafka was put back from a backup, and may have given those offsets to other records. "
                        + PartitionOffsets.START_OVER)
                : new UnknownLeaderEpochException(finding);
    }
}
