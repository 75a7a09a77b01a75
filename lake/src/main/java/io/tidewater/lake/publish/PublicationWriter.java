package io.tidewater.lake.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.catalog.KnownVersion;
import io.tidewater.lake.catalog.PinnedVersion;
import io.tidewater.lake.commit.Uploader;
import io.tidewater.lake.format.DeleteManifest;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ManifestList;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.MetadataJson;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Publication;
import io.tidewater.lake.format.Publication.Checked;
import io.tidewater.lake.format.Publication.DeleteFile;
import io.tidewater.lake.format.PublishedKeys;
import io.tidewater.lake.format.Root;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.lake.PositionDeletes;
import io.tidewater.spi.objects.ObjectStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One attempt to publish one pinned version. Calls block. */
final class PublicationWriter {
    private static final long FIND_MILLIS = 3_600_000;
    private static final int FILES_PER_MANIFEST = 4_096;

    private final Publishers.Shared shared;
    private final ObjectStore store;
    private final KnownVersion version;
    private final Root root;
    private final long tableId;
    private final long incarnation;
    private final String location;
    private final Floors floors;
    private final List<PendingErasure> erased;
    private final @Nullable String etag;
    private final long number;

    /** The one whose delete files may be used again. */
    private final @Nullable Publication base;

    PublicationWriter(
            Publishers.Shared shared, KnownVersion version, StoredPublication stored, List<PendingErasure> erased) {
        this.erased = erased;
        this.shared = shared;
        this.store = shared.store();
        this.version = version;
        this.root = version.root();
        this.tableId = root.table().id();
        this.incarnation = shared.catalog().incarnation().number();
        this.location = store.locationOf(ObjectKeys.table(tableId));
        this.floors = Objects.requireNonNull(root.floorsUnder(root.table()));
        this.etag = stored.etag();
        Publication last = stored.publication();
        // By the version, it also passes the objects of a publication that was lost.
        this.number = Math.max(root.version(), last == null ? 0 : last.number() + 1);
        this.base = last != null
                        && last.incarnation() == incarnation
                        && last.location().equals(location)
                ? last
                : null;
    }

    Publication publish() {
        if (base != null && base.commit().equals(root.snapshot().commit()) && hasCurrentMetadata(base)) {
            return base;
        }
        List<Checked> files = root.manifests().isEmpty() ? List.of() : checkFiles();
        requireNoRowsRemoved();
        Publication next = writeMetadata(files);
        Set<String> added = new HashSet<>(next.keys());
        added.removeAll(base == null ? Set.of() : base.keys());
        if (!store.absent(added, Publishers.REQUEST_MILLIS).isEmpty()
                || store.putIf(PublishedKeys.current(tableId), next.toBytes(), etag, Publishers.soon())
                        .isEmpty()) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The store did not confirm the publication");
        }
        return next;
    }

    /** An earlier release may have rendered it otherwise. */
    private boolean hasCurrentMetadata(Publication publication) {
        byte[] expected = metadata(publication.avroKeys().getFirst(), publication.files());
        return store.get(publication.metadataKey(), Publishers.soon())
                .filter(stored -> Arrays.equals(stored.bytes(), expected))
                .isPresent();
    }

    private byte[] metadata(String listKey, List<Checked> files) {
        return MetadataJson.renderPublished(root, listKey, Publication.deletesOf(files), store::locationOf)
                .getBytes(UTF_8);
    }

    private List<Checked> checkFiles() {
        Deadline deadline = Deadline.afterMillis(FIND_MILLIS);
        Cut cut = new Cut(
                tableId,
                root.extent(),
                root.table().schema().version(),
                floors,
                root.editsOrNone().count());
        PositionDeletes.Hidden hidden = Deadline.awaitWithoutLimit(
                shared.readers().supply(() -> shared.deletes().at(root.table(), cut, deadline)));
        Map<String, Checked> earlier = new HashMap<>();
        if (base != null) {
            base.files().forEach(file -> earlier.put(file.dataKey(), file));
        }
        return version.stream(root.manifests(), entry -> fingerprintOf(entry, hidden) != null, deadline)
                .gather(Gatherers.mapConcurrent(
                        shared.readerCount(),
                        entry -> Deadline.awaitWithoutLimit(
                                shared.readers().supply(() -> check(entry, hidden, earlier.get(entry.key()))))))
                .toList();
    }

    private @Nullable UUID fingerprintOf(FileEntry entry, PositionDeletes.Hidden hidden) {
        return Stream.concat(
                        Stream.ofNullable(hidden.fingerprintOf(entry.file())),
                        erased.stream().flatMap(erasure -> Stream.ofNullable(erasure.fingerprintOf(entry))))
                .reduce((one, other) -> UUID.nameUUIDFromBytes((one + " " + other).getBytes(UTF_8)))
                .orElse(null);
    }

    private Checked check(FileEntry entry, PositionDeletes.Hidden hidden, @Nullable Checked earlier) {
        UUID fingerprint = Objects.requireNonNull(fingerprintOf(entry, hidden));
        if (earlier != null && earlier.fingerprint().equals(fingerprint)) {
            return earlier;
        }
        long millis = Uploader.timeoutMillis(entry.file().sizeBytes());
        BitSet rows = hidden.fingerprintOf(entry.file()) == null
                ? new BitSet()
                : hidden.rowsOf(entry.file(), Deadline.afterMillis(millis));
        erased.forEach(erasure -> rows.or(erasure.rowsOf(entry, Deadline.afterMillis(millis))));
        shared.filesRead().increment();
        return new Checked(
                entry.key(),
                entry.day(),
                fingerprint,
                rows.isEmpty() ? null : deleteFile(entry, rows, earlier == null ? null : earlier.deletes()));
    }

    private DeleteFile deleteFile(FileEntry entry, BitSet rows, @Nullable DeleteFile earlier) {
        UUID rowsHash = UUID.nameUUIDFromBytes(rows.toByteArray());
        if (earlier != null && earlier.rowsHash().equals(rowsHash)) {
            return earlier;
        }
        ParquetFiles.Written written = shared.deletes().write(root.table(), store.locationOf(entry.key()), rows);
        try {
            String key = PublishedKeys.fresh(root, number, "deletes.parquet");
            store.putFile(key, written.file(), Deadline.afterMillis(Uploader.timeoutMillis(written.sizeBytes())));
            return new DeleteFile(key, written.sizeBytes(), written.rowCount(), rowsHash);
        } finally {
            Uploader.discard(written);
        }
    }

    /** Dead rows are looked up in the newest files. If those lack rows that this version's have, some may have been missed. */
    private void requireNoRowsRemoved() {
        try (PinnedVersion newest = shared.catalog().pinCurrent(tableId, Publishers.soon())) {
            if (newest.root().table().erasures().latest()
                            != root.table().erasures().latest()
                    || !floors.plus(newest.floors()).equals(floors)) {
                throw new TidewaterException(
                        ErrorCode.UNAVAILABLE, "Retention or an ERASE removed rows meanwhile, so it starts again");
            }
        }
    }

    private Publication writeMetadata(List<Checked> files) {
        List<ManifestRef> manifests = new ArrayList<>();
        files.stream()
                .filter(file -> file.deletes() != null)
                .collect(Collectors.partitioningBy(file -> file.day() != FileEntry.UNSPLIT))
                .forEach((byDay, ofSpec) -> ofSpec.stream()
                        .gather(Gatherers.windowFixed(FILES_PER_MANIFEST))
                        .forEach(some -> manifests.add(writeManifest(byDay, some))));
        String listKey = PublishedKeys.fresh(root, number, "list.avro");
        store.put(listKey, ManifestList.encode(root, manifests, store::locationOf), Publishers.soon());
        String metadataKey = PublishedKeys.fresh(root, number, "metadata.json");
        store.put(metadataKey, metadata(listKey, files), Publishers.soon());
        List<String> avroKeys = Stream.concat(
                        Stream.of(listKey), manifests.stream().map(ManifestRef::key))
                .toList();
        return new Publication(number, incarnation, location, root.snapshot().commit(), metadataKey, avroKeys, files);
    }

    private ManifestRef writeManifest(boolean byDay, List<Checked> files) {
        DeleteManifest manifest = DeleteManifest.of(
                PublishedKeys.fresh(root, number, "manifest.avro"), root, byDay, files, store::locationOf);
        store.put(manifest.ref().key(), manifest.bytes(), Publishers.soon());
        return manifest.ref();
    }
}
