package io.tidewater.reads.mirror;

import io.netty.buffer.ByteBuf;
import io.tidewater.core.Token;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.reads.rows.KeyRows;
import io.tidewater.spi.node.Codecs;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What other nodes ask of mirrors. */
final class MirrorProtocol {
    /** The rows that a mirror wants: a subject's, from a time on. */
    record Pull(EncodedSubject encodedSubject, long incarnation, long since) {}

    /** Whether an owner that has not answered a read may soon be able to, from least to most likely. */
    enum Prospect {
        NONE,
        /** The owner is making a mirror. */
        BUILDING,
        /** Its round waits for a leader, as the general path would. */
        LATE
    }

    /** @param restMillis for how long the owner will have no mirror that could answer */
    record Reply(@Nullable LookupResult found, int restMillis, Prospect prospect) {}

    /** @param asksToBuild whether the donor is to make such a mirror if it has none */
    record Copying(Pull wanted, MirrorCopySource.Place place, boolean asksToBuild) {}

    /** Once it has all parts, a copy has the donor's rows from this time on and up to these positions. */
    record Step(MirrorCopySource.Update update, long[] positions, long since, long sizeBytes) {}

    /** @param restMillis as in a {@link Reply} */
    record Given(@Nullable Step step, int restMillis) {}

    private static final Codec<MirrorCopySource.Place> PLACE = Codecs.of(
            (place, out) ->
                    out.writeLong(place.mirrorId()).writeLong(place.count()).writeInt(place.parts()),
            in -> new MirrorCopySource.Place(in.readLong(), in.readLong(), in.readInt()));

    static final Codec<List<byte[]>> ENTRIES = Codecs.listOf(Codecs.BYTES);

    private static final Codec<EncodedSubject> ENCODED_SUBJECT = Codecs.of(
            (encodedSubject, out) -> Codecs.BYTES.encode(encodedSubject.bytes, out),
            in -> EncodedSubject.of(Codecs.BYTES.decode(in)));

    static final Codec<long[]> LONGS = Codecs.of(
            (values, out) -> {
                byte[] bytes = new byte[Long.BYTES * values.length];
                ByteBuffer.wrap(bytes)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .asLongBuffer()
                        .put(values);
                Codecs.BYTES.encode(bytes, out);
            },
            in -> {
                byte[] bytes = Codecs.BYTES.decode(in);
                long[] values = new long[bytes.length / Long.BYTES];
                ByteBuffer.wrap(bytes)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .asLongBuffer()
                        .get(values);
                return values;
            });

    static final Codec<Pull> PULL = Codecs.of(
            (pull, out) -> {
                ENCODED_SUBJECT.encode(pull.encodedSubject(), out);
                out.writeLong(pull.incarnation()).writeLong(pull.since());
            },
            in -> new Pull(ENCODED_SUBJECT.decode(in), in.readLong(), in.readLong()));

    private static final Codec<List<KeyRows>> ROWS = Codecs.listOf(Codecs.of(
            (found, out) -> {
                KeyRows.Plain rows = found.plain();
                out.writeLong(rows.key())
                        .writeInt(found.sizeBytes())
                        .writeBytes(rows.bytes(), rows.from(), found.sizeBytes());
            },
            in -> {
                long key = in.readLong();
                byte[] bytes = Codecs.BYTES.decode(in);
                return new KeyRows(key, bytes, 0, bytes.length);
            }));

    private static final Codec<LookupKeys> WANTED = Codecs.of(
            (wanted, out) -> {
                ENCODED_SUBJECT.encode(wanted.encodedSubject(), out);
                LONGS.encode(wanted.keys(), out);
                out.writeLong(wanted.since());
            },
            in -> new LookupKeys(ENCODED_SUBJECT.decode(in), LONGS.decode(in), in.readLong()));

    private static final Codec<Reply> REPLY = Codecs.of(MirrorProtocol::encodeReply, MirrorProtocol::decodeReply);

    static final Method<LookupKeys, Reply> FIND = new Method<>(802, "find", Method.Lane.READS, WANTED, REPLY);

    static final Method<Copying, Given> COPY = new Method<>(
            804,
            "copy",
            Method.Lane.READS,
            Codecs.of(
                    (copying, out) -> {
                        PULL.encode(copying.wanted(), out);
                        PLACE.encode(copying.place(), out);
                        out.writeBoolean(copying.asksToBuild());
                    },
                    in -> new Copying(PULL.decode(in), PLACE.decode(in), in.readBoolean())),
            Codecs.of(MirrorProtocol::encodeGiven, MirrorProtocol::decodeGiven));

    /** The mirrors that a node owns and serves from. */
    static final Method<Empty, List<EncodedSubject>> OWNED =
            new Method<>(810, "owned mirrors", Method.Lane.READS, Codecs.NOTHING, Codecs.listOf(ENCODED_SUBJECT));

    private MirrorProtocol() {}

    private static void encodeGiven(Given given, ByteBuf out) {
        Step step = given.step();
        out.writeInt(given.restMillis());
        if (step != null) {
            PLACE.encode(step.update().place(), out);
            ENTRIES.encode(step.update().entries(), out);
            Codecs.BYTES.encode(step.update().rows(), out);
            LONGS.encode(step.positions(), out);
            out.writeLong(step.since()).writeLong(step.sizeBytes());
        }
    }

    private static Given decodeGiven(ByteBuf in) {
        int restMillis = in.readInt();
        if (!in.isReadable()) {
            return new Given(null, restMillis);
        }
        MirrorCopySource.Update update =
                new MirrorCopySource.Update(PLACE.decode(in), ENTRIES.decode(in), Codecs.BYTES.decode(in));
        return new Given(new Step(update, LONGS.decode(in), in.readLong(), in.readLong()), restMillis);
    }

    private static void encodeReply(Reply reply, ByteBuf out) {
        LookupResult found = reply.found();
        out.writeInt(reply.restMillis()).writeByte(reply.prospect().ordinal());
        if (found != null) {
            Codecs.BYTES.encode(found.cut().bytes(), out);
            ROWS.encode(found.rows(), out.writeLong(found.since()));
        }
    }

    private static Reply decodeReply(ByteBuf in) {
        int restMillis = in.readInt();
        Prospect prospect = Prospect.values()[in.readByte()];
        LookupResult found = in.isReadable()
                ? new LookupResult(Token.ofBytes(Codecs.BYTES.decode(in)), in.readLong(), ROWS.decode(in))
                : null;
        return new Reply(found, restMillis, prospect);
    }
}
