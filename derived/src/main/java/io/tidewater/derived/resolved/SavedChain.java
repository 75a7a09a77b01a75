package io.tidewater.derived.resolved;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.store.SavedPieces;
import io.tidewater.derived.store.StageId;
import io.tidewater.derived.store.StageObjects;
import io.tidewater.scan.RowList;
import io.tidewater.spi.lake.TableEdits;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One table's pieces in the store. Any chain that a resolver has made is right, so the last one to write the manifest wins, and whoever
 * finds an object missing makes it again. Any thread may call, and calls block.
 */
final class SavedChain {
    private static final long REQUEST_MILLIS = 30_000;
    /** A list of up to this size lies in the manifest. */
    private static final int IN_MANIFEST_BYTES = 256;
    /** One of up to this size also stays on the heap, and travels with each scan. */
    private static final int ON_HEAP_BYTES = 16 << 10;

    private final StageId id;
    /** The folder that the last ERASE has left it, if any. Its objects count as this one's. */
    private final Optional<StageId> inherited;

    private final StageDependencies parts;
    private final SavedPieces savedPartials;
    private final ObjectStore store;
    private Set<String> unnamed = Set.of();
    private @Nullable String etag;

    SavedChain(TableDefinition table, StageId id, StageDependencies parts, SavedPieces savedPartials) {
        this.inherited = id.equals(ResolverService.idOf(table)) ? ListBequest.inheritedFolder(table) : Optional.empty();
        this.id = id;
        this.parts = parts;
        this.savedPartials = savedPartials;
        this.store = parts.store().at(ObjectStore.Priority.BACKGROUND);
    }

    /** None if the table lacks their rows, as in an old copy of the store. */
    synchronized List<ResolvedPiece> load(TableDefinition table) {
        List<ResolvedPiece> chain = readManifest()
                .map(ResolvedManifest::parse)
                .orElseGet(this::readHeir)
                .map(manifest -> manifest.chain(
                        table, currentEdits(table), parts.cluster().state().history(), storedKeys()))
                .orElse(List.of());
        return chain.isEmpty()
                        || parts.catalog()
                                .isDurable(table.id(), chain.getLast().to().positions(), request())
                ? chain
                : List.of();
    }

    /** Another history's ERASE of the same number took other rows. */
    private Optional<ResolvedManifest> readHeir() {
        return inherited
                .flatMap(folder -> parts.store().get(folder.manifestKey(), request()))
                .flatMap(stored -> ResolvedManifest.parse(stored.bytes()))
                .filter(heir ->
                        heir.historyId() == parts.cluster().state().history().id());
    }

    /** Whether no resolver had saved in this folder when it was loaded, so that its pieces are all an ERASE's heir. */
    synchronized boolean isHeir() {
        return etag == null;
    }

    private TableEdits currentEdits(TableDefinition table) {
        return table.isEdited()
                ? request().await(parts.catalog().edits().atLeast(table.id(), Integer.MAX_VALUE, request()))
                : TableEdits.NONE;
    }

    /** Stores a piece's objects, which the next manifest may name. The piece keeps its partials. */
    ResolvedPiece upload(ResolvedPiece piece) throws IOException {
        Map<Long, ResolvedPiece.Partials> partials = new HashMap<>();
        for (Map.Entry<Long, ResolvedPiece.Partials> each : piece.partials().entrySet()) {
            Piece unsaved = each.getValue().unsaved();
            partials.put(
                    each.getKey(),
                    unsaved == null
                            ? each.getValue()
                            : new ResolvedPiece.Partials(null, savedPartials.upload(unsaved, id.newPieceKey(0))));
        }
        RowList list = piece.summary().dead();
        if (list.bytes() != null && list.key() == null && list.sizeBytes() > IN_MANIFEST_BYTES) {
            String key = id.newPieceKey(0).replace(".piece", ".dead");
            store.put(key, list.bytes(), request());
            list = list.storedAs(key, list.sizeBytes() <= ON_HEAP_BYTES);
        }
        return ResolvedPiece.saved(piece.from(), piece.summary().with(list), partials);
    }

    synchronized void writeManifest(ResolvedChain chain) {
        byte[] bytes = manifestOf(chain).toBytes();
        for (Deadline deadline = request(); !deadline.hasPassed(); ) {
            Optional<String> written = store.putIf(id.manifestKey(), bytes, etag, deadline);
            if (written.isPresent()) {
                etag = written.get();
                return;
            }
            if (readManifest().filter(stored -> Arrays.equals(stored, bytes)).isPresent()) {
                return;
            }
        }
        throw new TidewaterException(
                ErrorCode.UNAVAILABLE, "The store did not confirm a change to " + id.manifestKey());
    }

    enum Sweep {
        CLEAN,
        /** Some objects are left for the next sweep. */
        UNFINISHED,
        OBJECTS_MISSING
    }

    /** Deletes the objects that the chain names neither now nor at the last sweep, unless reads have named them since. */
    synchronized Sweep sweep(ResolvedChain chain, Set<String> inUse) {
        Set<String> before = manifestOf(chain).keys();
        Set<String> stored = storedKeys();
        if (!stored.containsAll(before)) {
            return Sweep.OBJECTS_MISSING;
        }
        stored.removeAll(manifestOf(chain).keys());
        stored.remove(id.manifestKey());
        if (isHeir()) {
            inherited.map(StageId::manifestKey).ifPresent(stored::remove);
        }
        List<String> stale = stored.stream()
                .filter(key -> unnamed.contains(key) && !inUse.contains(key))
                .toList();
        new StageObjects(store).delete(stale).requireNone();
        stale.forEach(stored::remove);
        unnamed = stored;
        return unnamed.isEmpty() ? Sweep.CLEAN : Sweep.UNFINISHED;
    }

    /** Deletes the store's copy of a list if it is damaged, so that the next sweep finds it missing. */
    void verifyList(String key) {
        store.get(key, request()).ifPresent(object -> {
            try {
                new PositionSet.Builder().addAll(PositionSet.of(object.bytes()));
            } catch (TidewaterException _) {
                discard(key);
            }
        });
    }

    void discard(String key) {
        store.delete(List.of(key), request()).requireNone();
    }

    private ResolvedManifest manifestOf(ResolvedChain chain) {
        try (ResolvedChain.Held held = chain.hold()) {
            return ResolvedManifest.of(parts.cluster().state().history().id(), held.pieces);
        }
    }

    private Optional<byte[]> readManifest() {
        Optional<ObjectStore.Versioned> stored = parts.store().get(id.manifestKey(), request());
        etag = stored.map(ObjectStore.Versioned::etag).orElse(null);
        return stored.map(ObjectStore.Versioned::bytes);
    }

    private Set<String> storedKeys() {
        return Stream.concat(Stream.of(id), inherited.stream())
                .flatMap(folder -> new StageObjects(store).keys(folder).stream())
                .collect(Collectors.toCollection(HashSet::new));
    }

    private static Deadline request() {
        return Deadline.afterMillis(REQUEST_MILLIS);
    }
}
