package io.tidewater.lake.upkeep;

import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.schema.Column;
import io.tidewater.lake.catalog.KnownVersion;
import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.upkeep.Retention.Need;
import io.tidewater.spi.task.Threads;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Carries out one table's {@link Retention}. One thread at a time calls it, and calls block. */
final class Expirer {
    private static final int MAX_FILES = 10_000;

    /** Besides a manifest's own content, this is all that decides what its files need. */
    private record Question(Floors floors, long targetMicros) {}

    private final CommitterTerm duty;
    private final FloorBackoff pace = new FloorBackoff();
    private Question question = new Question(Floors.NONE, Floors.NO_TIME);

    /** The manifests that need nothing. After a backfill, years of them may lie before an old floor. */
    private Set<String> done = Set.of();

    Expirer(CommitterTerm duty) {
        this.duty = duty;
    }

    /**
     * Proposes a floor if one is needed, and removes the files under the floors. Returns those that must be rewritten.
     *
     * @param busy the files that merges read, to which it adds those that none may take
     */
    List<FileEntry> round(KnownVersion version, Set<String> busy) {
        Root root = version.root();
        Column time = root.table().timeColumn().orElse(null);
        if (time == null) {
            return List.of();
        }
        Retention byOwnClock = retention(root, time, System.currentTimeMillis());
        Map<Need, List<FileEntry>> needs = survey(version, byOwnClock).stream()
                .filter(entry -> !busy.contains(entry.key()))
                .collect(Collectors.groupingBy(byOwnClock::needOf));
        List<FileEntry> expired = needs.getOrDefault(Need.REMOVAL, List.of());
        if (!expired.isEmpty()) {
            duty.committer().commit(new TableUpdate.Expire(expired));
            expired.forEach(entry -> busy.add(entry.key()));
        }
        List<FileEntry> old = needs.getOrDefault(Need.FLOOR, List.of());
        // A floor can wait long for the controller, and files that may not be merged would stop the table's writes.
        if (!old.isEmpty() && !FloorStep.isUnderWay(root) && proposeFloor(root, time, old)) {
            old.forEach(entry -> busy.add(entry.key()));
        }
        return needs.getOrDefault(Need.REWRITE, List.of());
    }

    /** The clocks are read after the version was chosen, so a floor covers no row that was written after a wrong reading. */
    private boolean proposeFloor(Root root, Column time, List<FileEntry> old) {
        Retention agreed =
                retention(root, time, ClusterClock.agreedMillis(duty.node().peers(), duty.cluster()));
        if (old.stream().noneMatch(entry -> agreed.needOf(entry) == Need.FLOOR)) {
            return false;
        }
        duty.committer().commit(agreed.newFloor());
        pace.noteSet(agreed.targetMicros(), Threads.nowMillis());
        return true;
    }

    private Retention retention(Root root, Column time, long wallClockMillis) {
        long target = Retention.targetMicros(root, wallClockMillis);
        return new Retention(root, time, pace.allows(target, Threads.nowMillis()) ? target : Floors.NO_TIME);
    }

    private List<FileEntry> survey(KnownVersion version, Retention retention) {
        Question now = new Question(version.root().removed(), retention.targetMicros());
        if (!now.equals(question)) {
            question = now;
            done = Set.of();
        }
        List<ManifestRef> refs = version.root().manifests().stream()
                .filter(retention::mayConcern)
                .toList();
        List<FileEntry> needy = version.stream(
                        refs.stream().filter(ref -> !done.contains(ref.key())).toList(),
                        entry -> retention.needOf(entry) != Need.NOTHING,
                        Deadline.afterMillis(CommitterTerm.STORE_TIMEOUT_MILLIS))
                .limit(MAX_FILES)
                .toList();
        if (needy.isEmpty()) {
            done = refs.stream().map(ManifestRef::key).collect(Collectors.toSet());
        }
        return needy;
    }
}
