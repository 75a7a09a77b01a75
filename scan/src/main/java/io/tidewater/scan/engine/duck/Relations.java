package io.tidewater.scan.engine.duck;

import io.tidewater.scan.engine.wire.EngineRequest;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the table names of one running statement stand for, and the call through which their rows come. */
record Relations(EngineRequest request, EngineCall call) {
    EngineRequest.@Nullable Relation named(String name) {
        return request.relations().stream()
                .filter(relation -> relation.name().equalsIgnoreCase(name))
                .findFirst()
                .orElse(null);
    }

    EngineRequest.Source source(int slot) {
        return request.sources().get(slot);
    }

    /** Whether they are a long query's files, with no stream for which threads would have to wait. */
    boolean areLargeAndAtHand() {
        return request.isLong()
                && request.readsFiles()
                && request.sources().stream().allMatch(EngineRequest.Source::isAtHand);
    }

    /** A plain source's columns have their own names, and any other's are numbered. */
    List<String> columnNames(int slot) {
        boolean isPlain = request.relations().stream().anyMatch(relation -> relation.plainSlot() == slot);
        var columns = source(slot).columns();
        return IntStream.range(0, columns.size())
                .mapToObj(index -> isPlain ? columns.get(index).name() : "c" + index)
                .toList();
    }

    /**
     * Equal wherever one prepared statement can serve. It is null for one that names files, which will not come again, and for one
     * without sources, whose plan DuckDB would keep with all the memory and spill files that it has filled.
     */
    @Nullable
    Object keyOf(String sql) {
        return request.readsFiles() || request.sources().isEmpty()
                ? null
                : List.of(
                        sql,
                        request.relations(),
                        request.sources().stream()
                                .map(EngineRequest.Source::columns)
                                .toList());
    }
}
