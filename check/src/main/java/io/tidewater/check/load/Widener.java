package io.tidewater.check.load;

import io.tidewater.check.client.Sql;
import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Event.GaugeRead.Path;
import io.tidewater.check.history.Gauge;
import io.tidewater.check.load.Gauges.Kept;
import io.tidewater.check.testbed.Pause;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Widens a table's columns one by one. While the statement is under way, each node that has heard of it is sent values
 * that need the wide type, and every node is asked for them by every path. After a statement that failed, or a restore,
 * it goes on with a new table.
 */
final class Widener {
    /** Besides these, each row is looked up. */
    private static final List<Path> PATHS =
            List.of(Path.SCAN, Path.STALE, Path.SEARCH, Path.FOLLOW, Path.WATERMARK, Path.CUT_AND_TOKEN);

    private static final int MAX_ROUNDS = 3;
    private static final int DURABLE_ONE_IN = 8;
    private static final long POLL_MILLIS = 20;

    private final CheckSession session;
    private final SplittableRandom random;
    /** By node. */
    private final List<List<Sql>> interfaces;

    private @Nullable Gauges table;
    private int tables;
    private int column;

    Widener(CheckSession session, SplittableRandom random) {
        this.session = session;
        this.random = random;
        this.interfaces =
                session.nodes.stream().map(_ -> session.newInterfaces()).toList();
    }

    void step() {
        Gauges gauges = table == null ? new Gauges(session, "gauges_" + tables++) : table;
        boolean goesOn = false;
        try {
            // A lone leader that hears late has no other to put it right. Among many, some leader is late more often.
            int partitions = random.nextInt(3) == 0 ? session.nodes.size() : 1;
            goesOn = (table != null || gauges.create(partitions, random))
                    && widenNext(gauges)
                    && column < Gauge.COLUMNS.size();
        } finally {
            table = goesOn ? gauges : null;
            if (!goesOn) {
                column = 0;
                session.abandoned.add(gauges.name);
            }
        }
    }

    /** Returns whether the table's definition is still known. */
    private boolean widenNext(Gauges gauges) {
        int era = session.history.era();
        Optional<Kept> narrow = gauges.write(era, session.anyNode(random), column, false, AckLevel.REPLICATED);
        String before = narrow.map(row -> gauges.read(era, session.http, session.anyNode(random), Path.SCAN, row, null)
                        .cut())
                .orElse("");
        if (before.isEmpty()) {
            return true;
        }
        Race race = new Race(gauges, era, before);
        List<SplittableRandom> randoms =
                Stream.generate(random::split).limit(session.nodes.size()).toList();
        CheckSession.together(randoms.size() + 1, index -> {
            if (index == randoms.size()) {
                race.widen();
            } else {
                race.probe(index, randoms.get(index));
            }
        });
        if (!race.widened || !gauges.createView(column, random)) {
            return false;
        }
        Kept sought = race.written.isEmpty() ? narrow.orElseThrow() : race.written.getLast();
        gauges.read(
                era, CheckSession.any(interfaces.getFirst(), random), session.anyNode(random), Path.VIEW, sought, null);
        column++;
        return true;
    }

    /** One statement, and the calls that try to overtake it. */
    private final class Race {
        private final Gauges gauges;
        private final int era;
        /** A cut with the narrow type. */
        private final String before;

        private final List<Kept> written = new CopyOnWriteArrayList<>();
        private volatile boolean ended;
        private volatile boolean widened;

        Race(Gauges gauges, int era, String before) {
            this.gauges = gauges;
            this.era = era;
            this.before = before;
        }

        void widen() {
            try {
                widened = gauges.widen(column, random);
            } finally {
                ended = true;
            }
        }

        void probe(int index, SplittableRandom dice) {
            String node = session.nodes.get(index);
            boolean last = false;
            for (int rounds = 0, read = 0; !last; Pause.millis(POLL_MILLIS)) {
                last = ended;
                if (gauges.isWideOn(node, column)) {
                    AckLevel level = dice.nextInt(DURABLE_ONE_IN) == 0 ? AckLevel.DURABLE : AckLevel.REPLICATED;
                    gauges.write(era, node, column, true, level).ifPresent(written::add);
                }
                List<Kept> rows = List.copyOf(written);
                if (rows.size() > read) {
                    readByEveryPath(index, rows.subList(read, rows.size()), dice);
                    read = rows.size();
                    last = ended || ++rounds == MAX_ROUNDS;
                }
            }
        }

        /** All at once, since a node that is late holds some of them up until it has heard. One may go by any interface. */
        private void readByEveryPath(int index, List<Kept> rows, SplittableRandom dice) {
            String node = session.nodes.get(index);
            String stage = CheckSession.any(List.of("replicated", "durable", "index:" + gauges.name + "_notes"), dice);
            int reads = PATHS.size() + rows.size();
            int varied = dice.nextInt(reads);
            Sql other = CheckSession.any(interfaces.get(index), dice);
            CheckSession.together(reads, read -> {
                Path path = read < PATHS.size() ? PATHS.get(read) : Path.LOOKUP;
                Kept sought = path == Path.LOOKUP ? rows.get(read - PATHS.size()) : rows.getLast();
                Sql through = read == varied && path != Path.FOLLOW ? other : session.http;
                (path == Path.WATERMARK ? gauges.watermark(node, stage) : Optional.of(before))
                        .ifPresent(cut -> gauges.read(era, through, node, path, sought, cut));
            });
        }
    }
}
