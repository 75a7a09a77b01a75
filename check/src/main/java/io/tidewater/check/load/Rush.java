package io.tidewater.check.load;

import io.tidewater.check.history.Selection.Shape;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** Asks one node for one shape of short read, so often and for so long that the node starts a mirror of its own. */
final class Rush {
    private static final int CLIENTS = 32;
    private static final long STAY_MICROS = 15_000_000;

    private final CheckSession session;
    private final int readsEach;
    private final SplittableRandom random;
    private final List<Finder> finders;
    private final AtomicBoolean failed = new AtomicBoolean(true);
    private String node = "";
    private Shape shape = Shape.ROWS;
    private long untilMicros;

    Rush(CheckSession session, int finderCount, SplittableRandom random) {
        this.session = session;
        this.readsEach = finderCount * finderCount / 2;
        this.random = random;
        this.finders = Stream.generate(() -> new Finder(session, random.split()))
                .limit(CLIENTS)
                .toList();
    }

    void step() {
        if (failed.getAndSet(false) || session.history.nowMicros() > untilMicros) {
            node = session.anyNode(random);
            shape = CheckSession.any(List.of(Shape.values()), random);
            untilMicros = session.history.nowMicros() + STAY_MICROS;
        }
        CheckSession.together(CLIENTS, index -> {
            for (int read = 0; read < readsEach && !failed.get(); read++) {
                if (!finders.get(index).rush(node, shape)) {
                    failed.set(true);
                }
            }
        });
    }
}
