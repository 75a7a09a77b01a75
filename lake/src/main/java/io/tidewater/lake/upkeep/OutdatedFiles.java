package io.tidewater.lake.upkeep;

import io.tidewater.core.Deadline;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.lake.catalog.KnownVersion;
import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.format.FileBounds;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ManifestCodec;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.spi.lake.ColumnBounds;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.table.TableDefinition;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the files that must be written again for outside readers. One thread uses it.
 *
 * <ul>
 *   <li>Release 0.2.0 and earlier ones gave UUIDs bounds in the footer, by which Iceberg's Java reader skips rows that
 *       match. Only those releases listed UUID columns in a manifest's statistics.
 *   <li>Releases before 0.4.0 left dots in a file's column names, which pyiceberg takes for a path.
 *   <li>Releases before 0.5.0 listed decimals of over 18 digits without bounds, and polars skips such a file under a filter.
 *   <li>Release 0.5.0 padded negative decimal bounds, which ClickHouse misreads. Only their manifests need writing again.
 * </ul>
 */
public final class OutdatedFiles {
    /** So few are rewritten at once that a table's whole history does not crowd out its fresh files. */
    private static final int AT_ONCE = 2;

    /** A round reads no more manifests than this. */
    private static final int MAX_MANIFESTS = 16;

    /** The manifests that are known to list none. */
    private final Set<String> clean = new HashSet<>();

    private final Consumer<TableUpdate> committer;
    private boolean seeksDots;
    private boolean searching;

    OutdatedFiles(Consumer<TableUpdate> committer) {
        this.committer = committer;
    }

    /** Whether the last round found nothing only because it stopped early. */
    boolean isSearching() {
        return searching;
    }

    public static boolean isOutdated(TableDefinition table, FileEntry entry) {
        return uuidsOf(table).anyMatch(uuid -> FileBounds.of(entry.file(), uuid.fieldId()) != null)
                || (!ObjectKeys.escapesDots(entry.file()) && hasHadDots(table))
                || wideDecimalsOf(table).anyMatch(decimal -> lacksBounds(entry.file(), decimal));
    }

    private static boolean lacksBounds(DataFile file, Column column) {
        ColumnBounds bounds = FileBounds.of(file, column.fieldId());
        return bounds != null && bounds.lower() == null && bounds.nullCount() != file.rowCount();
    }

    private static Stream<Column> wideDecimalsOf(TableDefinition table) {
        return decimalsOf(table).filter(column -> column.type().precision() > 18);
    }

    private static Stream<Column> decimalsOf(TableDefinition table) {
        return table.schema().columns().stream().filter(column -> column.type().kind() == ColumnType.Kind.DECIMAL);
    }

    /** A file has the names of its own time. */
    private static boolean hasHadDots(TableDefinition table) {
        return table.schemas().stream()
                .flatMap(schema -> schema.columns().stream())
                .anyMatch(column -> column.name().contains("."));
    }

    private static Stream<Column> uuidsOf(TableDefinition table) {
        return table.schema().columns().stream().filter(column -> column.type().equals(ColumnType.UUID));
    }

    /** The next few, which stay the same until they are replaced. It may block on the store. */
    List<FileEntry> next(KnownVersion version) {
        TableDefinition table = version.root().table();
        searching = false;
        boolean hasHadDots = hasHadDots(table);
        if (Stream.concat(uuidsOf(table), decimalsOf(table)).findAny().isEmpty() && !hasHadDots) {
            return List.of();
        }
        if (hasHadDots != seeksDots) {
            seeksDots = hasHadDots;
            clean.clear();
        }
        List<ManifestRef> manifests = version.root().manifests();
        clean.retainAll(manifests.stream().map(ManifestRef::key).collect(Collectors.toSet()));
        Deadline deadline = Deadline.afterMillis(CommitterTerm.STORE_TIMEOUT_MILLIS);
        for (ManifestRef ref : manifests.stream()
                .filter(ref -> !clean.contains(ref.key()))
                .limit(MAX_MANIFESTS)
                .toList()) {
            List<FileEntry> entries = version.entries(ref, deadline);
            List<FileEntry> outdated = entries.stream()
                    .filter(entry -> isOutdated(table, entry))
                    .limit(AT_ONCE)
                    .toList();
            if (!outdated.isEmpty()) {
                return outdated;
            }
            if (entries.stream()
                    .anyMatch(entry -> !ManifestCodec.asListed(table, entry).equals(entry))) {
                committer.accept(new TableUpdate.Relist(ref.key()));
                searching = true;
                return List.of();
            }
            clean.add(ref.key());
        }
        searching = clean.size() < manifests.size();
        return List.of();
    }
}
