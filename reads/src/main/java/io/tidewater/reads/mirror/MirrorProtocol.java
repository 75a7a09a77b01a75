package io.tidewater.reads.mirror;

import io.netty.buffer.ByteBuf;
import io.tidewater.core.Token;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Method;
import io.tidewater.reads.rows.KeyRows;
import io.tidewater.spi.node.Codecs;
import io.tidewater.spi.node.GroupMethod;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What mirrors ask of replicas, and what other nodes ask of mirrors. */
final class MirrorProtocol {
    /** What every replica is told of a pull. */
    record Pull(Topic topic, long incarnation, long since) {}

    /** What one is told: the leader that it answers for, and the positions after which rows are wanted. */
    record Part(String leader, int[] partitions, long[] after) {}

    record WholePull(Pull pull, Part part) {}

    /** @param restMillis for how long the owner will have no mirror that could answer */
    record Reply(@Nullable Found found, int restMillis) {}

    record Follow(Topic topic, long since, Changes.Place place) {}

    /** @param root has the cut, and no rows */
    record Followed(Changes.@Nullable Update update, Reply root) {}

    private static final Codec<Changes.Place> PLACE = Codecs.of(
            (place, out) ->
                    out.writeLong(place.rootId()).writeLong(place.count()).writeInt(place.parts()),
            in -> new Changes.Place(in.readLong(), in.readLong(), in.readInt()));

    private static final Codec<List<byte[]>> ENTRIES = Codecs.listOf(Codecs.BYTES);

    private static final Codec<Topic> TOPIC =
            Codecs.of((topic, out) -> Codecs.BYTES.encode(topic.bytes, out), in -> Topic.of(Codecs.BYTES.decode(in)));

    private static final Codec<long[]> LONGS = Codecs.of(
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

    private static final Codec<Pull> PULL_COMMON = Codecs.of(
            (pull, out) -> {
                TOPIC.encode(pull.topic(), out);
                out.writeLong(pull.incarnation()).writeLong(pull.since());
            },
            in -> new Pull(TOPIC.decode(in), in.readLong(), in.readLong()));

    private static final Codec<Part> PART = Codecs.of(
            (part, out) -> {
                Codecs.TEXT.encode(part.leader(), out);
                LONGS.encode(part.after(), out);
                for (int partition : part.partitions()) {
                    out.writeShort(partition);
                }
            },
            in -> {
                String leader = Codecs.TEXT.decode(in);
                long[] after = LONGS.decode(in);
                int[] partitions = new int[after.length];
                Arrays.setAll(partitions, _ -> in.readUnsignedShort());
                return new Part(leader, partitions, after);
            });

    private static final Codec<Rounds.Answer> ANSWER = Codecs.of(
            (answer, out) -> {
                LONGS.encode(answer.through(), out);
                Codecs.BYTES.encode(answer.entries(), out.writeBoolean(answer.proved()));
            },
            in -> new Rounds.Answer(LONGS.decode(in), in.readBoolean(), Codecs.BYTES.decode(in)));

    private static final Codec<List<KeyRows>> ROWS = Codecs.listOf(Codecs.of(
            (rows, out) -> out.writeLong(rows.key())
                    .writeInt(rows.sizeBytes())
                    .writeBytes(rows.bytes(), rows.from(), rows.sizeBytes()),
            in -> {
                long key = in.readLong();
                byte[] bytes = Codecs.BYTES.decode(in);
                return new KeyRows(key, bytes, 0, bytes.length);
            }));

    static final Method<WholePull, Rounds.Answer> PULL = new Method<>(
            800,
            "pull",
            Method.Lane.READS,
            Codecs.of(
                    (whole, out) -> {
                        PULL_COMMON.encode(whole.pull(), out);
                        PART.encode(whole.part(), out);
                    },
                    in -> new WholePull(PULL_COMMON.decode(in), PART.decode(in))),
            ANSWER);

    static final GroupMethod<Pull, Part, Rounds.Answer> RELAYED_PULL =
            new GroupMethod<>(801, "pull", Method.Lane.READS, PULL_COMMON, PART, ANSWER, false);

    static final Method<Wanted, Reply> FIND = new Method<>(
            802,
            "find",
            Method.Lane.READS,
            Codecs.of(
                    (wanted, out) -> {
                        TOPIC.encode(wanted.topic(), out);
                        LONGS.encode(wanted.keys(), out);
                        out.writeLong(wanted.since());
                    },
                    in -> new Wanted(TOPIC.decode(in), LONGS.decode(in), in.readLong())),
            Codecs.of(MirrorProtocol::encodeReply, MirrorProtocol::decodeReply));

    static final Method<Follow, Followed> FOLLOW = new Method<>(
            803,
            "follow",
            Method.Lane.READS,
            Codecs.of(
                    (follow, out) -> {
                        TOPIC.encode(follow.topic(), out);
                        PLACE.encode(follow.place(), out.writeLong(follow.since()));
                    },
                    in -> new Follow(TOPIC.decode(in), in.readLong(), PLACE.decode(in))),
            Codecs.of(
                    MirrorProtocol::encodeFollowed,
                    in -> new Followed(
                            in.readBoolean()
                                    ? new Changes.Update(PLACE.decode(in), ENTRIES.decode(in), Codecs.BYTES.decode(in))
                                    : null,
                            decodeReply(in))));

    private MirrorProtocol() {}

    private static void encodeFollowed(Followed followed, ByteBuf out) {
        Changes.Update update = followed.update();
        out.writeBoolean(update != null);
        if (update != null) {
            PLACE.encode(update.place(), out);
            ENTRIES.encode(update.entries(), out);
            Codecs.BYTES.encode(update.rows(), out);
        }
        encodeReply(followed.root(), out);
    }

    private static void encodeReply(Reply reply, ByteBuf out) {
        Found found = reply.found();
        out.writeInt(reply.restMillis());
        if (found != null) {
            Codecs.TEXT.encode(found.cut().toString(), out);
            ROWS.encode(found.rows(), out.writeLong(found.since()));
        }
    }

    private static Reply decodeReply(ByteBuf in) {
        int restMillis = in.readInt();
        return new Reply(
                in.isReadable() ? new Found(Token.parse(Codecs.TEXT.decode(in)), in.readLong(), ROWS.decode(in)) : null,
                restMillis);
    }
}
