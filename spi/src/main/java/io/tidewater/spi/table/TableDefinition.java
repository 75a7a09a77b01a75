package io.tidewater.spi.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidewater.core.Cut;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Since;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table with all that hangs on it.
 *
 * @param id positive, drawn at random, and never used again
 * @param revision rises with every change to this record
 * @param schemas every version, oldest first, since old cuts are read under theirs. Their numbers can have gaps
 * @param timeFieldId the TIMESTAMP, TIMESTAMPTZ or DATE column that orders history, or {@link #NO_FIELD}
 * @param keyFieldId the column that lookups go by, or {@link #NO_FIELD}
 * @param retentionMillis how long rows are kept, by the time column; 0 keeps them for ever
 * @param floorCount how many retention floors have been put in force. The catalog has the floors themselves
 * @param floorIsDue whether another may come in force at any moment, so that a read must ask the controller
 * @param dropped if not null, the table has no name and no client can reach it, but it keeps its logs, files and stages
 * @param primaryKey null if it has none. It never changes
 * @param deletions the DELETEs from below feature level 7, oldest first. All came before any edit
 * @param editedFrom the schema version that was made for its first edit, or 0. The catalog has the edits themselves
 * @param clusterBy the field IDs by which its past days are sorted, or null if that is the key alone. They never change
 * @param formerNames oldest first, or null if no rename is recorded
 */
public record TableDefinition(
        long id,
        String name,
        long revision,
        int partitionCount,
        List<Schema> schemas,
        int timeFieldId,
        int keyFieldId,
        long retentionMillis,
        List<ViewDefinition> views,
        List<IndexDefinition> indexes,
        List<PlainView> plainViews,
        long floorCount,
        boolean floorIsDue,
        @Nullable Dropped dropped,
        @Nullable PrimaryKey primaryKey,
        List<Deletion> deletions,
        Erasures erasures,

        @Since(Edit.LEVEL) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        int editedFrom,

        @Since(7) @Nullable List<Integer> clusterBy,
        @Since(8) @Nullable List<String> formerNames) {
    public static final int NO_FIELD = 0;

    /**
     * From feature level 8 on, the schema version of a raise lies this far beyond the last statement's. So a cluster whose backup lacks it
     * can tell it from a lost statement's.
     */
    public static final int RAISE_GAP = 1 << 20;

    /**
     * The times are by the wall clock. The table is erased once a majority of clocks have passed {@code untilMillis}.
     *
     * @param unconfirmed whether the times rest on one node's clock. Such a table is not erased
     */
    public record Dropped(String by, long atMillis, long untilMillis, boolean unconfirmed) {
        /** Kept for its whole time, counted from a moment that a majority of clocks have not passed. */
        public Dropped confirmedAt(long nowMillis) {
            return new Dropped(by, atMillis, nowMillis + untilMillis - atMillis, false);
        }
    }

    public TableDefinition {
        plainViews = Objects.requireNonNullElse(plainViews, List.of());
        deletions = Objects.requireNonNullElse(deletions, List.of());
        erasures = Objects.requireNonNullElse(erasures, Erasures.NONE);
        if (deletions.stream().anyMatch(deletion -> deletion.packedBytes() > 0 || !deletion.needsConversion())) {
            deletions = deletions.stream().map(Deletion::packed).toList();
            schemas = new PackedSchemas(schemas);
        }
    }

    public TableDefinition(
            long id,
            String name,
            long revision,
            int partitionCount,
            List<Schema> schemas,
            int timeFieldId,
            int keyFieldId,
            long retentionMillis,
            List<ViewDefinition> views,
            List<IndexDefinition> indexes) {
        this(
                id,
                name,
                revision,
                partitionCount,
                schemas,
                timeFieldId,
                keyFieldId,
                retentionMillis,
                views,
                indexes,
                List.of(),
                0,
                false,
                null,
                null,
                List.of(),
                Erasures.NONE,
                0,
                null,
                null);
    }

    /** The first revision of a table with these columns and nothing else. */
    public static TableBuilder builder(long id, String name, int partitionCount, Schema schema) {
        return new TableDefinition(
                        id, name, 1, partitionCount, List.of(schema), NO_FIELD, NO_FIELD, 0, List.of(), List.of())
                .toBuilder();
    }

    public TableBuilder toBuilder() {
        return new TableBuilder(this);
    }

    /** Begins the next revision. */
    public TableBuilder next() {
        return toBuilder().revision(revision + 1);
    }

    /** The next revision, which null brings back. */
    public TableDefinition withDropped(@Nullable Dropped value) {
        return next().dropped(value).build();
    }

    /** The next revision, with the same columns. It leaves out the versions below this one. */
    public TableDefinition skipping(int leastVersion) {
        return withSameColumns(leastVersion, deletions);
    }

    /**
     * The table once the cluster has this feature level: the next revision if it has views from before {@link ViewDefinition#LEVEL},
     * and otherwise this. If one of them is built again, a new schema version ends the table's mirrors.
     */
    public TableDefinition raisedTo(int featureLevel) {
        if (featureLevel < ViewDefinition.LEVEL || views.stream().allMatch(ViewDefinition::isCurrent)) {
            return this;
        }
        TableDefinition skipped = skipping(featureLevel < 8 ? 0 : statementVersionAt(schema().version()) + RAISE_GAP);
        int version = skipped.schema().version();
        return (views.stream().anyMatch(ViewDefinition::needsRemaking) ? skipped.toBuilder() : next())
                .views(views.stream().map(view -> view.madeCurrent(version)).toList())
                .build();
    }

    /** The next revision. The deletion's version must be the next. */
    public TableDefinition withDeletion(Deletion deletion) {
        if (isEdited()) {
            throw new IllegalStateException("Table %s has edits, so its DELETEs must be edits too".formatted(name));
        }
        return withSameColumns(
                deletion.schemaVersion(),
                Stream.concat(deletions.stream(), Stream.of(deletion)).toList());
    }

    /** The next revision, which can have edits. Its schema version ends the table's mirrors, and tells readers to ask for the edits. */
    public TableDefinition openedToEdits() {
        TableDefinition next = skipping(0);
        return next.toBuilder().editedFrom(next.schema().version()).build();
    }

    /** Whether it can have edits. */
    public boolean isEdited() {
        return editedFrom > 0;
    }

    /** Whether a DELETE may have hidden any of its rows. */
    public boolean mayHaveDeletedRows() {
        return isEdited() || !deletions.isEmpty();
    }

    /** How many of its {@link #deletions} and edits count at the cut. They form one series, so this says which. */
    public int deleteCountAt(Cut cut) {
        return (cut.edits() > 0 ? deletions : deletionsAt(cut)).size() + cut.edits();
    }

    /** How many edits are among the first of that series. */
    public int editsAmong(int deleteCount) {
        return Math.max(0, deleteCount - deletions.size());
    }

    /** A number for the last of so many of that series, or 0. It rises with the count, and is the schema version of one that has its own. */
    public int rankOfDelete(int deleteCount) {
        return deleteCount > deletions.size()
                ? editedFrom + editsAmong(deleteCount)
                : deleteCount == 0 ? 0 : deletions.get(deleteCount - 1).schemaVersion();
    }

    /**
     * The same revision in the form of feature level 6, where a DELETE costs no list of columns and few bytes for each partition.
     * A definition takes that form by itself with its first DELETE of that level, and all its later revisions keep it.
     */
    public TableDefinition packed() {
        return withDeletions(revision, deletions.stream().map(Deletion::packed).toList());
    }

    /** The next revision, in which this stands for the DELETE of its version. That must {@linkplain Deletion#needsConversion need it}. */
    public TableDefinition withConverted(Deletion converted) {
        return withDeletions(revision + 1, deletionsWith(converted));
    }

    /**
     * Like {@link #withConverted(Deletion)}, for a DELETE that may have taken other rows until now. All that was computed from the
     * table's rows is made again, as {@linkplain #afterRewrite after a rewrite}.
     */
    public TableDefinition withConvertedInNewGeneration(Deletion converted) {
        return inNewGeneration(erasures.inGeneration(schema().version() + 1))
                .withDeletions(revision + 1, deletionsWith(converted));
    }

    /** Likewise for one that did take other rows. One more schema version tells the cuts that were read with those from later ones. */
    public TableDefinition withMended(Deletion converted) {
        int version = schema().version() + 2;
        TableDefinition next =
                withConvertedInNewGeneration(converted.asMendedIn(version)).skipping(version);
        return next.withDeletions(revision + 1, next.deletions);
    }

    /** The next revision, in which this stands for the pending ERASE of its version. */
    public TableDefinition withConverted(Erasure converted) {
        return withErasures(erasures.withConverted(converted));
    }

    /**
     * The next revision, for an old copy of the store that has the earlier definition. Its ERASEs are as they were then, and so is each
     * DELETE whose object is among the absent ones. All else stays.
     */
    public TableDefinition backTo(TableDefinition earlier, Collection<String> absentKeys) {
        List<Deletion> kept = deletions.stream()
                .flatMap(deletion -> deletion.object()
                                .map(StoredObject::key)
                                .filter(absentKeys::contains)
                                .isEmpty()
                        ? Stream.of(deletion)
                        : earlier.deletions.stream().filter(old -> old.schemaVersion() == deletion.schemaVersion()))
                .toList();
        return inNewGeneration(erasures.backTo(earlier.erasures).inGeneration(schema().version() + 1))
                .withDeletions(revision + 1, kept);
    }

    private List<Deletion> deletionsWith(Deletion converted) {
        if (deletions.stream()
                .noneMatch(old -> old.schemaVersion() == converted.schemaVersion()
                        && old.needsConversion()
                        && old.boundary().equals(converted.boundary()))) {
            throw new IllegalArgumentException(
                    "No DELETE of version %s is left to convert".formatted(converted.schemaVersion()));
        }
        return deletions.stream()
                .map(old -> old.schemaVersion() == converted.schemaVersion() ? converted : old)
                .toList();
    }

    private TableDefinition withDeletions(long revision, List<Deletion> deletions) {
        return toBuilder().revision(revision).deletions(deletions).build();
    }

    /** Those without which it cannot be read: the positions of its DELETEs, and the conditions of its pending ERASEs. */
    public Stream<StoredObject> objects() {
        return Stream.concat(
                deletions.stream().flatMap(deletion -> deletion.object().stream()),
                erasures.pending().stream().map(Erasure::object));
    }

    /** The columns of all its versions, each as often as it is stored. */
    public Stream<Column> storedColumns() {
        return schemas instanceof PackedSchemas packed
                ? packed.storedColumns()
                : schemas.stream().flatMap(schema -> schema.columns().stream());
    }

    /**
     * The version of the last statement up to this version. One that only began a generation has the same rows and columns, and a
     * restore that undoes it loses nothing. So tokens name this one.
     */
    public int statementVersionAt(int version) {
        if (version <= erasures.removed()) {
            return version;
        }
        return erasures.runOf(version)
                .map(run -> erasures.pending().stream()
                        .mapToInt(Erasure::schemaVersion)
                        .filter(pending -> pending <= version)
                        .reduce(Math.max(erasures.removed(), run.first() - 1), Math::max))
                .orElse(version);
    }

    /** Likewise for a cut. The version that opened the table to edits stands for no statement until the cut has one. */
    public int statementVersionAt(Cut cut) {
        boolean isOnlyOpened =
                cut.edits() == 0 && editedFrom > schemas.getFirst().version();
        int version = statementVersionAt(cut.schemaVersion());
        return isOnlyOpened && version == editedFrom ? statementVersionAt(editedFrom - 1) : version;
    }

    /** The next revision. The erasure's version must be the next. */
    public TableDefinition withErasure(Erasure erasure) {
        return erasing(erasures.with(erasure), schemasWithNextOfRun(), views, indexes);
    }

    /** Likewise for two at once. */
    public TableDefinition withErasure(Erasure first, Erasure second) {
        return withErasure(first).withErasure(second).withDeletions(revision + 1, deletions);
    }

    /** The next revision, with the same schema version. */
    public TableDefinition withErasures(Erasures value) {
        return erasing(value, schemas, views, indexes);
    }

    /**
     * The next revision, once no file has a row of the ERASEs {@linkplain Erasures#inRewrite in the rewrite}. Its new schema version
     * ends the table's mirrors, and its views and indexes are built again.
     *
     * @param boundary that of the last of them
     */
    public TableDefinition afterRewrite(List<Long> boundary) {
        if (erasures.inRewrite().stream().noneMatch(this::mayStoreRowsOf)) {
            return withErasures(erasures.afterRewrite(boundary, erasures.generation()));
        }
        return inNewGeneration(erasures.afterRewrite(boundary, schema().version() + 1));
    }

    private TableDefinition inNewGeneration(Erasures next) {
        return erasing(
                next,
                schemasWithNextOfRun(),
                views.stream().map(ViewDefinition::rebuilt).toList(),
                indexes.stream().map(IndexDefinition::rebuilt).toList());
    }

    /** An ERASE does not see the rows that retention has hidden and not yet removed. */
    public boolean mayStoreRowsOf(Erasure erasure) {
        return floorCount > 0 || !erasure.footprint().rows().isEmpty();
    }

    /** Whether reads must leave out erased rows, which anything that is stored about the table may still have. */
    public boolean isErasing() {
        return !erasures.pending().isEmpty()
                && erasures.pending().stream()
                        .anyMatch(erasure -> !erasure.footprint().rows().isEmpty());
    }

    private List<Schema> schemasWithNextOfRun() {
        Schema last = schema();
        List<Schema> next = new ArrayList<>(schemas);
        if (erasures.runOf(last.version()).isPresent()) {
            next.removeLast();
        }
        next.add(new Schema(last.version() + 1, last.columns(), last.lastFieldId()));
        return List.copyOf(next);
    }

    private TableDefinition erasing(
            Erasures erasures, List<Schema> schemas, List<ViewDefinition> views, List<IndexDefinition> indexes) {
        return next().erasures(erasures)
                .schemas(schemas)
                .views(views)
                .indexes(indexes)
                .build();
    }

    /** Those of its {@link #deletions} that count at the cut, which are always the first ones. */
    public List<Deletion> deletionsAt(Cut cut) {
        return deletions.isEmpty() || deletions.getLast().countsAt(cut)
                ? deletions
                : deletions.stream()
                        .takeWhile(deletion -> deletion.countsAt(cut))
                        .toList();
    }

    private TableDefinition withSameColumns(int leastVersion, List<Deletion> deletions) {
        Schema last = schema();
        Schema next = new Schema(Math.max(last.version() + 1, leastVersion), last.columns(), last.lastFieldId());
        return next().schemas(Stream.concat(schemas.stream(), Stream.of(next)).toList())
                .deletions(deletions)
                .build();
    }

    /** How many columns its rows can have, hidden and dropped ones included. Release 0.4.0 left gaps in field IDs at each restore. */
    public int fieldCount() {
        BitSet fields = new BitSet();
        fields.set(1, Column.FIRST_USER_FIELD_ID);
        storedColumns().forEach(column -> fields.set(column.fieldId()));
        return fields.cardinality();
    }

    public TableDefinition withPlainViews(List<PlainView> value) {
        return withPlainViews(revision + 1, value);
    }

    public TableDefinition withPlainViews(long revision, List<PlainView> value) {
        return toBuilder().revision(revision).plainViews(value).build();
    }

    public TableDefinition withFloors(long count, boolean isDue) {
        return next().floors(count, isDue).build();
    }

    public Optional<PlainView> findPlainView(String viewName) {
        return plainViews.stream()
                .filter(view -> view.name().equalsIgnoreCase(viewName))
                .findFirst();
    }

    /** Whether every stored row is live, but for retention. */
    public boolean isAppendOnly() {
        return primaryKey == null && !mayHaveDeletedRows() && !isErasing();
    }

    public boolean isLive() {
        return dropped == null;
    }

    public Schema schema() {
        return schemas.getLast();
    }

    /** The latest columns, under a version that no ERASE has made, so that a batch is the same when it is sent again after one. */
    public Schema schemaToWrite() {
        int last = schemas.size() - 1;
        return schemas.get(
                erasures.runs().isEmpty() || erasures.runs().getLast().last() != schema().version() ? last : last - 1);
    }

    /** Only a cut from before a backup was restored can name a version that the table has not had. */
    public Schema schema(int version) {
        for (Schema schema : schemas.reversed()) {
            if (schema.version() == version) {
                return schema;
            }
        }
        Schema same = schema(erasures.runOf(version)
                .orElseThrow(() -> new TidewaterException(
                        ErrorCode.INVALID_TOKEN, "The token names a schema that table %s has not had".formatted(name)))
                .last());
        return new Schema(version, same.columns(), same.lastFieldId());
    }

    public boolean isClusteredBy(int fieldId) {
        return clusterBy != null && clusterBy.contains(fieldId);
    }

    public List<Column> clusterColumns() {
        return Stream.ofNullable(clusterBy)
                .flatMap(List::stream)
                .map(fieldId -> schema().find(fieldId).orElseThrow())
                .toList();
    }

    public Optional<Column> timeColumn() {
        return schema().find(timeFieldId);
    }

    public Optional<Column> keyColumn() {
        return schema().find(keyFieldId);
    }
}
