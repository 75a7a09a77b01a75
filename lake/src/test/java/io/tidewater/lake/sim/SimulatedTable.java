package io.tidewater.lake.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.lake.commit.CommitPlan;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.format.SideFile;
import io.tidewater.lake.format.StateCodec;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.lake.testing.FakeFiles;
import io.tidewater.lake.testing.Row;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.PartitionState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A table's objects and its pointer. Every version is checked as it is committed. A data file is a list of
 * {@link Row}s.
 */
public final class SimulatedTable {
    /** The clock, the faults, the readers and the log. */
    public interface Dependencies {
        long nowMillis();

        /** Whether the upload, message or PUT at hand is lost. */
        boolean fails();

        void later(Runnable event);

        /** The versions that nodes know or have pinned. */
        Stream<Root> inUse();

        List<Row> rowsOf(HotRows rows);

        /** Judges what a new version's data files and side files hold. */
        void checkContent(Root root, List<Row> rows, List<PartitionState> state);
    }

    final LakeSettings settings;
    final Bug bug;
    final RandomGenerator random;
    final Dependencies world;
    final Map<String, byte[]> store = new TreeMap<>();
    final Map<String, List<FileEntry>> manifests = new HashMap<>();

    /** A collector has been allowed to delete what only versions below this one need. */
    long horizon;

    private final Map<Long, Root> history = new HashMap<>();
    private Root head;
    private int checkedSize;

    public SimulatedTable(int partitions, LakeSettings settings, Bug bug, RandomGenerator random, Dependencies world) {
        this.settings = settings;
        this.bug = bug;
        this.random = random;
        this.world = world;
        head = Root.beforeFirst(Tables.readings(partitions));
        CommitPlan.Prepared first = new CommitPlan(head, _ -> List.of(), settings).prepare(0, 0, key -> key);
        store.putAll(first.objects());
        publish(first.root());
    }

    public Root head() {
        return head;
    }

    public Root version(long version) {
        return history.get(version);
    }

    public List<String> keys() {
        return List.copyOf(store.keySet());
    }

    /** What a node that knows this version may hear of next. It takes up none whose objects may have been deleted. */
    public Root laterVersion(Root known) {
        Root heard = history.get(random.nextLong(known.version(), head.version() + 1));
        return heard.version() < horizon ? head : heard;
    }

    public Stream<FileEntry> entries(Root root) {
        return root.manifests().stream().flatMap(ref -> manifests.get(ref.key()).stream());
    }

    public List<Row> read(String key) {
        byte[] bytes = store.get(key);
        if (bytes == null) {
            throw new AssertionError(key + " is being read, but is gone");
        }
        return Row.fromBytes(bytes);
    }

    public void checkNeededObjectsExist() {
        if (store.size() != checkedSize) {
            checkedSize = store.size();
            Stream.concat(world.inUse(), head.kept().stream().map(snapshot -> history.get(snapshot.version())))
                    .mapToLong(Root::version)
                    .distinct()
                    .forEach(version -> checkNeededObjectsExist(history.get(version)));
            checkNeededObjectsExist(head);
        }
    }

    DataFile upload(Root basis, int level, String writer, List<Row> rows) {
        String key = ObjectKeys.dataFile(Tables.ID, basis.version(), random.nextLong(), level, writer);
        store.put(key, Row.toBytes(rows));
        return ObjectKeys.describe(key, store.get(key).length, rows.size(), FakeFiles.boundsOf(rows));
    }

    void publish(Root root) {
        assertThat(root.version()).as("versions form one history").isEqualTo(head.version() + 1);
        head = root;
        history.put(root.version(), root);
        checkNeededObjectsExist(root);
        List<Row> rows = new ArrayList<>();
        entries(root).forEach(entry -> {
            long[] boundary = history.get(entry.sourceVersion()).boundary();
            for (Row row : read(entry.key())) {
                if (row.position() > boundary[row.partition()]) {
                    throw new AssertionError("%s holds %s, beyond its source version".formatted(entry.key(), row));
                }
                rows.add(row);
            }
        });
        world.checkContent(root, rows, state(root));
    }

    Set<String> names(Root root) {
        Set<String> names = root.metadataKeys();
        entries(root).forEach(entry -> names.add(entry.key()));
        return names;
    }

    List<Row> rows(Stream<FileEntry> entries) {
        return entries.flatMap(entry -> read(entry.key()).stream()).toList();
    }

    List<PartitionState> state(Root root) {
        return StateCodec.fold(
                root.boundary().length,
                root.stateFiles().stream()
                        .map(file -> SideFile.STATE.unwrap(file.key(), store.get(file.key())))
                        .toList());
    }

    private void checkNeededObjectsExist(Root root) {
        for (String key : names(root)) {
            if (!store.containsKey(key)) {
                throw new AssertionError("Version %d is in use, but %s is gone".formatted(root.version(), key));
            }
        }
    }
}
