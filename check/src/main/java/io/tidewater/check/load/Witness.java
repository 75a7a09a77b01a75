package io.tidewater.check.load;

import io.tidewater.check.client.Sql.Answer;
import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Event.GaugeRead.Path;
import io.tidewater.check.load.Gauges.Kept;
import io.tidewater.check.testbed.Pause;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Shows one node a row as soon as it is replicated, and after a restore asks that node for it again, by its token or
 * its cut. Nobody else reads the table, so whatever the node remembers of it is from before the restore.
 */
final class Witness {
    private static final int DURABLE_ONE_IN = 6;
    private static final long RETRY_MILLIS = 200;

    private record Seen(Kept row, AckLevel level, String cut) {}

    private final CheckSession session;
    private final String node;
    private final SplittableRandom random;
    private @Nullable Gauges table;
    private @Nullable Seen seen;
    private int tables;

    Witness(CheckSession session, String node, SplittableRandom random) {
        this.session = session;
        this.node = node;
        this.random = random;
    }

    void step() {
        Gauges gauges = table;
        int era = session.history.era();
        if (gauges == null) {
            create();
        } else if (seen != null && seen.row().era() != era) {
            askAgain(gauges, era, seen);
            seen = null;
        } else {
            AckLevel level = random.nextInt(DURABLE_ONE_IN) == 0 ? AckLevel.DURABLE : AckLevel.REPLICATED;
            gauges.write(era, session.anyNode(random), 0, false, level).ifPresent(row -> {
                Answer answer = gauges.read(
                        era, session.http, node, random.nextInt(4) == 0 ? Path.LOOKUP : Path.TOKEN, row, null);
                if (answer.call().succeeded()) {
                    seen = new Seen(row, level, answer.cut());
                }
            });
        }
    }

    private void create() {
        Gauges gauges = new Gauges(session, "witnessed_%s_%s".formatted(node, tables++));
        if (gauges.create(1, random)) {
            table = gauges;
        } else {
            session.abandoned.add(gauges.name);
        }
    }

    private void askAgain(Gauges gauges, int era, Seen old) {
        // The cut may have later rows, which were not durable.
        Path path = old.level() == AckLevel.DURABLE
                ? Path.TOKEN
                : CheckSession.any(List.of(Path.LOOKUP, Path.TOKEN, Path.CUT), random);
        while (true) {
            Call call = gauges.read(era, session.http, node, path, old.row(), old.cut())
                    .call();
            if (call.succeeded() || call.failedWith(Call.POSITION_LOST)) {
                return;
            }
            Pause.millis(RETRY_MILLIS);
        }
    }
}
