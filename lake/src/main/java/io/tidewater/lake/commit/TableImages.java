package io.tidewater.lake.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.Deadline;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.format.CommitId;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.Keys;
import io.tidewater.lake.format.ManifestCodec;
import io.tidewater.lake.format.ManifestList;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.MetadataJson;
import io.tidewater.lake.format.Pointer;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.objects.ObjectStore;
import java.util.List;
import java.util.stream.Stream;

/** Picks one committed version of a table for a backup, and makes it current in another store. It needs no node. Calls block. */
public final class TableImages {
    private static final long REQUEST_MILLIS = 120_000;

    /** One version of a table. */
    public record Image(long tableId, Pointer pointer) {}

    private final TableStore store;
    private final Lender lender;

    public TableImages(ObjectStore objects, Settings settings) {
        this.store = new TableStore(objects);
        this.lender = new Lender(objects, LakeSettings.of(settings, 0).snapshotRetentionMillis());
    }

    /** The current version, borrowed as by an outside reader. Its files can still go missing, if copying them outlasts the loan. */
    public Image borrow(long tableId) {
        Pointer pointer = store.head(tableId, soon())
                .orElseThrow(() -> store.missing(Keys.pointer(tableId)))
                .pointer();
        if (pointer.dropped()) {
            throw store.missing(Keys.pointer(tableId));
        }
        lender.lend(tableId, pointer.commit().version(), soon());
        return new Image(tableId, pointer);
    }

    /** Every object that the version needs. Manifests are read as the stream gets to them. */
    public Stream<String> keysOf(Image image) {
        Root root = store.root(image.tableId(), image.pointer().commit(), soon());
        return Stream.concat(
                root.metadataKeys().stream(),
                root.manifests().stream()
                        .flatMap(ref -> entries(root, ref).stream())
                        .map(FileEntry::key));
    }

    /** The version's objects must be in this store already, and no cluster may be using it. */
    public void install(Image image) {
        ObjectStore objects = store.objects();
        Pointer old = image.pointer();
        String location = objects.locationOf(Keys.metadata(image.tableId(), old.commit()));
        // The image lacks the files of the long-lived snapshots.
        Root root = store.root(image.tableId(), old.commit(), soon()).keepingNoEarlierSnapshot();
        // Iceberg names files by their whole location, so other engines would go on reading the old bucket.
        put(
                location.equals(old.metadataLocation())
                        ? root
                        : root.withManifests(root.manifests().stream()
                                .map(ref -> relocate(root, ref))
                                .toList()));
        objects.put(
                Keys.pointer(image.tableId()),
                Pointer.to(old.commit(), old.incarnation(), old.term(), location)
                        .toBytes(),
                soon());
    }

    private void put(Root root) {
        ObjectStore objects = store.objects();
        long tableId = root.table().id();
        CommitId commit = root.snapshot().commit();
        objects.put(Keys.root(tableId, commit), root.toBytes(), soon());
        objects.put(Keys.manifestList(tableId, commit), ManifestList.encode(root, objects::locationOf), soon());
        objects.put(
                Keys.metadata(tableId, commit),
                MetadataJson.render(root, objects::locationOf).getBytes(UTF_8),
                soon());
    }

    private ManifestRef relocate(Root root, ManifestRef ref) {
        List<FileEntry> entries = entries(root, ref);
        byte[] bytes = ManifestCodec.encode(
                root.table(), Keys.version(ref.key()), ref.shelf().byDay(), entries, store.objects()::locationOf);
        store.objects().put(ref.key(), bytes, soon());
        return ManifestRef.of(ref.key(), bytes.length, ref.shelf(), entries);
    }

    private List<FileEntry> entries(Root root, ManifestRef ref) {
        return ManifestCodec.decode(root.table(), ref, store.read(ref.key(), soon()));
    }

    private static Deadline soon() {
        return Deadline.afterMillis(REQUEST_MILLIS);
    }
}
