package io.tidewater.check.load;

import io.tidewater.check.client.Sql.Answer;
import io.tidewater.check.client.Sql.Question;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Event.HeldRead;
import io.tidewater.check.load.Holder.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Holders take a producer ID from one another. Each leaves a batch in doubt, and settles it or sends it again while the
 * next one opens the ID and writes other rows. Every other ID is held without {@code holder} and {@code incarnation}.
 */
final class Rivals {
    /** Few enough that the producer remembers each batch and its generation. */
    private static final int TURNS_PER_ID = 12;

    private static final int SHORT_PATIENCE_MILLIS = 8;

    private record Doubt(Holder holder, Row row) {}

    private final CheckSession session;
    private final SplittableRandom random;
    private final AtomicLong numbers = new AtomicLong();
    private final List<Doubt> doubts = new ArrayList<>();
    /** The latest that was called not written. */
    private volatile @Nullable Doubt fenced;

    private int era;
    private int ids;

    Rivals(CheckSession session, SplittableRandom random) {
        this.session = session;
        this.random = random;
    }

    void step() {
        if (era != session.history.era()) {
            era = session.history.era();
            sendFencedAfterRestore();
            nextId();
        } else if (!takeTurn() || doubts.size() == TURNS_PER_ID) {
            nextId();
        }
    }

    private void nextId() {
        ids++;
        doubts.clear();
        fenced = null;
    }

    private String producer() {
        return "held-" + ids;
    }

    private boolean isNamed() {
        return ids % 2 == 1;
    }

    /** Returns whether the ID can be used further. */
    private boolean takeTurn() {
        List<Doubt> earlier = List.copyOf(doubts);
        SplittableRandom leaving = random.split();
        CheckSession.together(2, index -> {
            if (index == 0) {
                takeOver();
            } else if (!earlier.isEmpty()) {
                resolve(earlier.getLast(), leaving);
            }
        });
        if (!earlier.isEmpty()) {
            resolve(CheckSession.any(earlier, random), random);
        }
        read();
        return doubts.size() > earlier.size();
    }

    private void takeOver() {
        Holder holder = new Holder(session, producer(), isNamed(), random.split());
        if (!holder.open(era)) {
            return;
        }
        Row row = holder.next(numbers.incrementAndGet());
        if (random.nextInt(4) > 0 && holder.send(era, row).succeeded()) {
            row = holder.next(numbers.incrementAndGet());
        }
        // Half of the last batches are lost on their way.
        if (random.nextBoolean()) {
            holder.send(era, row, 1 + random.nextLong(SHORT_PATIENCE_MILLIS));
        }
        doubts.add(new Doubt(holder, row));
    }

    private void resolve(Doubt doubt, SplittableRandom dice) {
        Holder holder = doubt.holder();
        if (dice.nextBoolean()) {
            holder.backOff();
        }
        if (dice.nextInt(3) == 0) {
            holder.send(era, doubt.row());
        }
        if (!holder.settle(era, doubt.row())) {
            fenced = doubt;
        }
    }

    /** Its incarnation must keep it out, also if the restore has lost the fence. */
    private void sendFencedAfterRestore() {
        Doubt late = fenced;
        if (late == null || !isNamed()) {
            return;
        }
        Call call = late.holder().send(era, late.row());
        for (;
                !call.succeeded() && !call.failedWith(Call.FENCED);
                call = late.holder().send(era, late.row())) {
            late.holder().backOff();
        }
    }

    private void read() {
        Question question =
                Question.of("SELECT n FROM %s WHERE producer = '%s'".formatted(CheckSchema.HELD, producer()));
        session.history.record(era, () -> {
            Answer answer = session.http.ask(session.anyNode(random), question);
            return new HeldRead(
                    answer.call(),
                    producer(),
                    answer.rows().valueStream().map(row -> row.get(0).asLong()).toList());
        });
    }
}
