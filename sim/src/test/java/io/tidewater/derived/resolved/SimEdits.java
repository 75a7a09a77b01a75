package io.tidewater.derived.resolved;

import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.EditStore;
import io.tidewater.spi.lake.TableEdits;
import io.tidewater.spi.table.AddedRanks;
import io.tidewater.spi.table.AddedRows;
import io.tidewater.spi.table.DeletedPositions;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.Edit;
import io.tidewater.spi.table.EditLog;
import io.tidewater.spi.table.StoredObject;
import io.tidewater.sql.resolve.ResolveTools;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** The edits that have added rows to a {@link SimTable}, as a plain list and as the catalog has them. */
final class SimEdits implements EditLog.Folder {
    final List<Edit> all = new ArrayList<>();
    final ResolveTools tools;
    private EditLog log = EditLog.EMPTY;

    SimEdits() {
        EditStore store = stub(EditStore.class, (method, _) -> switch (method) {
            case "known" -> new TableEdits(log, null, log.count(), List.of());
            default -> throw new UnsupportedOperationException(method);
        });
        tools = new ResolveTools(null, stub(Catalog.class, (method, arguments) -> switch (method) {
            case "edits" -> store;
            case "positionsOf" -> ByteBuffer.wrap(((DeletedPositions) arguments[0]).bytes());
            case "isStoreDown" -> true;
            default -> throw new UnsupportedOperationException(method);
        }));
    }

    private static <T> T stub(Class<T> type, BiFunction<String, Object[], Object> answers) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, arguments) -> answers.apply(method.getName(), arguments)));
    }

    long through() {
        return log.added().through();
    }

    void add(long[] read, int rows, boolean floats) {
        List<Long> basis = IntStream.range(0, read.length)
                .mapToObj(partition -> Math.max(
                        read[partition],
                        all.isEmpty() ? 0 : all.getLast().basis().get(partition)))
                .toList();
        AddedRows added = (floats ? log.added().floating() : log.added()).plus(rows, 0);
        all.add(new Edit(all.size() + 1, 0, 1, basis, rows, List.of(), added, null, null));
        log = log.with(all.getLast(), this);
    }

    /** The one that added this row. */
    Edit of(long position) {
        return all.stream()
                .filter(edit -> edit.added().through() >= position)
                .findFirst()
                .orElseThrow();
    }

    @Override
    public StoredObject write(EditLog page) {
        return new StoredObject("page", 0, 0);
    }

    @Override
    public List<Deletion> merge(List<Deletion> removed) {
        return removed;
    }

    @Override
    public DeletedPositions ranksOf(EditLog page) {
        return new DeletedPositions(ranksIn(page).lastLogToBytes(), null);
    }

    @Override
    public DeletedPositions otherRanksOf(EditLog page) {
        byte[] steps = ranksIn(page).otherLogsToBytes();
        return steps == null ? null : new DeletedPositions(steps, null);
    }

    private static AddedRanks ranksIn(EditLog page) {
        return AddedRanks.of(page, stored -> ByteBuffer.wrap(stored.bytes()), SimTable.PARTITIONS);
    }
}
