package io.tidewater.lake.format;

import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.log.ProducerState;
import io.tidewater.spi.log.Tenure;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;

/**
 * Partition states as bytes, in Avro's variable-length numbers and strings. States simply follow each other, so the
 * committer joins what the sealers encoded without reading it.
 */
public final class StateCodec {
    private StateCodec() {}

    public static byte[] encode(List<PartitionState> states) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        BinaryEncoder out = EncoderFactory.get().binaryEncoder(bytes, null);
        try {
            for (PartitionState state : states) {
                write(state, out);
            }
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    /** By partition, the whole state that these bodies add up to. */
    public static List<PartitionState> fold(int partitionCount, List<byte[]> bodies) {
        PartitionState[] states = new PartitionState[partitionCount];
        Arrays.setAll(states, PartitionState::empty);
        for (byte[] body : bodies) {
            decode(body).forEach(delta -> states[delta.partition()] = states[delta.partition()].followedBy(delta));
        }
        return List.of(states);
    }

    public static List<PartitionState> decode(byte[] body) {
        List<PartitionState> deltas = new ArrayList<>();
        BinaryDecoder in = DecoderFactory.get().binaryDecoder(body, null);
        try {
            while (!in.isEnd()) {
                deltas.add(read(in));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return deltas;
    }

    private static void write(PartitionState state, BinaryEncoder out) throws IOException {
        out.writeInt(state.partition());
        out.writeLong(state.from().recordNumber());
        out.writeLong(state.from().position());
        out.writeLong(state.to().recordNumber() - state.from().recordNumber());
        out.writeLong(state.to().position() - state.from().position());
        out.writeInt(state.epochEnds().length);
        for (long end : state.epochEnds()) {
            out.writeLong(end);
        }
        out.writeInt(state.producers().size());
        for (ProducerState producer : state.producers()) {
            out.writeString(producer.producer());
            writeTenures(producer.tenures(), out);
            out.writeLong(producer.nextSequence());
            long[] batches = producer.batches();
            if (producer.bookmark().isEmpty()) {
                out.writeInt(batches.length / 3);
            } else {
                out.writeInt(~(batches.length / 3));
                out.writeString(producer.bookmark());
            }
            long position = state.from().position();
            for (int at = 0; at < batches.length; at += 3) {
                out.writeLong(batches[at] - position);
                out.writeLong(batches[at + 1]);
                out.writeLong(batches[at + 2]);
                position = batches[at];
            }
        }
    }

    /** The count is negative, since the first format has the latest generation in its place. */
    private static void writeTenures(List<Tenure> tenures, BinaryEncoder out) throws IOException {
        out.writeInt(-tenures.size());
        for (Tenure tenure : tenures) {
            out.writeInt(tenure.generation());
            out.writeInt(tenure.holder());
            out.writeLong(tenure.firstSequence());
            // Format 2 has a boolean here, whose two bytes are those of the numbers 0 and -1.
            out.writeLong(tenure.mixed() ? ~tenure.incarnation() : tenure.incarnation());
        }
    }

    private static List<Tenure> readTenures(BinaryDecoder in) throws IOException {
        int first = in.readInt();
        if (first >= 0) {
            return Tenure.upTo(first);
        }
        Tenure[] tenures = new Tenure[-first];
        for (int at = 0; at < tenures.length; at++) {
            int generation = in.readInt();
            int holder = in.readInt();
            long firstSequence = in.readLong();
            long incarnation = in.readLong();
            boolean mixed = incarnation < 0;
            tenures[at] = new Tenure(generation, mixed ? ~incarnation : incarnation, holder, firstSequence, mixed);
        }
        return List.of(tenures);
    }

    private static PartitionState read(BinaryDecoder in) throws IOException {
        int partition = in.readInt();
        LogMark from = new LogMark(in.readLong(), in.readLong());
        LogMark to = new LogMark(from.recordNumber() + in.readLong(), from.position() + in.readLong());
        long[] epochEnds = new long[in.readInt()];
        for (int at = 0; at < epochEnds.length; at++) {
            epochEnds[at] = in.readLong();
        }
        List<ProducerState> producers = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            String name = in.readString();
            List<Tenure> tenures = readTenures(in);
            int generation = tenures.isEmpty() ? 0 : tenures.getLast().generation();
            long nextSequence = in.readLong();
            int count = in.readInt();
            String bookmark = count < 0 ? in.readString() : "";
            long[] batches = new long[3 * (count < 0 ? ~count : count)];
            long position = from.position();
            for (int at = 0; at < batches.length; at += 3) {
                position += in.readLong();
                batches[at] = position;
                batches[at + 1] = in.readLong();
                batches[at + 2] = in.readLong();
            }
            producers.add(new ProducerState(name, generation, nextSequence, batches, tenures, bookmark));
        }
        return new PartitionState(partition, from, to, epochEnds, producers);
    }
}
