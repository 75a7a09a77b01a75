package io.tidewater.lake.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.TableProperties;

/** Renders a version as Iceberg v2 table metadata. Iceberg's own builder would reassign field IDs. */
public final class MetadataJson {
    /** The tag on the newest snapshot that is sure to stay. */
    public static final String STABLE_TAG = "stable";

    private static final int FIRST_PARTITION_FIELD_ID = 1_000;

    /** It stands where a location belongs. A reader quotes a location that it cannot use, but not the key of an object that is missing. */
    private static final String NO_HISTORY =
            "Tidewater keeps no history of commits, so incremental reads are not supported";

    /** Above every version, so that no reader has ever consumed a snapshot with an ancestor's ID. */
    private static final long ANCESTOR_ID_STEP = 1L << 48;

    private MetadataJson() {}

    /** For the store, from where a reader can take it unseen. No reader can open it if the files may have dead or erased rows. */
    public static String render(Root root, UnaryOperator<String> locate) {
        ObjectNode json = render(root, root.kept().getLast(), locate);
        if (!root.table().isAppendOnly() || root.mayStoreErasedRows()) {
            // Readers look at this field first, and quote it in their error.
            json.removeAll()
                    .put(
                            "format-version",
                            "This table's files have rows that must stay hidden. Load it through the REST catalog");
        }
        return json.toString();
    }

    /** For a reader to whom the version has been leased. */
    public static String renderLeased(Root root, UnaryOperator<String> locate) {
        return render(root, root.snapshot(), locate).toString();
    }

    /** For a {@link Publication}. It leaves out the long-lived snapshots, which have no deletes. */
    public static String renderPublished(
            Root root, String listKey, List<Publication.DeleteFile> deletes, UnaryOperator<String> locate) {
        ObjectNode json = render(root.reissued(root.snapshot().commit(), root.manifests()), root.snapshot(), locate);
        long rows = deletes.stream().mapToLong(Publication.DeleteFile::rowCount).sum();
        long bytes =
                deletes.stream().mapToLong(Publication.DeleteFile::sizeBytes).sum();
        json.withObject("/snapshots/" + (json.get("snapshots").size() - 1))
                .put("manifest-list", locate.apply(listKey))
                .withObject("/summary")
                .put("operation", "overwrite")
                .put("total-files-size", Long.toString(root.snapshot().totalBytes() + bytes))
                .put("total-delete-files", Integer.toString(deletes.size()))
                .put("total-position-deletes", Long.toString(rows));
        return json.toString();
    }

    private static ObjectNode render(Root root, IcebergSnapshot stable, UnaryOperator<String> locate) {
        TableDefinition table = root.table();
        String folder = locate.apply(ObjectKeys.table(table.id()));
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("format-version", 2)
                .put(
                        "table-uuid",
                        UUID.nameUUIDFromBytes(ObjectKeys.table(table.id()).getBytes(UTF_8))
                                .toString())
                .put("location", folder.substring(0, folder.length() - 1))
                .put("last-sequence-number", root.version())
                .put("last-updated-ms", root.snapshot().timestampMillis())
                .put("current-snapshot-id", root.version());
        addLayout(json, table, root.kept());
        addSnapshots(json, root, stable, locate);
        json.putObject("properties")
                .put("gc.enabled", "false")
                // Before Iceberg 1.10, Spark's vectorized reader fails on DELTA_BINARY_PACKED.
                .put(TableProperties.PARQUET_VECTORIZATION_ENABLED, "false")
                .put(
                        "tidewater.root",
                        locate.apply(ObjectKeys.root(table.id(), root.snapshot().commit())));
        return json;
    }

    private static void addLayout(ObjectNode json, TableDefinition table, List<IcebergSnapshot> kept) {
        json.put("last-column-id", Math.max(table.schema().lastFieldId(), Column.POSITION.fieldId()))
                .put("current-schema-id", IcebergTable.schemaId(table.schema().version()));
        ArrayNode schemas = json.putArray("schemas");
        IcebergTable.againstDecimalPruning(table)
                .ifPresent(schema -> schemas.addRawValue(new RawValue(SchemaParser.toJson(schema))));
        listedVersions(table, kept)
                .forEach(version ->
                        schemas.addRawValue(new RawValue(SchemaParser.toJson(IcebergTable.schema(table, version)))));
        List<PartitionSpec> specs = new ArrayList<>(List.of(IcebergTable.spec(table, false)));
        if (table.timeColumn().isPresent()) {
            specs.add(IcebergTable.spec(table, true));
        }
        ArrayNode specsJson = json.putArray("partition-specs");
        specs.forEach(spec -> specsJson.addRawValue(new RawValue(PartitionSpecParser.toJson(spec))));
        json.put("default-spec-id", specs.getLast().specId())
                .put(
                        "last-partition-id",
                        FIRST_PARTITION_FIELD_ID - 1 + specs.getLast().fields().size())
                .put("default-sort-order-id", 0);
        json.putArray("sort-orders").addObject().put("order-id", 0).putArray("fields");
    }

    /** Those of the snapshots, and the first with each list of columns. Every DELETE and ERASE would repeat one. */
    private static IntStream listedVersions(TableDefinition table, List<IcebergSnapshot> kept) {
        List<Schema> all = table.schemas();
        IntStream changed = IntStream.range(0, all.size())
                .filter(at -> at == 0
                        || at == all.size() - 1
                        || !all.get(at).columns().equals(all.get(at - 1).columns()))
                .map(at -> all.get(at).version());
        IntStream ofSnapshots = kept.stream()
                .mapToInt(IcebergSnapshot::schemaVersion)
                .filter(version ->
                        table.erasures().made(version) || all.stream().anyMatch(schema -> schema.version() == version));
        return IntStream.concat(changed, ofSnapshots).sorted().distinct();
    }

    private static void addSnapshots(ObjectNode json, Root root, IcebergSnapshot stable, UnaryOperator<String> locate) {
        ObjectNode refs = json.putObject("refs");
        refs.putObject("main").put("snapshot-id", root.version()).put("type", "branch");
        refs.putObject(STABLE_TAG).put("snapshot-id", stable.version()).put("type", "tag");
        ArrayNode snapshots = json.putArray("snapshots");
        List<IcebergSnapshot> listed = Stream.concat(root.kept().stream(), Stream.of(root.snapshot()))
                .distinct()
                .toList();
        listed.forEach(snapshot -> addUnreadableParent(snapshots, snapshot));
        listed.forEach(snapshot -> snapshots
                .addObject()
                .put("snapshot-id", snapshot.version())
                .put("parent-snapshot-id", snapshot.version() + ANCESTOR_ID_STEP)
                .put("sequence-number", snapshot.version())
                .put("timestamp-ms", snapshot.timestampMillis())
                .put("schema-id", IcebergTable.schemaId(snapshot.schemaVersion()))
                .put(
                        "manifest-list",
                        locate.apply(ObjectKeys.manifestList(root.table().id(), snapshot.commit())))
                .set("summary", summary(snapshot, snapshot.operation())));
        // The log may have no gaps, or time travel would give a stale answer, so it holds the current snapshot alone.
        json.putArray("snapshot-log")
                .addObject()
                .put("snapshot-id", root.version())
                .put("timestamp-ms", root.snapshot().timestampMillis());
    }

    /**
     * Stands for the commits before a snapshot. Iceberg's incremental scans stop silently at a parent that is not listed, and pass over any
     * operation but an append, so only an append that cannot be read makes them fail. Its own parent is missing, as after an expiry, so
     * no search by time takes it for the table's first.
     */
    private static void addUnreadableParent(ArrayNode snapshots, IcebergSnapshot child) {
        snapshots
                .addObject()
                .put("snapshot-id", child.version() + ANCESTOR_ID_STEP)
                .put("parent-snapshot-id", child.version() + 2 * ANCESTOR_ID_STEP)
                .put("sequence-number", child.version() - 1)
                .put("timestamp-ms", child.timestampMillis() - 1)
                .put("schema-id", IcebergTable.schemaId(child.schemaVersion()))
                .put("manifest-list", NO_HISTORY)
                .set("summary", summary(child, "append"));
    }

    private static ObjectNode summary(IcebergSnapshot snapshot, String operation) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("operation", operation)
                .put("total-data-files", Long.toString(snapshot.totalFiles()))
                .put("total-records", Long.toString(snapshot.totalRows()))
                .put("total-files-size", Long.toString(snapshot.totalBytes()))
                .put("total-delete-files", "0")
                .put("total-position-deletes", "0")
                .put("total-equality-deletes", "0");
    }
}
