package io.tidewater.log.protocol;

import io.netty.buffer.ByteBuf;
import io.tidewater.core.PartitionId;
import io.tidewater.core.wire.Codec;
import io.tidewater.log.protocol.Message.Ack;
import io.tidewater.log.protocol.Message.Ask;
import io.tidewater.log.protocol.Message.Ping;
import io.tidewater.log.protocol.Message.Pong;
import io.tidewater.log.protocol.Message.Push;
import io.tidewater.log.protocol.Message.SessionEnded;
import io.tidewater.log.protocol.Message.Tell;
import io.tidewater.log.protocol.PartitionMessage.Append;
import io.tidewater.log.protocol.PartitionMessage.Durable;
import io.tidewater.log.protocol.PartitionMessage.Fence;
import io.tidewater.log.protocol.PartitionMessage.Fenced;
import io.tidewater.log.protocol.PartitionMessage.Fetch;
import io.tidewater.log.protocol.PartitionMessage.Fetched;
import io.tidewater.log.protocol.PartitionMessage.Holds;
import io.tidewater.log.protocol.PartitionMessage.Install;
import io.tidewater.log.protocol.PartitionMessage.Probe;
import io.tidewater.log.protocol.PartitionMessage.Refused;
import io.tidewater.log.protocol.PartitionMessage.Resume;
import io.tidewater.log.protocol.PartitionMessage.Synced;
import io.tidewater.log.replica.LogRecord;
import io.tidewater.log.replica.LogSummary;
import io.tidewater.log.replica.ProducerPageCopy;
import io.tidewater.log.wal.WalBlock;
import io.tidewater.spi.log.LogMark;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** A tag byte for each message and item, then its components in order, big-endian. Lists and bytes have an i32 length. */
public final class EnvelopeCodec implements Codec<Envelope> {
    @Override
    public void encode(Envelope envelope, ByteBuf out) {
        out.writeLong(envelope.incarnation()).writeLong(envelope.runId()).writeLong(envelope.stateVersion());
        switch (envelope.message()) {
            case Ping(long sentMillis, long session, boolean behind, BacklogDemand demand) ->
                writeDemand(
                        demand,
                        out.writeByte(1)
                                .writeLong(sentMillis)
                                .writeLong(session)
                                .writeBoolean(behind));
            case Pong(long askerRunId, long sentMillis, long session, float fill, BacklogDemand demand) -> {
                out.writeByte(2).writeLong(askerRunId).writeLong(sentMillis);
                writeDemand(demand, out.writeLong(session).writeFloat(fill));
            }
            case SessionEnded() -> out.writeByte(3);
            case Push(
                    long session,
                    long from,
                    long through,
                    boolean opensSession,
                    List<WalBlock> blocks,
                    List<PartitionMessage> items) -> {
                out.ensureWritable((int) (through - from) + 8 * blocks.size() + 64);
                out.writeByte(4).writeLong(session).writeLong(from).writeLong(through);
                out.writeBoolean(opensSession).writeInt(blocks.size());
                blocks.forEach(block -> writeBytes(block.entries(), out.writeInt(block.mask())));
                writeItems(items, out);
            }
            case Ack(long session, long from, long through, float fill, List<PartitionMessage> items) -> {
                out.writeByte(5).writeLong(session).writeLong(from).writeLong(through);
                writeItems(items, out.writeFloat(fill));
            }
            case Ask(List<PartitionMessage> items) -> writeItems(items, out.writeByte(6));
            case Tell(List<PartitionMessage> items) -> writeItems(items, out.writeByte(7));
            case Message.Compare(long ticket, List<PartitionMessage> items) ->
                writeItems(items, out.writeByte(8).writeLong(ticket));
            case Message.Compared(long ticket, List<PartitionMessage> items) ->
                writeItems(items, out.writeByte(9).writeLong(ticket));
            case Message.Inquiry(long ticket, List<PartitionMessage> items) ->
                writeItems(items, out.writeByte(10).writeLong(ticket));
            case Message.Vouched(long ticket, List<PartitionMessage> items) ->
                writeItems(items, out.writeByte(11).writeLong(ticket));
        }
    }

    @Override
    public int expectedBytes(Envelope envelope) {
        return switch (envelope.message()) {
            case Push push ->
                (int) (push.through() - push.from())
                        + 8 * (push.blocks().size() + push.items().size());
            case Tell(List<PartitionMessage> items) ->
                items.stream()
                        .mapToInt(
                                item -> item.body() instanceof Append(LogRecord record) ? 64 + record.sizeBytes() : 64)
                        .sum();
            default -> 0;
        };
    }

    /** Records and snapshots are views of the frame, so the message must be handled before that is released. */
    @Override
    public Envelope decode(ByteBuf frame) {
        ByteBuf in = frame.slice();
        MemorySegment view = MemorySegment.ofBuffer(in.nioBuffer());
        long incarnation = in.readLong();
        long runId = in.readLong();
        long stateVersion = in.readLong();
        int tag = in.readByte();
        Message message = switch (tag) {
            case 1 -> new Ping(in.readLong(), in.readLong(), in.readBoolean(), readDemand(in));
            case 2 -> new Pong(in.readLong(), in.readLong(), in.readLong(), in.readFloat(), readDemand(in));
            case 3 -> new SessionEnded();
            case 4 ->
                new Push(
                        in.readLong(),
                        in.readLong(),
                        in.readLong(),
                        in.readBoolean(),
                        readList(in, () -> new WalBlock(in.readInt(), readBytes(in, view))),
                        readItems(in, view));
            case 5 -> new Ack(in.readLong(), in.readLong(), in.readLong(), in.readFloat(), readItems(in, view));
            case 6 -> new Ask(readItems(in, view));
            case 7 -> new Tell(readItems(in, view));
            case 8 -> new Message.Compare(in.readLong(), readItems(in, view));
            case 9 -> new Message.Compared(in.readLong(), readItems(in, view));
            case 10 -> new Message.Inquiry(in.readLong(), readItems(in, view));
            case 11 -> new Message.Vouched(in.readLong(), readItems(in, view));
            default -> throw new IllegalArgumentException("No log message has tag " + tag);
        };
        return new Envelope(incarnation, runId, stateVersion, message);
    }

    private static void writeItems(List<PartitionMessage> items, ByteBuf out) {
        out.writeInt(items.size());
        for (PartitionMessage item : items) {
            out.writeLong(item.partition().tableId()).writeInt(item.partition().partition());
            writeBody(item.body(), out.writeInt(item.epoch()));
        }
    }

    private static List<PartitionMessage> readItems(ByteBuf in, MemorySegment view) {
        return readList(
                in,
                () -> new PartitionMessage(
                        new PartitionId(in.readLong(), in.readInt()), in.readInt(), readBody(in, view)));
    }

    private static <T> List<T> readList(ByteBuf in, Supplier<T> readOne) {
        List<T> list = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            list.add(readOne.get());
        }
        return list;
    }

    private static void writeBody(PartitionMessage.Body body, ByteBuf out) {
        switch (body) {
            case Append(LogRecord record) -> writeBytes(record.bytes(), out.writeByte(1));
            case Synced(long number) -> out.writeByte(2).writeLong(number);
            case Durable(LogMark mark) -> writeMark(mark, out.writeByte(3));
            case Probe(LogMark durable) -> writeMark(durable, out.writeByte(4));
            case Holds(LogSummary log) -> writeSummary(log, out.writeByte(5));
            case Resume(long shared, long target) ->
                out.writeByte(6).writeLong(shared).writeLong(target);
            case Install(MemorySegment snapshot) -> writeBytes(snapshot, out.writeByte(7));
            case PartitionMessage.Discard() -> out.writeByte(13);
            case PartitionMessage.StoredProducers(
                    ProducerPageCopy(long location, long low, long high, MemorySegment producers)) ->
                writeBytes(
                        producers,
                        out.writeByte(14).writeLong(location).writeLong(low).writeLong(high));
            case Refused(int fence) -> out.writeByte(8).writeInt(fence);
            case PartitionMessage.Serving() -> out.writeByte(15);
            case PartitionMessage.Through(long number) -> out.writeByte(16).writeLong(number);
            case PartitionMessage.Noted(long number) -> out.writeByte(17).writeLong(number);
            case PartitionMessage.Lent(LogMark end, long forMillis) -> {
                writeMark(end, out.writeByte(18));
                out.writeLong(forMillis);
            }
            case PartitionMessage.Stopped(long runId) -> out.writeByte(19).writeLong(runId);
            case Fence(long unansweredMillis) -> out.writeByte(9).writeLong(unansweredMillis);
            case Fenced(LogSummary log, LogMark durable, boolean counts, List<PartitionMessage.Lease> leases) -> {
                writeSummary(log, out.writeByte(10));
                writeMark(durable, out);
                out.writeBoolean(counts).writeInt(leases.size());
                leases.forEach(lease -> out.writeLong(lease.holderRunId()).writeLong(lease.leftMillis()));
            }
            case Fetch(long ticket, LogSummary log, LogMark target, long lastProducerPage, boolean repeated) -> {
                writeSummary(log, out.writeByte(11).writeLong(ticket));
                writeMark(target, out);
                out.writeLong(lastProducerPage).writeBoolean(repeated);
            }
            case Fetched(long ticket, boolean hasTarget) ->
                out.writeByte(12).writeLong(ticket).writeBoolean(hasTarget);
        }
    }

    private static PartitionMessage.Body readBody(ByteBuf in, MemorySegment view) {
        int tag = in.readByte();
        return switch (tag) {
            case 1 -> new Append(new LogRecord(readBytes(in, view)));
            case 2 -> new Synced(in.readLong());
            case 3 -> new Durable(readMark(in));
            case 4 -> new Probe(readMark(in));
            case 5 -> new Holds(readSummary(in));
            case 6 -> new Resume(in.readLong(), in.readLong());
            case 7 -> new Install(readBytes(in, view));
            case 8 -> new Refused(in.readInt());
            case 9 -> new Fence(in.readLong());
            case 10 ->
                new Fenced(
                        readSummary(in),
                        readMark(in),
                        in.readBoolean(),
                        readList(in, () -> new PartitionMessage.Lease(in.readLong(), in.readLong())));
            case 11 -> new Fetch(in.readLong(), readSummary(in), readMark(in), in.readLong(), in.readBoolean());
            case 12 -> new Fetched(in.readLong(), in.readBoolean());
            case 13 -> new PartitionMessage.Discard();
            case 14 ->
                new PartitionMessage.StoredProducers(
                        new ProducerPageCopy(in.readLong(), in.readLong(), in.readLong(), readBytes(in, view)));
            case 15 -> new PartitionMessage.Serving();
            case 16 -> new PartitionMessage.Through(in.readLong());
            case 17 -> new PartitionMessage.Noted(in.readLong());
            case 18 -> new PartitionMessage.Lent(readMark(in), in.readLong());
            case 19 -> new PartitionMessage.Stopped(in.readLong());
            default -> throw new IllegalArgumentException("No log item has tag " + tag);
        };
    }

    private static void writeBytes(MemorySegment bytes, ByteBuf out) {
        out.writeInt((int) bytes.byteSize()).writeBytes(bytes.asByteBuffer());
    }

    private static MemorySegment readBytes(ByteBuf in, MemorySegment view) {
        int length = in.readInt();
        MemorySegment bytes = view.asSlice(in.readerIndex(), length);
        in.skipBytes(length);
        return bytes;
    }

    private static void writeDemand(BacklogDemand demand, ByteBuf out) {
        out.writeFloat(demand.producerBytes())
                .writeFloat(demand.tableBytes())
                .writeLong(demand.tableId())
                .writeFloat(demand.reserveUsed());
    }

    private static BacklogDemand readDemand(ByteBuf in) {
        return new BacklogDemand(in.readFloat(), in.readFloat(), in.readLong(), in.readFloat());
    }

    private static void writeMark(LogMark mark, ByteBuf out) {
        out.writeLong(mark.recordNumber()).writeLong(mark.position());
    }

    private static LogMark readMark(ByteBuf in) {
        return new LogMark(in.readLong(), in.readLong());
    }

    private static void writeSummary(LogSummary log, ByteBuf out) {
        out.writeLong(log.committed()).writeInt(log.epochEnds().size());
        log.epochEnds().forEach(mark -> writeMark(mark, out));
    }

    private static LogSummary readSummary(ByteBuf in) {
        return new LogSummary(in.readLong(), readList(in, () -> readMark(in)));
    }
}
