package io.tidewater.cli.backup;

import static java.util.Objects.requireNonNull;

import io.tidewater.control.store.ClusterRecord;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.commit.TableImages;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** What a backup holds: a version of each table, and a record with the definition that each had then. */
record BackupContents(ClusterRecord record, List<TableImages.Image> images) {
    private static final int MAX_ROUNDS = 8;

    private record Chosen(TableDefinition definition, TableImages.Image image) {}

    /**
     * A definition reaches the record first, so each version is chosen between two reads that agree on its table. The definitions
     * are all of one moment but for their floors, which retention may be raising in one table after another.
     */
    static BackupContents of(Supplier<ClusterRecord> read, LongFunction<TableImages.Image> borrow) {
        Map<Long, Chosen> chosen = new HashMap<>();
        ClusterRecord record = read.get();
        for (int round = 0; round < MAX_ROUNDS; round++) {
            List<TableDefinition> open = record.tables().stream()
                    .filter(table -> {
                        Chosen earlier = chosen.get(table.id());
                        return earlier == null
                                || !withoutFloors(earlier.definition()).equals(withoutFloors(table));
                    })
                    .toList();
            if (open.isEmpty()) {
                List<Chosen> kept = record.tables().stream()
                        .map(table -> requireNonNull(chosen.get(table.id())))
                        .toList();
                return new BackupContents(
                        record.withTables(kept.stream().map(Chosen::definition).toList()),
                        kept.stream().map(Chosen::image).toList());
            }
            List<Chosen> borrowed = Threads.inParallel(open, table -> new Chosen(table, borrow.apply(table.id())));
            record = read.get();
            Set<TableDefinition> unchanged = Set.copyOf(record.tables());
            borrowed.stream()
                    .filter(one -> unchanged.contains(one.definition()))
                    .forEach(one -> chosen.put(one.definition().id(), one));
        }
        throw new TidewaterException(ErrorCode.NOT_FOUND, "The tables' definitions keep changing; try again later");
    }

    private static TableDefinition withoutFloors(TableDefinition table) {
        return table.toBuilder().revision(0).floors(0, false).build();
    }
}
