package io.tidewater.kafka;

import static io.tidewater.core.KafkaBookmark.NO_EPOCH;

import io.tidewater.core.KafkaBookmark;
import io.tidewater.core.KafkaMarkers;
import io.tidewater.kafka.Brokers.Log;
import java.util.Optional;
import java.util.OptionalInt;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * Decides where one partition starts, which records are new, and how far they may be written and committed. It does no I/O, and
 * lasts for one hold on the producer ID.
 *
 * <p>A consumer reads on in silence in a topic that was made again. And when it jumps over what retention removed, it leaves a gap
 * in offsets just as compaction, transactions and filters do. So no record is <em>trusted</em> until the brokers have said, after it
 * was read, that the topic is the same and still starts before any gap.
 *
 * <p>A new leader may lack the log's tail, and give its offsets to other records. So all answers are of one leader epoch, which
 * is stored with the offsets. Under a later one, reading goes on only if that began at the stored offset or beyond.
 * Within one epoch the log's end never falls, unless Kafka was put back from a backup.
 * Another log can pass both tests, so a {@link Witness} is stored too.
 */
final class PartitionOffsets {
    private static final long NONE = Long.MAX_VALUE;
    static final String START_OVER =
            "To write the topic from its start, give it a connector of its own with another %s. Under a new prefix, a connector writes all its topics again"
                    .formatted(SinkConfig.PREFIX);

    /** How far reading had come when the brokers were asked, and the first gap that their answer must explain. */
    record Question(long next, long gap, Witness witness) {}

    private final TopicPartition partition;
    private final String truncationMarker;
    private final int earlierEpoch;
    private Checkpoint checkpoint;
    private long next;
    private long trusted;
    private final Witness.Builder witness;
    private Witness trustedWitness;
    /** The first gap that no answer has explained. */
    private long gap = NONE;
    /** The first gap since the latest question. */
    private long laterGap = NONE;

    private PartitionOffsets(TopicPartition partition, String prefix, int earlierEpoch, Checkpoint checkpoint) {
        this.truncationMarker = KafkaMarkers.truncated(prefix, checkpoint.topicId(), partition.partition());
        this.earlierEpoch = earlierEpoch;
        this.partition = partition;
        this.checkpoint = checkpoint;
        this.next = checkpoint.next();
        this.trusted = next;
        this.trustedWitness = checkpoint.witness();
        this.witness = new Witness.Builder(trustedWitness);
    }

    /**
     * Goes on from the bookmark. Kafka's committed offset counts only if it is an operator's, and then only where there is no
     * bookmark or Kafka has lost the records after it.
     *
     * @param log as it was after the bookmark was read
     * @param assigned as it was when the task got the partition
     */
    static PartitionOffsets resume(
            TopicPartition partition,
            long tableId,
            @Nullable KafkaBookmark bookmark,
            Optional<OffsetAndMetadata> committed,
            Log log,
            Log assigned,
            SinkConfig config) {
        if (bookmark != null && !bookmark.topicId().equals(log.topicId())) {
            throw madeAgain(partition, bookmark.topicId(), log);
        }
        Optional<Checkpoint> earlier = committed
                .flatMap(Checkpoint::of)
                .filter(own -> own.topicId().equals(log.topicId()))
                .filter(own -> own.tableId() == tableId || own.tableId() == Checkpoint.NO_TABLE);
        Optional<Long> chosen =
                committed.filter(commit -> Checkpoint.of(commit).isEmpty()).map(OffsetAndMetadata::offset);
        long written = bookmark == null ? Checkpoint.NOTHING : bookmark.nextOffset();
        if (earlier.filter(own -> own.written() > written && !own.key().equals(config.keyChecksum()))
                .isPresent()) {
            throw new ConnectException(
                    "%s was written further under another key than this one can see. Use a key of the earlier principal, or its records would be written twice. If it is a restore that lost them, reset the connector's offsets"
                            .formatted(partition));
        }
        boolean fromEnd = config.startsAtEnd()
                && bookmark == null
                && committed.isEmpty()
                && assigned.topicId().equals(log.topicId());
        long origin = earlier.map(Checkpoint::origin)
                .or(() -> chosen.filter(_ -> bookmark == null))
                .orElse(fromEnd ? assigned.end() : log.start());
        Optional<Checkpoint> further = earlier.filter(own -> own.written() == written);
        long next = further.map(Checkpoint::next).orElse(bookmark == null ? origin : written);
        // An epoch in which nothing was read may be lost without harm.
        int epoch = further.filter(own -> own.next() > written || own.leaderEpoch() <= log.leaderEpoch())
                .map(Checkpoint::leaderEpoch)
                .orElse(bookmark == null ? NO_EPOCH : bookmark.leaderEpoch());
        Witness witness = further.filter(own -> own.next() > written)
                .map(Checkpoint::witness)
                .orElse(bookmark == null ? Witness.NONE : Witness.parse(bookmark.witness()));
        if (next < log.start()) {
            long lostFrom = next;
            next = chosen.filter(offset -> offset >= log.start()).orElseThrow(() -> lost(partition, lostFrom, log));
            epoch = NO_EPOCH;
            witness = Witness.NONE;
        }
        if (epoch == NO_EPOCH || log.leaderEpoch() == NO_EPOCH) {
            requireEnd(partition, next, log);
        }
        var offsets = new PartitionOffsets(
                partition,
                config.getString(SinkConfig.PREFIX),
                epoch,
                new Checkpoint(
                        tableId,
                        log.topicId(),
                        log.leaderEpoch(),
                        config.keyChecksum(),
                        origin,
                        written,
                        next,
                        witness));
        if (log.leaderEpoch() == epoch && log.end() < next) {
            throw offsets.truncated();
        }
        return offsets;
    }

    /** Whether the records before {@link #next} were read in a later epoch than the log's. Reading cannot go on then. */
    boolean isAheadOfLeader() {
        return checkpoint.leaderEpoch() != NO_EPOCH && checkpoint.leaderEpoch() < earlierEpoch;
    }

    /** The epoch in which the records before {@link #next} were read, if it is over. It must not have ended before that offset. */
    OptionalInt epochToCheck() {
        return earlierEpoch != NO_EPOCH && earlierEpoch < checkpoint.leaderEpoch()
                ? OptionalInt.of(earlierEpoch)
                : OptionalInt.empty();
    }

    String truncationMarker() {
        return truncationMarker;
    }

    ConnectException truncated() {
        return new OffsetsReusedException(
                truncationMarker,
                partition + " was cut short below offset " + trusted
                        + ", up to which it had been read. Kafka has lost records, and gives their offsets to others. "
                        + START_OVER);
    }

    /** The lowest offset that is new. */
    long next() {
        return next;
    }

    /** A batch may be sent if its bookmark is no higher. */
    long trusted() {
        return trusted;
    }

    /** Of the records below {@link #next}. */
    Witness witness() {
        return witness.build();
    }

    /** Of those below {@link #trusted}. */
    Witness trustedWitness() {
        return trustedWitness;
    }

    boolean isAllTrusted() {
        return trusted == next;
    }

    /** What is replicated. */
    Checkpoint checkpoint() {
        return checkpoint;
    }

    /** A new record has become a row, or was reported or dropped. */
    void take(RawRecord record) {
        skipTo(record.offset());
        next = record.offset() + 1;
        witness.add(record);
    }

    /** The consumer has come this far with nothing more for the sink. */
    void skipTo(long offset) {
        if (offset > next) {
            gap = Math.min(gap, next);
            laterGap = Math.min(laterGap, next);
            next = offset;
        }
    }

    /** One question is open at a time. One that gets no answer is simply asked again. */
    Question ask() {
        laterGap = NONE;
        return new Question(next, gap, witness());
    }

    /** Whether only its records could show that the log lacks some that are trusted. */
    boolean mayBeIn(Log log) {
        return log.topicId().equals(checkpoint.topicId()) && log.end() >= trusted;
    }

    boolean hasOtherLeader(Log log) {
        return log.topicId().equals(checkpoint.topicId()) && log.leaderEpoch() != checkpoint.leaderEpoch();
    }

    /**
     * False if the answer settles nothing, since it is that of a leader which has been replaced.
     *
     * @throws ConnectException if the log is not the one that was being read, or has lost records that were not read
     */
    boolean onAnswer(Question question, Log log) {
        if (!log.topicId().equals(checkpoint.topicId())) {
            throw madeAgain(partition, checkpoint.topicId(), log);
        }
        if (log.leaderEpoch() == NO_EPOCH) {
            requireEnd(partition, question.next(), log);
        } else if (log.end() < trusted) {
            throw truncated();
        } else if (log.end() < question.next()) {
            return false;
        }
        if (log.start() > question.gap()) {
            throw lost(partition, question.gap(), log);
        }
        gap = laterGap;
        trusted = question.next();
        trustedWitness = question.witness();
        return true;
    }

    /** Without epochs, a low end is the only sign of a lost tail. */
    private static void requireEnd(TopicPartition partition, long next, Log log) {
        if (log.end() < next) {
            throw new ConnectException(partition + " ends at offset " + log.end() + ", but has been read up to " + next
                    + ". Unless a broker is cut off, Kafka has lost records, and will give their offsets to others. "
                    + START_OVER);
        }
    }

    /** For a partition that gives no records, where no later one would show the gap. */
    void requireNextIn(Log log) {
        if (log.start() > next) {
            throw lost(partition, next, log);
        }
    }

    /** A read of its own has found no record in this range, so that gap needs no explaining. */
    void onEmpty(long from, long until) {
        if (from == next) {
            next = Math.max(next, until);
        }
    }

    void onReplicated(long bookmarkOffset, Witness ofBookmark) {
        checkpoint = checkpoint.at(bookmarkOffset, bookmarkOffset, ofBookmark);
    }

    /** Every record that was taken is replicated, reported or meant to give no row. */
    void onDrained() {
        if (trusted() > checkpoint.next()) {
            checkpoint = checkpoint.at(checkpoint.written(), trusted(), trustedWitness);
        }
    }

    private static ConnectException madeAgain(TopicPartition partition, String earlierId, Log log) {
        return new OffsetsReusedException(
                KafkaMarkers.replaced(earlierId),
                "Topic %s was deleted and made again, or is another cluster's: its ID is %s, and the table's rows are from %s. %s"
                        .formatted(partition.topic(), log.topicId(), earlierId, START_OVER));
    }

    private static ConnectException lost(TopicPartition partition, long from, Log log) {
        return new ConnectException(
                "%s has lost offset %s, which the table needs next: it now starts at %s. To go on without those records, stop the connector, set this partition's offset to %s with Connect's offsets API, and resume it"
                        .formatted(partition, from, log.start(), log.start()));
    }
}
