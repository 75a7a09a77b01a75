package io.tidewater.lake.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.Floors;
import io.tidewater.core.Position;
import io.tidewater.lake.format.CommitId;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.IcebergSnapshot;
import io.tidewater.lake.format.ManifestCodec;
import io.tidewater.lake.format.ManifestList;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.MetadataJson;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.format.SideFile;
import io.tidewater.lake.format.StateCodec;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.spi.lake.TableEdits;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Judges changes against one version and works out the next. It does no I/O of its own and reads no clock. */
public final class CommitPlan {
    /**
     * A version that is ready to be written.
     *
     * @param objects by key, all that must be in the store before the pointer moves
     * @param manifests by key, the content of the new manifests
     * @param retired the objects that the base needs and this version does not
     */
    public record Prepared(
            Root root,
            Map<String, byte[]> objects,
            Map<String, List<FileEntry>> manifests,
            List<RetiredObject> retired) {}

    private final Root base;
    private final long version;
    private final LakeSettings settings;
    private final ManifestLayout layout;
    private final long[] boundary;
    private final long[] recordNumbers;
    private final long[] lastRows;
    private final List<Root.StateFile> stateFiles;
    private final List<Root.Floor> floors;
    private final List<byte[]> deltas = new ArrayList<>();
    private final List<String> uploads = new ArrayList<>();

    private TableDefinition table;
    private @Nullable TableEdits edits;
    private Root.@Nullable Proposal proposal;

    private TableUpdate.@Nullable RotateSnapshots rotation;
    private long condemnedBelow;
    private boolean addsRows;
    private boolean endsSnapshots;
    private boolean changed;

    /** {@code manifests} gives the content of the base's manifests. */
    public CommitPlan(Root base, Function<ManifestRef, List<FileEntry>> manifests, LakeSettings settings) {
        this.base = base;
        this.version = base.version() + 1;
        this.settings = settings;
        this.layout = new ManifestLayout(base.manifests(), manifests, this::group);
        this.boundary = base.boundary().clone();
        this.recordNumbers = base.recordNumbers().clone();
        this.lastRows = base.lastRows().clone();
        this.stateFiles = new ArrayList<>(base.stateFiles());
        this.table = base.table();
        this.edits = base.edits();
        this.floors = new ArrayList<>(base.floors());
        this.proposal = base.proposal();
        this.condemnedBelow = base.condemnedBelow();
        this.changed = base.version() == 0;
    }

    /** Takes a change whole or not at all, and says which. */
    public boolean offer(TableUpdate change) {
        boolean taken = switch (change) {
            case TableUpdate.Append append -> append(append);
            case TableUpdate.Replace replace -> replace(replace);
            case TableUpdate.Define(TableDefinition next) -> define(next);
            case TableUpdate.Edits update -> edit(update);
            case TableUpdate.ProposeFloor floor -> proposeFloor(floor);
            case TableUpdate.ExtendFloor(TableUpdate.ProposeFloor later) -> extendFloor(later);
            case TableUpdate.DropFloor() -> dropFloor();
            case TableUpdate.AdoptFloor(long number) -> adoptFloor(number);
            case TableUpdate.Expire(List<FileEntry> files) -> !floors.isEmpty() && layout.remove(files);
            case TableUpdate.Relist(String manifest) -> layout.rewrite(manifest);
            case TableUpdate.Fold fold -> fold(fold);
            case TableUpdate.Condemn(long belowVersion) -> condemn(belowVersion);
            case TableUpdate.Fence() -> true;
            case TableUpdate.RotateSnapshots rotate -> {
                rotation = rotate;
                yield true;
            }
            case TableUpdate.EndSnapshots() -> {
                endsSnapshots = true;
                yield true;
            }
        };
        if (taken) {
            changed = true;
            uploads.addAll(change.uploads());
        }
        return taken;
    }

    /** The keys of the objects that were uploaded for the changes taken. */
    public List<String> uploads() {
        return List.copyOf(uploads);
    }

    public boolean hasChanges() {
        return changed;
    }

    /** The one check that rejects duplicates and gaps: every span starts at its partition's durable end. */
    private boolean append(TableUpdate.Append append) {
        if (append.spans().isEmpty() || append.uploads().stream().anyMatch(this::isCondemned)) {
            return false;
        }
        for (TableUpdate.Span span : append.spans()) {
            if (!span.from().equals(new LogMark(recordNumbers[span.partition()], boundary[span.partition()]))
                    || span.to().recordNumber() <= span.from().recordNumber()
                    || span.to().position() < span.from().position()) {
                return false;
            }
        }
        for (TableUpdate.Span span : append.spans()) {
            recordNumbers[span.partition()] = span.to().recordNumber();
            boundary[span.partition()] = span.to().position();
        }
        noteLastRows(append);
        deltas.add(append.state());
        for (FileEntry entry : append.files()) {
            layout.add(new FileEntry(entry.file(), entry.day(), version, version));
            addsRows = true;
        }
        return true;
    }

    private void noteLastRows(TableUpdate.Append append) {
        boolean endsAtStart = false;
        for (TableUpdate.Span span : append.spans()) {
            if (Position.isStart(span.to().position())) {
                endsAtStart = true;
            } else {
                lastRows[span.partition()] = Position.NONE;
            }
        }
        for (PartitionState delta : endsAtStart ? StateCodec.decode(append.state()) : List.<PartitionState>of()) {
            if (Position.isStart(delta.to().position())) {
                Arrays.stream(delta.epochEnds())
                        .filter(end -> !Position.isStart(end))
                        .max()
                        .ifPresent(row -> lastRows[delta.partition()] = row);
            }
        }
    }

    private boolean replace(TableUpdate.Replace replace) {
        long lostRows = rows(replace.inputs()) - rows(replace.outputs());
        if (lostRows < 0
                || (lostRows > 0
                        && floors.isEmpty()
                        && table.erasures().inRewrite().isEmpty())
                || replace.outputs().stream().anyMatch(output -> isCondemned(output.key()))
                || !layout.remove(replace.inputs())) {
            return false;
        }
        long sourceVersion = replace.inputs().stream()
                .mapToLong(FileEntry::sourceVersion)
                .max()
                .orElseThrow();
        replace.outputs()
                .forEach(output -> layout.add(new FileEntry(output.file(), output.day(), sourceVersion, version)));
        return true;
    }

    private boolean edit(TableUpdate.Edits update) {
        TableEdits before = Objects.requireNonNullElse(edits, TableEdits.NONE);
        TableEdits.Change change = update.change();
        TableEdits next = before.after(change);
        // Once an edit is pending, its producer's log decides.
        boolean isNew = before.pending() == null && change.verdict() != TableEdits.Verdict.ANNOUNCED;
        if (next == null
                || !table.isEdited()
                || update.keys().stream().anyMatch(this::isCondemned)
                || (isNew && !EditFences.admit(change.proposed(), table, highestFloorMicros()))) {
            return false;
        }
        if (change.verdict() == TableEdits.Verdict.COMMIT) {
            for (TableEdits.AddedFile added : isNew ? change.proposed().files() : before.pendingFiles()) {
                layout.add(new FileEntry(added.file(), added.day(), version, version));
                addsRows = true;
            }
        }
        edits = next;
        return true;
    }

    private long highestFloorMicros() {
        return floors.stream()
                .mapToLong(Root.Floor::micros)
                .reduce(proposal == null ? Floors.NO_TIME : proposal.micros(), Math::max);
    }

    private boolean define(TableDefinition next) {
        if (next.revision() <= table.revision()) {
            return false;
        }
        if (next.schema().version() != table.schema().version()) {
            // Brings the bounds of a widened column to its new type.
            layout.rewriteSmall();
        }
        if (proposal != null && !proposal.isInForceUnder(next) && next.retentionMillis() != table.retentionMillis()) {
            proposal = null;
        }
        table = next;
        return true;
    }

    /** Once a floor is due, the proposal is the one that the controller may put in force, so no other can take its place. */
    private boolean proposeFloor(TableUpdate.ProposeFloor change) {
        Floors.Floor floor = new Floors.Floor(change.micros(), change.through());
        if (proposal != null
                || table.floorIsDue()
                || change.retentionMillis() != table.retentionMillis()
                || floors.stream().anyMatch(old -> old.rows().includes(floor))
                || floors.stream().filter(old -> !floor.includes(old.rows())).count() >= Floors.MAX_COUNT) {
            return false;
        }
        // With a primary key, the first number only confirms that every leader knows of the floor.
        long number = table.floorCount() + (table.primaryKey() == null ? 1 : 2);
        proposal = new Root.Proposal(number, change.micros(), change.through(), change.basis());
        return true;
    }

    private boolean extendFloor(TableUpdate.ProposeFloor later) {
        if (proposal == null || proposal.isInForceUnder(table) || later.basis() < proposal.basis()) {
            return false;
        }
        proposal = later.micros() < proposal.micros()
                ? null
                : new Root.Proposal(proposal.number(), proposal.micros(), later.through(), later.basis());
        return true;
    }

    private boolean dropFloor() {
        if (proposal == null || proposal.isInForceUnder(table)) {
            return false;
        }
        proposal = null;
        return true;
    }

    private boolean adoptFloor(long number) {
        if (proposal == null || proposal.number() != number || !proposal.isInForceUnder(table)) {
            return false;
        }
        Root.Floor floor = new Root.Floor(proposal.micros(), proposal.through(), proposal.basis(), version);
        floors.removeIf(old -> floor.rows().includes(old.rows()));
        floors.add(floor);
        proposal = null;
        return true;
    }

    private boolean fold(TableUpdate.Fold fold) {
        int start = Collections.indexOfSubList(stateFiles, fold.folded());
        if (start < 0 || fold.replacement().stream().anyMatch(file -> isCondemned(file.key()))) {
            return false;
        }
        stateFiles.subList(start, start + fold.folded().size()).clear();
        stateFiles.addAll(start, fold.replacement());
        return true;
    }

    private boolean condemn(long belowVersion) {
        long limit = Math.min(belowVersion, version);
        if (limit <= condemnedBelow) {
            return false;
        }
        condemnedBelow = limit;
        return true;
    }

    private boolean isCondemned(String key) {
        return ObjectKeys.version(key) < condemnedBelow;
    }

    private ManifestRef.Group group(FileEntry entry) {
        return new ManifestRef.Group(entry.day() != FileEntry.UNSPLIT, entry.isSettled(table, settings.settledBytes()));
    }

    private static long rows(List<FileEntry> entries) {
        return entries.stream().mapToLong(entry -> entry.file().rowCount()).sum();
    }

    /** Ends the plan. {@code locate} gives a key's location, and the wall clock only labels the snapshot. */
    public Prepared prepare(long nonce, long wallClockMillis, UnaryOperator<String> locate) {
        CommitId commit = new CommitId(version, nonce);
        Map<String, byte[]> objects = new LinkedHashMap<>();
        Map<String, List<FileEntry>> written = new HashMap<>();
        List<ManifestLayout.Draft> drafts = layout.finish();
        List<ManifestRef> manifests = new ArrayList<>(layout.untouched());
        for (ManifestLayout.Draft draft : drafts) {
            String key = ObjectKeys.manifest(table.id(), commit, written.size());
            List<FileEntry> entries = draft.entries().stream()
                    .map(entry -> ManifestCodec.asListed(table, entry))
                    .toList();
            byte[] bytes = ManifestCodec.encode(table, version, draft.group().byDay(), entries, locate);
            objects.put(key, bytes);
            written.put(key, entries);
            manifests.add(ManifestRef.of(key, bytes, draft.group(), entries));
        }
        if (!deltas.isEmpty()) {
            String key = ObjectKeys.delta(table.id(), commit);
            byte[] bytes = SideFile.STATE.wrap(deltas);
            objects.put(key, bytes);
            stateFiles.add(new Root.StateFile(key, bytes.length));
        }
        IcebergSnapshot snapshot =
                snapshot(commit, rotation == null ? wallClockMillis : rotation.notPassedMillis(), manifests);
        Root root = new Root(
                table,
                snapshot,
                boundary,
                recordNumbers,
                lastRows,
                manifests,
                stateFiles,
                floors,
                proposal,
                condemnedBelow,
                VersionRetention.keep(
                        endsSnapshots ? List.of() : base.kept(),
                        snapshot,
                        rotation,
                        settings.snapshotRetentionMillis()),
                VersionRetention.landmarks(endsSnapshots ? List.of() : base.landmarks(), commit),
                edits);
        objects.put(ObjectKeys.root(table.id(), commit), root.toBytes());
        objects.put(ObjectKeys.manifestList(table.id(), commit), ManifestList.encode(root, locate));
        objects.put(
                ObjectKeys.metadata(table.id(), commit),
                MetadataJson.render(root, locate).getBytes(UTF_8));

        Set<String> needed = root.metadataKeys();
        List<RetiredObject> retired = new ArrayList<>();
        layout.removed().forEach(entry -> retired.add(new RetiredObject(entry.key(), entry.addedVersion())));
        base.metadataKeys().stream()
                .filter(key -> !needed.contains(key))
                .map(RetiredObject::of)
                .forEach(retired::add);
        return new Prepared(root, objects, written, retired);
    }

    private IcebergSnapshot snapshot(CommitId commit, long wallClockMillis, List<ManifestRef> manifests) {
        long rows = manifests.stream().mapToLong(ManifestRef::rows).sum();
        boolean sameRows = !addsRows && rows == base.snapshot().totalRows();
        return new IcebergSnapshot(
                commit,
                wallClockMillis,
                table.schema().version(),
                layout.removed().isEmpty() ? "append" : sameRows ? "replace" : "overwrite",
                addsRows || !layout.removed().isEmpty()
                        ? version
                        : base.snapshot().filesVersion(),
                manifests.stream().mapToLong(ManifestRef::files).sum(),
                rows,
                manifests.stream().mapToLong(ManifestRef::dataBytes).sum());
    }
}
