package io.tidewater.sim.edits;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Checks what clients were told against what the table holds. Each assertion is named for its promise. */
final class Promises {
    static final int KEYS = 3;

    private final Set<Request> acknowledgedEdits = new HashSet<>();
    private final Set<Request> notWritten = new HashSet<>();
    private final List<Cut> cuts = new ArrayList<>();
    private long highestEditSeen;

    /** What a read that begins now must have. */
    long highestEditSeen() {
        return highestEditSeen;
    }

    void answered(Request request, Leader.Answer answer) {
        if (!answer.isWritten()) {
            notWritten.add(request);
        } else if (answer.editEnd() > 0) {
            acknowledgedEdits.add(request);
            highestEditSeen = Math.max(highestEditSeen, answer.editEnd());
        }
    }

    void read(StoredTable table, Cut cut, long seenAtStart) {
        assertThat(cut.edits()).as("READS_NEVER_GO_BACK").isGreaterThanOrEqualTo(seenAtStart);
        highestEditSeen = Math.max(highestEditSeen, cut.edits());
        for (int key = 0; key < KEYS; key++) {
            List<Row> live = table.live(cut, key);
            assertThat(live.stream().map(Row::values).toList())
                    .as("READS_ARE_SERIAL")
                    .containsExactlyInAnyOrderElementsOf(SerialTable.at(table, cut, key));
            if (!cuts.isEmpty() && cut.includes(cuts.getLast())) {
                // Changes, and the subtraction of dead rows from views, rest on this.
                Cut earlier = cuts.getLast();
                assertThat(table.live(earlier, key)
                                .containsAll(live.stream().filter(earlier::has).toList()))
                        .as("DEAD_ROWS_STAY_DEAD")
                        .isTrue();
            }
        }
        cuts.add(cut);
    }

    void checkWrites(Cluster cluster) {
        List<Request> done = Stream.concat(
                        cluster.logs.stream()
                                .flatMap(log -> log.entries.stream())
                                .filter(Log.Batch.class::isInstance)
                                .map(entry -> ((Log.Batch) entry).request()),
                        cluster.store.pointer.edits().stream()
                                .map(edit -> edit.reservation().request()))
                .toList();
        Set<Request> distinct = new HashSet<>(done);
        assertThat(done.size()).as("RETRIES_TAKE_EFFECT_ONCE").isEqualTo(distinct.size());
        assertThat(distinct.containsAll(acknowledgedEdits))
                .as("ACKNOWLEDGED_EDITS_ARE_KEPT")
                .isTrue();
        assertThat(notWritten.stream().noneMatch(distinct::contains))
                .as("NOT_WRITTEN_IS_FINAL")
                .isTrue();
        cluster.store.checkFiles();
    }

    /** The loss of all disks takes replicated rows, and so earlier cuts. It takes no edit and no answer. */
    void lostDisks() {
        cuts.clear();
    }

    /** A backup has nothing that came after it. */
    void wentBackTo(Version backup) {
        acknowledgedEdits.retainAll(backup.edits().stream()
                .map(edit -> edit.reservation().request())
                .toList());
        notWritten.clear();
        highestEditSeen = backup.editEnd();
    }
}
