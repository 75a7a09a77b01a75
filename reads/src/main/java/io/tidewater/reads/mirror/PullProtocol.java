package io.tidewater.reads.mirror;

import io.netty.buffer.ByteBuf;
import io.tidewater.core.Problem;
import io.tidewater.core.Since;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.core.wire.Records;
import io.tidewater.reads.mirror.MirrorProtocol.Pull;
import io.tidewater.spi.node.Codecs;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What mirrors ask of hubs, and hubs of replicas. */
final class PullProtocol {
    /** Below this feature level a hub may not know of rounds, or say that entries from its buffer were cut short. */
    static final int LEVEL = 7;

    /** A slow call is waited for, since one made in its place would queue behind it. {@link NodeWatch} tells when to give up sooner. */
    static final long CALL_MILLIS = 30_000;

    /** Partitions in order, and the positions after which their rows are wanted. */
    record Span(int[] partitions, long[] after) {
        static Span of(BitSet wanted, long[] byPartition) {
            int[] partitions = new int[wanted.cardinality()];
            long[] after = new long[partitions.length];
            for (int index = 0, partition = -1; index < partitions.length; index++) {
                partition = wanted.nextSetBit(partition + 1);
                partitions[index] = partition;
                after[index] = byPartition[partition];
            }
            return new Span(partitions, after);
        }

        BitSet toSet() {
            return setOf(partitions);
        }
    }

    /**
     * The entries that follow a span. They cannot be divided by partition.
     *
     * @param through for each of the span's partitions, how far the entries go
     * @param proved the indexes of those positions that have all that was replicated when the call came
     * @param hasMore whether it was cut short for its size, and so may end within a batch
     */
    record Answer(long[] through, BitSet proved, boolean hasMore, List<byte[]> entries) {

        Answer torn() {
            return new Answer(through, proved, true, entries);
        }

        long sizeBytes() {
            long bytes = 0;
            for (byte[] some : entries) {
                bytes += some.length;
            }
            return bytes;
        }
    }

    /**
     * A mirror's call to a hub.
     *
     * @param needsProof false if no read waits for it. Positions that the hub has lately pulled then pass for proved
     * @param isShared whether other mirrors ask this hub too, so that it is to pull all shards and keep them
     * @param round the same random number for all questions of one round, if the hub knows of those
     */
    record Question(
            Pull pull,
            Span span,
            boolean needsProof,
            boolean isShared,
            @Since(LEVEL) @Nullable Long round) {}

    /** @param shardCount the answer has an array of entries for each of so many shards */
    record Part(Pull pull, Span span, int shardCount) {}

    /** A hub's call to a leader, or to one of its followers. All parts of a table are answered from one proof. */
    record Parts(String leader, List<Part> parts) {}

    /** Has an answer or a problem. A leader's problem that is not transient means that a mirror cannot go on from its span. */
    record Result(@Nullable Answer answer, @Nullable Problem problem) {
        static Result of(Answer answer) {
            return new Result(answer, null);
        }

        static Result failed(Throwable failure) {
            return new Result(null, TidewaterException.from(failure).problem());
        }
    }

    private static final Codec<Span> SPAN = Codecs.of(
            (span, out) -> {
                MirrorProtocol.LONGS.encode(span.after(), out);
                for (int partition : span.partitions()) {
                    out.writeShort(partition);
                }
            },
            in -> {
                long[] after = MirrorProtocol.LONGS.decode(in);
                int[] partitions = new int[after.length];
                Arrays.setAll(partitions, _ -> in.readUnsignedShort());
                return new Span(partitions, after);
            });

    private static final Codec<Answer> ANSWER = Codecs.of(
            (answer, out) -> {
                MirrorProtocol.LONGS.encode(answer.through(), out);
                Codecs.BYTES.encode(answer.proved().toByteArray(), out);
                MirrorProtocol.ENTRIES.encode(answer.entries(), out.writeBoolean(answer.hasMore()));
            },
            in -> new Answer(
                    MirrorProtocol.LONGS.decode(in),
                    BitSet.valueOf(Codecs.BYTES.decode(in)),
                    in.readBoolean(),
                    MirrorProtocol.ENTRIES.decode(in)));

    private static final Codec<Question> QUESTION = Codecs.of(
            (question, out) -> {
                MirrorProtocol.PULL.encode(question.pull(), out);
                SPAN.encode(question.span(), out);
                out.writeBoolean(question.needsProof()).writeBoolean(question.isShared());
                if (question.round() != null) {
                    out.writeLong(question.round());
                }
            },
            in -> new Question(
                    MirrorProtocol.PULL.decode(in),
                    SPAN.decode(in),
                    in.readBoolean(),
                    in.readBoolean(),
                    in.isReadable() ? in.readLong() : null));

    private static final Codec<List<Part>> PART_LIST = Codecs.listOf(Codecs.of(
            (part, out) -> {
                MirrorProtocol.PULL.encode(part.pull(), out);
                SPAN.encode(part.span(), out);
                out.writeShort(part.shardCount());
            },
            in -> new Part(MirrorProtocol.PULL.decode(in), SPAN.decode(in), in.readUnsignedShort())));

    private static final Codec<Parts> PARTS = Codecs.of(
            (parts, out) -> {
                Codecs.TEXT.encode(parts.leader(), out);
                PART_LIST.encode(parts.parts(), out);
            },
            in -> new Parts(Codecs.TEXT.decode(in), PART_LIST.decode(in)));

    static final Method<Parts, List<Result>> PULL = new Method<>(
                    800,
                    "pull",
                    Method.Lane.READS,
                    PARTS,
                    Codecs.listOf(Codecs.of(PullProtocol::encodeResult, PullProtocol::decodeResult)))
            .withDetours();

    static final Method<Question, Answer> ASK = new Method<>(801, "ask a hub", Method.Lane.READS, QUESTION, ANSWER);

    /** A hub's notice that it is alive, and waits for a leader. Another hub would be no quicker. */
    static final Method<Empty, Empty> WAITING =
            new Method<>(805, "hub is waiting", Method.Lane.READS, Codecs.NOTHING, Codecs.NOTHING);

    private PullProtocol() {}

    static BitSet setOf(int[] partitions) {
        BitSet set = new BitSet();
        for (int index = partitions.length - 1; index >= 0; index--) {
            set.set(partitions[index]);
        }
        return set;
    }

    private static void encodeResult(Result result, ByteBuf out) {
        out.writeBoolean(result.answer() != null);
        if (result.answer() != null) {
            ANSWER.encode(result.answer(), out);
        } else if (result.problem() != null) {
            Codecs.BYTES.encode(Records.toBytes(result.problem()), out);
        }
    }

    private static Result decodeResult(ByteBuf in) {
        return in.readBoolean()
                ? Result.of(ANSWER.decode(in))
                : new Result(null, Records.fromBytes(Codecs.BYTES.decode(in), Problem.class));
    }
}
