package io.tidewater.lake;

import io.tidewater.core.Deadline;
import io.tidewater.lake.catalog.PinnedVersion;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.upkeep.OutdatedFiles;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.SystemTable;
import io.tidewater.spi.table.TableDefinition;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code system.files}: the current data files of every table that the caller may read. */
final class FilesTable implements SystemTable {
    private static final List<Field> FIELDS = List.of(
            new Field("table_name", "TEXT"),
            new Field("path", "TEXT"),
            new Field("level", "INTEGER"),
            new Field("day", "DATE"),
            new Field("row_count", "BIGINT"),
            new Field("size_bytes", "BIGINT"),
            new Field("writer", "TEXT"),
            new Field("added_version", "BIGINT"),
            new Field("outdated", "BOOLEAN"),
            new Field("sorted", "BOOLEAN"));

    private final Cluster cluster;
    private final LakeCatalog catalog;
    private final ObjectStore store;

    FilesTable(Cluster cluster, LakeCatalog catalog, ObjectStore store) {
        this.cluster = cluster;
        this.catalog = catalog;
        this.store = store;
    }

    @Override
    public String name() {
        return "files";
    }

    @Override
    public List<Field> fields() {
        return FIELDS;
    }

    @Override
    public Stream<List<@Nullable Object>> rows(Access access, Deadline deadline) {
        return cluster.state()
                .liveTables()
                .map(TablePlacement::definition)
                .filter(table -> access.allows(Access.Right.READ, table))
                .sorted(Comparator.comparing(TableDefinition::name))
                .flatMap(table -> rows(table, deadline));
    }

    private Stream<List<@Nullable Object>> rows(TableDefinition table, Deadline deadline) {
        PinnedVersion version = catalog.pinFreshest(table.id(), deadline);
        return version.known().stream(version.root().manifests(), _ -> true, deadline)
                .map(entry -> row(table, entry))
                .onClose(version::close);
    }

    private List<@Nullable Object> row(TableDefinition table, FileEntry entry) {
        DataFile file = entry.file();
        return Arrays.<@Nullable Object>asList(
                table.name(),
                store.locationOf(file.key()),
                file.level(),
                entry.hasDay() ? LocalDate.ofEpochDay(entry.day()) : null,
                file.rowCount(),
                file.sizeBytes(),
                file.writer(),
                entry.addedVersion(),
                OutdatedFiles.isOutdated(table, entry),
                ObjectKeys.isSorted(file));
    }
}
