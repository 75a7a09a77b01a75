package io.tidewater.lake.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.Deadline;
import io.tidewater.lake.catalog.DefinitionCopies;
import io.tidewater.lake.catalog.EditPages;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.format.CommitId;
import io.tidewater.lake.format.CorruptObjects;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ManifestCodec;
import io.tidewater.lake.format.ManifestList;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.MetadataJson;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Pointer;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.format.SideFile;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.spi.lake.CopyNote;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.TableEdits;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.EditLog;
import io.tidewater.spi.table.StagingTables;
import io.tidewater.spi.table.StoredObject;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Picks one committed version of a table for a backup, and makes it current in another store. It needs no node. Calls block. */
public final class TableImages {
    private static final long REQUEST_MILLIS = 120_000;

    /** One version of a table. */
    public record Image(long tableId, Pointer pointer) {
        /** Whether {@link #install} may have written this object, other than by copying it. */
        public boolean mayInstall(String key) {
            return key.equals(ObjectKeys.pointer(tableId))
                    || key.startsWith(ObjectKeys.copies(tableId))
                    || (key.startsWith(ObjectKeys.table(tableId))
                            && ObjectKeys.isVersioned(key)
                            && ObjectKeys.belongsToOneCommit(key)
                            && ObjectKeys.version(key) <= pointer.commit().version());
        }
    }

    private final TableStore store;
    private final ReaderLeaseStore leaseStore;

    public TableImages(ObjectStore objects, Settings settings) {
        this.store = new TableStore(objects);
        this.leaseStore =
                new ReaderLeaseStore(objects, LakeSettings.of(settings, 0, 0).snapshotRetentionMillis());
    }

    /**
     * The current version, under a lease like an outside reader's. Its files can still go missing, if copying them
     * outlasts the lease.
     */
    public Image lease(long tableId) {
        Pointer pointer = store.requireHead(tableId, soon()).pointer();
        if (pointer.dropped()) {
            throw store.missing(ObjectKeys.pointer(tableId));
        }
        leaseStore.lease(tableId, pointer.commit().version(), List.of(), soon());
        return new Image(tableId, pointer);
    }

    /** Whether the table has had a first version, and so can be leased. */
    public boolean exists(long tableId) {
        return store.head(tableId, soon()).isPresent();
    }

    public boolean isPurged(long tableId) {
        return store.hasTombstone(tableId, soon());
    }

    /**
     * Whether the image lacks records or edits that the earlier version has. If so it is from an old copy of the store, even if
     * a restore has since taken it on to later epochs.
     */
    public boolean lacksRecordsOf(Image image, Root earlier) {
        Root root = store.root(image.tableId(), image.pointer().commit(), soon());
        return !hasEditsOf(root.editsOrNone().log(), earlier.editsOrNone().log())
                || !store.hasRecordsAt(root, earlier.boundary(), REQUEST_MILLIS);
    }

    /** A restore gives lost numbers out again, but no ID. Each edit was made for the very ones before it, so the last stands for all. */
    private boolean hasEditsOf(EditLog log, EditLog earlier) {
        EditLog.Pages pages = new EditPages(store.objects()).reader(TableImages::soon);
        return earlier.count() == 0
                || (log.count() >= earlier.count()
                        && log.get(earlier.count(), pages).id()
                                == earlier.recent().getLast().id());
    }

    /**
     * A backup has no {@link CopyNote}s. So a restore notes that each unfinished statement may have copied rows of any other table, and
     * the stage {@code erased} then waits for its files as before.
     */
    public void noteUnfinishedCopies(List<Image> images, List<TableDefinition> definitions) {
        for (Image target : images) {
            boolean isNew = definitions.stream()
                    .anyMatch(table -> table.id() == target.tableId() && StagingTables.isStaging(table));
            Root root = store.root(target.tableId(), target.pointer().commit(), soon());
            if (isNew || !root.editsOrNone().pendingFiles().isEmpty()) {
                Threads.inParallel(
                        images.stream().filter(source -> !source.equals(target)).toList(), source -> {
                            CopyNote note = new CopyNote(source.tableId(), 0, target.tableId(), isNew, 0);
                            store.objects().put(ObjectKeys.of(note), new byte[0], soon());
                            return note;
                        });
            }
        }
    }

    /** Reads a local copy of an object, and fails unless it is as its writer made it. */
    public interface Check {
        void requireIntact(Path copy) throws IOException;
    }

    /** @param dataBytes the size of a data file, or null for any other object */
    public record Part(String key, Check check, @Nullable Long dataBytes) {
        Part(String key, Check check) {
            this(key, check, null);
        }
    }

    /**
     * Every object that the version needs. Manifests are read as the stream gets to them.
     *
     * @param ofContent for data files, which the lake cannot read
     */
    public Stream<Part> partsOf(Image image, Check ofContent) {
        Root root = store.root(image.tableId(), image.pointer().commit(), soon());
        Map<String, Check> checks = new HashMap<>();
        for (ManifestRef ref : root.manifests()) {
            checks.put(ref.key(), copy -> ManifestCodec.decode(root.table(), ref, Files.readAllBytes(copy)));
        }
        for (Root.StateFile file : root.stateFiles()) {
            checks.put(file.key(), copy -> SideFile.STATE.unwrap(file.key(), Files.readAllBytes(copy)));
        }
        Stream.concat(root.landmarks().stream(), Stream.of(image.pointer().commit()))
                .map(commit -> ObjectKeys.root(image.tableId(), commit))
                .forEach(key -> checks.put(key, copy -> SideFile.ROOT.unwrap(key, Files.readAllBytes(copy))));
        Set<String> keys = root.metadataKeys();
        for (StoredObject object : new EditPages(store.objects()).objectsOf(root, REQUEST_MILLIS)) {
            keys.add(object.key());
            checks.put(object.key(), copy -> DefinitionCopies.mapChecked(object, copy));
        }
        return Stream.concat(
                // The rest is Iceberg's metadata, which install writes anew from the root.
                keys.stream().map(key -> new Part(key, checks.getOrDefault(key, _ -> {}))),
                Stream.concat(
                                root.editsOrNone().pendingFiles().stream().map(TableEdits.AddedFile::file),
                                root.manifests().stream()
                                        .flatMap(ref -> entries(root, ref).stream())
                                        .map(FileEntry::file))
                        .map(file -> partOf(file, ofContent)));
    }

    private static Part partOf(DataFile file, Check ofContent) {
        return new Part(
                file.key(),
                copy -> {
                    if (Files.size(copy) != file.sizeBytes()) {
                        throw CorruptObjects.of(
                                String.format(Locale.ROOT, "It should have %,d bytes", file.sizeBytes()));
                    }
                    ofContent.requireIntact(copy);
                },
                file.sizeBytes());
    }

    /** The objects that a table's definitions need besides. A restore may have to fall back on that of the version. */
    public static Stream<Part> partsOf(Stream<TableDefinition> definitions) {
        return definitions
                .flatMap(TableDefinition::objects)
                .distinct()
                .map(object -> new Part(object.key(), copy -> DefinitionCopies.mapChecked(object, copy)));
    }

    public TableDefinition definitionIn(Image image) {
        return store.root(image.tableId(), image.pointer().commit(), soon()).table();
    }

    /**
     * The version's objects must be in this store already. Iceberg names files by their whole
     * location, so the metadata is written again, and under new names, since a name stands for one content everywhere.
     *
     * @param incarnation above that of any node which may still run on this store, and not above the restored cluster's
     * @param requireNoCluster runs between each read of the pointer and its swap, so no pointer that a cluster has moved is replaced
     */
    public void install(Image image, long incarnation, Runnable requireNoCluster) {
        long tableId = image.tableId();
        Root root = store.root(tableId, image.pointer().commit(), soon());
        CommitId commit =
                new CommitId(root.version(), ThreadLocalRandom.current().nextLong());
        List<ManifestRef> manifests = IntStream.range(0, root.manifests().size())
                .mapToObj(number -> relocate(root, number, commit.nonce()))
                .toList();
        put(root.reissued(commit, manifests));
        Pointer next =
                Pointer.to(commit, incarnation, 0, store.objects().locationOf(ObjectKeys.metadata(tableId, commit)));
        // An unconditional PUT could land late, after a cluster has moved the pointer on.
        TableStore.Head head = store.head(tableId, soon()).orElse(null);
        while (head == null || !head.pointer().equals(next)) {
            requireNoCluster.run();
            head = store.swap(tableId, head, next, soon());
        }
    }

    private void put(Root root) {
        ObjectStore objects = store.objects();
        long tableId = root.table().id();
        CommitId commit = root.snapshot().commit();
        objects.put(ObjectKeys.root(tableId, commit), root.toBytes(), soon());
        objects.put(ObjectKeys.manifestList(tableId, commit), ManifestList.encode(root, objects::locationOf), soon());
        objects.put(
                ObjectKeys.metadata(tableId, commit),
                MetadataJson.render(root, objects::locationOf).getBytes(UTF_8),
                soon());
    }

    private ManifestRef relocate(Root root, int number, long nonce) {
        ManifestRef ref = root.manifests().get(number);
        return store.copyManifest(
                root.table(), ref, new CommitId(ObjectKeys.version(ref.key()), nonce), number, soon());
    }

    private List<FileEntry> entries(Root root, ManifestRef ref) {
        return ManifestCodec.decode(root.table(), ref, store.read(ref.key(), soon()));
    }

    private static Deadline soon() {
        return Deadline.afterMillis(REQUEST_MILLIS);
    }
}
