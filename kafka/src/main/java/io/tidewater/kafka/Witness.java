package io.tidewater.kafka;

import io.tidewater.core.KafkaBookmark;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Deque;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the sink remembers of the records that it has read, to tell whether Kafka has given their offsets to others.
 *
 * @param records the last ones, oldest first. Without any, the other parts mean nothing
 * @param epoch that of every record from {@code epochSince} to the last
 * @param maxTimestamp no record from {@code gaplessSince} to the last has a later one. Those in a gap were not seen, and may
 */
record Witness(List<Seen> records, int epoch, long epochSince, long maxTimestamp, long gaplessSince) {
    static final Witness NONE = new Witness(List.of(), 0, 0, Long.MIN_VALUE, 0);

    private static final int MAX_RECORDS = 12;
    private static final int BOUNDS_BYTES = Integer.BYTES + 3 * Long.BYTES;
    private static final int SEEN_BYTES = 2 * Long.BYTES;
    private static final Pattern ONE_RECORD = Pattern.compile("(\\d+)=(\\d+)");

    record Seen(long offset, long timestamp) {}

    /** It also reads {@code OFFSET=TIMESTAMP}, which an earlier version stored. */
    static Witness parse(String text) {
        if (text.isEmpty()) {
            return NONE;
        }
        Matcher one = ONE_RECORD.matcher(text);
        if (one.matches()) {
            Seen seen = new Seen(Long.parseLong(one.group(1)), Long.parseLong(one.group(2)));
            return new Witness(List.of(seen), KafkaBookmark.NO_EPOCH, seen.offset(), seen.timestamp(), seen.offset());
        }
        ByteBuffer bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text));
        List<Seen> records = new ArrayList<>();
        while (bytes.remaining() > BOUNDS_BYTES) {
            records.add(new Seen(bytes.getLong(), bytes.getLong()));
        }
        return new Witness(List.copyOf(records), bytes.getInt(), bytes.getLong(), bytes.getLong(), bytes.getLong());
    }

    String text() {
        if (records.isEmpty()) {
            return "";
        }
        ByteBuffer bytes = ByteBuffer.allocate(records.size() * SEEN_BYTES + BOUNDS_BYTES);
        records.forEach(seen -> bytes.putLong(seen.offset()).putLong(seen.timestamp()));
        bytes.putInt(epoch).putLong(epochSince).putLong(maxTimestamp).putLong(gaplessSince);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.array());
    }

    /** Goes on from an earlier witness, record by record. */
    static final class Builder {
        private final Deque<Seen> records;
        private int epoch;
        private long epochSince;
        private long maxTimestamp;
        private long gaplessSince;

        Builder(Witness earlier) {
            records = new ArrayDeque<>(earlier.records());
            epoch = earlier.epoch();
            epochSince = earlier.epochSince();
            maxTimestamp = earlier.maxTimestamp();
            gaplessSince = earlier.gaplessSince();
        }

        void add(RawRecord record) {
            if (record.timestamp() < 0) {
                return;
            }
            if (records.isEmpty() || record.epoch() != epoch) {
                epoch = record.epoch();
                epochSince = record.offset();
            }
            if (records.isEmpty() || record.offset() != records.getLast().offset() + 1) {
                gaplessSince = record.offset();
            }
            maxTimestamp = Math.max(maxTimestamp, record.timestamp());
            if (records.size() >= MAX_RECORDS) {
                records.removeFirst();
            }
            records.addLast(new Seen(record.offset(), record.timestamp()));
        }

        Witness build() {
            return new Witness(List.copyOf(records), epoch, epochSince, maxTimestamp, gaplessSince);
        }
    }
}
