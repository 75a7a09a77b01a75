package io.tidewater.reads.mirror;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Problem;
import io.tidewater.reads.mirror.PullProtocol.Answer;
import io.tidewater.reads.mirror.PullProtocol.Question;
import io.tidewater.reads.mirror.PullProtocol.Result;
import io.tidewater.reads.mirror.PullProtocol.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A mirror's question at a hub, and what has been gathered for its answer. One thread owns it. */
final class HeldQuestion {
    /** A question that has got nothing in this time fails. Its pulls go on, and serve the next one. */
    static final long MAX_HOLD_MILLIS = 3_000;

    /** After this long a mirror gets what there is, so that it keeps up with the other leaders while one is missing. */
    static final long PARTIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A mirror that only keeps up causes no pull of what was pulled this lately. */
    private static final long RECENT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long MAX_ANSWER_BYTES = 16 << 20;

    final Question question;
    final String asker;
    final long cameNanos;
    final PullCursor cursor;
    final BitSet partitions;

    /** Partitions for which it has asked a follower by itself. A shared pull would move it off the positions of that request. */
    final BitSet apart = new BitSet();

    /** The replicas that have a part for it alone now. */
    final List<HubFeed.Source> askedAlone = new ArrayList<>();

    /** A feed numbers its questions as they come. One that follows a partial answer keeps the number of its round's first. */
    long number;

    /** Whether it may be served from the pulls that all share. */
    boolean shares;

    /** When its asker was last told that the hub is alive. */
    long noticedNanos;

    private final Consumer<Result> reply;
    private final List<byte[]> entries = new ArrayList<>();

    /** Partitions whose entries were cut short. The mirror takes those first, and asks again. */
    private final BitSet cutShort = new BitSet();

    /** Whether any of its entries were cut short, here or when they came into the buffer. */
    private boolean isTorn;

    private long sizeBytes;
    private @Nullable Problem problem;

    HeldQuestion(Question question, String asker, int partitionCount, long nowNanos, Consumer<Result> reply) {
        this.question = question;
        this.asker = asker;
        this.reply = reply;
        cameNanos = nowNanos;
        noticedNanos = nowNanos;
        shares = question.isShared();
        Span span = question.span();
        partitions = span.toSet();
        cursor = new PullCursor(new long[partitionCount]);
        Arrays.fill(cursor.positions, PullBuffer.UNKNOWN);
        for (int index = 0; index < span.after().length; index++) {
            cursor.positions[span.partitions()[index]] = span.after()[index];
        }
        cursor.open.or(partitions);
    }

    long sizeBytes() {
        return sizeBytes;
    }

    /** Those of these partitions that it waits for, or null if there are none. */
    @Nullable
    BitSet awaitedOf(BitSet some) {
        if (!cursor.open.intersects(some)) {
            return null;
        }
        BitSet awaited = (BitSet) some.clone();
        awaited.and(cursor.open);
        awaited.andNot(cutShort);
        return awaited.isEmpty() ? null : awaited;
    }

    int shard() {
        return question.pull().encodedSubject().subject.shard();
    }

    /** Takes what a buffer has for it. */
    void readFrom(PullBuffer buffer) {
        read(question.span(), buffer);
        if (!question.needsProof()) {
            for (int partition : question.span().partitions()) {
                if (buffer.endsAt(partition, cursor.positions[partition], cameNanos - RECENT_NANOS)) {
                    cursor.open.clear(partition);
                }
            }
        }
    }

    /** Stops waiting for followers in these partitions, and takes what the shared pulls have brought meanwhile. */
    void rejoin(BitSet some, PullBuffer buffer) {
        BitSet awaited = apart.intersects(some) ? awaitedOf(some) : null;
        if (awaited != null) {
            apart.andNot(some);
            read(Span.of(awaited, cursor.positions), buffer);
        }
    }

    private void read(Span wanted, PullBuffer buffer) {
        BitSet noProofs = new BitSet();
        for (PullBuffer.Chunk chunk : buffer.beyond(wanted, cursor.positions)) {
            take(
                    chunk.span(),
                    chunk.since(),
                    chunk.through(),
                    noProofs,
                    chunk.hasMore(),
                    chunk.byShard().get(shard()));
        }
    }

    /** Takes entries if they follow just what it has, and go far enough back in time. */
    void offer(Span span, long since, long[] through, BitSet proved, boolean hasMore, byte[] more) {
        if (take(span, since, through, proved, hasMore, more) && hasMore) {
            cutShort.or(span.toSet());
        }
    }

    private boolean take(Span span, long since, long[] through, BitSet proved, boolean hasMore, byte[] more) {
        if (since > question.pull().since()
                || sizeBytes >= MAX_ANSWER_BYTES
                || !cursor.advance(span, through, proved, hasMore)) {
            return false;
        }
        if (more.length > 0) {
            entries.add(more);
            sizeBytes += more.length;
        }
        isTorn |= hasMore;
        return true;
    }

    /** A leader has refused a span for good. The mirror hears of that only if it has got so far itself. */
    void refuse(Span span, Problem reason) {
        Span asked = question.span();
        for (int index = 0; index < span.after().length; index++) {
            if (span.after()[index]
                    != asked.after()[Arrays.binarySearch(asked.partitions(), span.partitions()[index])]) {
                cutShort.or(span.toSet());
                return;
            }
        }
        problem = reason;
    }

    /** Replies if there is no more to wait for, and returns whether it has. */
    boolean replyIfDue(long nowNanos, boolean lacksMemory) {
        long heldNanos = nowNanos - cameNanos;
        if (problem != null) {
            reply.accept(new Result(null, problem));
        } else if (awaitedOf(partitions) == null
                || sizeBytes >= (lacksMemory ? 1 : MAX_ANSWER_BYTES)
                || (heldNanos >= PARTIAL_NANOS && (sizeBytes > 0 || !cursor.open.equals(partitions)))) {
            reply.accept(Result.of(answer()));
        } else if (heldNanos >= TimeUnit.MILLISECONDS.toNanos(MAX_HOLD_MILLIS)) {
            reply.accept(new Result(null, Problem.of(ErrorCode.TIMEOUT, "No replica has answered the hub")));
        } else {
            return false;
        }
        return true;
    }

    private Answer answer() {
        int[] asked = question.span().partitions();
        long[] through = new long[asked.length];
        BitSet proved = new BitSet(asked.length);
        for (int index = 0; index < asked.length; index++) {
            through[index] = cursor.positions[asked[index]];
            if (!cursor.open.get(asked[index])) {
                proved.set(index);
            }
        }
        return new Answer(through, proved, isTorn, List.copyOf(entries));
    }
}
