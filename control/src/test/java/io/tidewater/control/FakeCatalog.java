package io.tidewater.control;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.lake.DurableTables;
import io.tidewater.spi.lake.StateReader;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Records what the controller asks of the lake. */
public final class FakeCatalog implements DurableTables {
    final Map<Long, TableDefinition> definitions = new ConcurrentHashMap<>();
    final Map<Long, Long> incarnations = new ConcurrentHashMap<>();
    final Set<Long> dropped = ConcurrentHashMap.newKeySet();
    final Set<Long> created = ConcurrentHashMap.newKeySet();
    final AtomicInteger attempts = new AtomicInteger();
    volatile ErrorCode failure;
    volatile int highestEpoch;

    @Override
    public void create(TableDefinition table, long incarnation, Deadline deadline) {
        created.add(table.id());
        define(table, incarnation, deadline);
    }

    @Override
    public int define(TableDefinition table, long incarnation, Deadline deadline) {
        attempts.incrementAndGet();
        ErrorCode code = failure;
        if (code != null) {
            throw new TidewaterException(code, "The catalog will not take " + table.name());
        }
        definitions.merge(table.id(), table, (old, next) -> next.revision() > old.revision() ? next : old);
        incarnations.merge(table.id(), incarnation, Math::max);
        return highestEpoch;
    }

    @Override
    public void drop(long tableId, Deadline deadline) {
        dropped.add(tableId);
    }

    @Override
    public void readState(long tableId, long timeoutMillis, StateReader reader) {
        if (!definitions.containsKey(tableId)) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "No table " + tableId);
        }
        reader.onEnds(List.of());
    }
}
