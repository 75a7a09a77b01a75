package io.tidewater.cli.load;

import io.tidewater.client.Table;
import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.spi.task.Threads;
import java.math.BigInteger;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Lets one load at a time, in any process, write a file of some name or content. Whoever has the turn knows that no row of an earlier
 * holder is still on its way, so a lookup is final. Time decides only how long a silent holder is waited for, since it is then fenced.
 *
 * <p>All is kept in the generations of producers without batches, which only rise:
 *
 * <pre>
 * SUBJECT       2n - 1 while turn n lasts, and 2n once it has ended
 * SUBJECT-n     won by the turn's holder, who then raises it as a sign of life
 * SUBJECT-n-i   a piece of the ID under which the holder writes, if it came to that
 * </pre>
 *
 * A holder names its ID and then reads SUBJECT. A successor raises SUBJECT and then reads the ID. So one of them sees the other.
 */
final class Turn {
    private static final long SIGN_OF_LIFE_MILLIS = 1_000;
    private static final long SILENCE_MILLIS = 5_000;
    private static final long POLL_MILLIS = 50;

    /** A file's producer ID is one of these, and a digest. */
    private static final List<String> KINDS = List.of(FileIdentity.FIRST_LOAD, FileIdentity.LATER_LOAD);

    private static final int DIGEST_BITS = 128;
    private static final int PIECES = 5;
    private static final int PIECE_BITS = 26;

    private final Table table;
    private final String subject;
    private final String producerId;
    private final int number;
    private volatile boolean isAlive = true;
    private boolean followsAnother;

    private Turn(Table table, String subject, String producerId, int number) {
        this.table = table;
        this.subject = subject;
        this.producerId = producerId;
        this.number = number;
    }

    /** @param producerId that which the caller has opened to write the file */
    static Turn take(Table table, String subject, String producerId, Runnable whileWaiting) {
        while (true) {
            int state = Deadline.awaitWithoutLimit(read(table, subject));
            Turn last = new Turn(table, subject, producerId, (state + 1) / 2);
            if (state % 2 == 1 && !last.writer().equals(Optional.of(producerId)) && !last.fallsSilent(whileWaiting)) {
                continue;
            }
            Turn next = new Turn(table, subject, producerId, last.number + 1);
            boolean isWon = Deadline.awaitWithoutLimit(table.openFirst(next.ownMarker()));
            Deadline.awaitWithoutLimit(raise(table, subject, next.stateWhileHeld()));
            if (isWon) {
                next.shutOutEarlier();
                next.giveSignsOfLife();
                return next;
            }
        }
    }

    int number() {
        return number;
    }

    /** Whether the last holder that came to write had another producer. */
    boolean followsAnother() {
        return followsAnother;
    }

    /** Comes before the first batch. False if the turn has been taken away. */
    boolean beginWriting() {
        int kind = producerId.startsWith(KINDS.getFirst()) ? 0 : 1;
        BigInteger bits = BigInteger.valueOf(kind)
                .shiftLeft(DIGEST_BITS)
                .or(new BigInteger(producerId.substring(KINDS.get(kind).length()), 16));
        boolean isNamed = IntStream.range(0, PIECES)
                .mapToObj(index -> {
                    int piece = 1 + (bits.shiftRight(index * PIECE_BITS).intValue() & ((1 << PIECE_BITS) - 1));
                    return raise(table, ownMarker() + "-" + index, piece).thenApply(now -> now == piece);
                })
                .toList()
                .stream()
                .allMatch(Deadline::awaitWithoutLimit);
        return isNamed && isHeld();
    }

    /** Only once none of the holder's rows is on its way. */
    void end() {
        abandon();
        try {
            Deadline.awaitWithoutLimit(raise(table, subject, stateWhileHeld() + 1));
        } catch (TidewaterException _) {
            // The next load takes this one for killed.
        }
    }

    /** Leaves it to the next load to fence this one. */
    void abandon() {
        isAlive = false;
    }

    /** False if the turn passes first. */
    private boolean fallsSilent(Runnable whileWaiting) {
        int signs = -1;
        Deadline silence = Deadline.afterMillis(SILENCE_MILLIS);
        while (isHeld()) {
            int now = Deadline.awaitWithoutLimit(read(table, ownMarker()));
            if (now != signs) {
                signs = now;
                silence = Deadline.afterMillis(SILENCE_MILLIS);
            } else if (silence.hasPassed()) {
                return true;
            }
            whileWaiting.run();
            Threads.backOff(POLL_MILLIS);
        }
        return false;
    }

    /** The last holder that came to write had shut out all before it. */
    private void shutOutEarlier() {
        for (int earlier = number - 1; earlier > 0; earlier--) {
            Optional<String> writer = new Turn(table, subject, producerId, earlier).writer();
            if (writer.isPresent()) {
                followsAnother = !writer.get().equals(producerId);
                if (followsAnother) {
                    table.producer(writer.get()).close();
                }
                return;
            }
        }
    }

    private Optional<String> writer() {
        List<CompletableFuture<Integer>> pieces = IntStream.range(0, PIECES)
                .mapToObj(index -> read(table, ownMarker() + "-" + index))
                .toList();
        BigInteger bits = BigInteger.ZERO;
        for (CompletableFuture<Integer> asked : pieces.reversed()) {
            int piece = Deadline.awaitWithoutLimit(asked);
            if (piece == 0) {
                return Optional.empty();
            }
            bits = bits.shiftLeft(PIECE_BITS).or(BigInteger.valueOf(piece - 1L));
        }
        return Optional.of(KINDS.get(bits.testBit(DIGEST_BITS) ? 1 : 0)
                + String.format(Locale.ROOT, "%032x", bits.clearBit(DIGEST_BITS)));
    }

    private void giveSignsOfLife() {
        CompletableFuture.delayedExecutor(SIGN_OF_LIFE_MILLIS, TimeUnit.MILLISECONDS)
                .execute(() -> {
                    if (isAlive) {
                        var _ = table.status(ownMarker(), StatusRequest.UNUSED_SEQUENCE)
                                .whenComplete((_, _) -> giveSignsOfLife());
                    }
                });
    }

    private boolean isHeld() {
        return Deadline.awaitWithoutLimit(read(table, subject)) == stateWhileHeld();
    }

    private int stateWhileHeld() {
        return 2 * number - 1;
    }

    private String ownMarker() {
        return subject + "-" + number;
    }

    static CompletableFuture<Integer> read(Table table, String marker) {
        return table.status(marker, StatusRequest.LATEST_SEQUENCE).thenApply(WriteStatus::generation);
    }

    /** Gives the generation afterwards, which is higher if it was so before. */
    private static CompletableFuture<Integer> raise(Table table, String marker, int generation) {
        return table.status(marker, StatusRequest.UNUSED_SEQUENCE, generation - 1)
                .thenApply(WriteStatus::generation);
    }
}
