package io.tidewater.lake.testing;

import io.tidewater.lake.LakePart;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Pointer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.StreamSupport;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** Reads a table through Iceberg's own library, from the metadata location alone. */
public final class OutsideReader implements FileIO {
    private static final long serialVersionUID = 1;

    private final transient FaultyStore store;

    public OutsideReader(FaultyStore store) {
        this.store = store;
    }

    public Table current() {
        return open(
                Pointer.fromBytes(store.bytes(ObjectKeys.pointer(Tables.ID))).metadataLocation());
    }

    public Table open(String metadataLocation) {
        return new BaseTable(new StaticTableOperations(metadataLocation, this), "readings");
    }

    /** From the catalog's answer, as its clients do. */
    public Table open(LakePart.Metadata leased) {
        return new BaseTable(
                new StaticTableOperations(TableMetadataParser.fromJson(leased.location(), leased.json()), this),
                "readings");
    }

    /** Without the parents that only stop incremental reads. */
    public static List<Snapshot> readable(Table table) {
        return StreamSupport.stream(table.snapshots().spliterator(), false)
                .filter(snapshot -> table.snapshot(snapshot.parentId()) != null)
                .toList();
    }

    public List<String> locations(TableScan scan) {
        List<String> locations = new ArrayList<>();
        try (var tasks = scan.planFiles()) {
            tasks.forEach(task -> locations.add(task.file().location()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return locations;
    }

    public List<Row> rows(TableScan scan) {
        return locations(scan).stream()
                .flatMap(location -> Row.fromBytes(bytes(location)).stream())
                .toList();
    }

    @Override
    public InputFile newInputFile(String location) {
        return new InMemoryInputFile(location, bytes(location));
    }

    @Override
    public OutputFile newOutputFile(String location) {
        throw new AssertionError("A reader does not write");
    }

    @Override
    public void deleteFile(String location) {
        throw new AssertionError("A reader does not delete");
    }

    private byte[] bytes(String location) {
        return store.bytes(location.substring(store.locationOf("").length()));
    }
}
