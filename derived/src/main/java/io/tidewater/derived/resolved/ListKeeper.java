package io.tidewater.derived.resolved;

import io.tidewater.core.Deadline;
import io.tidewater.derived.node.StageSettings;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.task.Task;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Has each long statement name its lists to their resolvers, well within the time for which those keep a replaced one. Any thread may call. */
final class ListKeeper {
    private final Map<Runnable, Deadline> statements = new ConcurrentHashMap<>();
    private final long periodMillis;
    private final Task reminding;

    ListKeeper(NodeContext node) {
        periodMillis = Math.ceilDiv(node.settings().get(StageSettings.DELETE_AFTER) + 1, 4);
        reminding = node.background()
                .task("Keeping lists of dead rows", Background.NO_TABLE, Thread::startVirtualThread, this::remind);
    }

    /** Returns what ends it. */
    Runnable keep(Runnable nameLists) {
        statements.put(nameLists, Deadline.afterMillis(periodMillis));
        reminding.wakeAfter(periodMillis);
        return () -> statements.remove(nameLists);
    }

    private long remind() {
        statements.forEach((nameLists, isLongFrom) -> {
            if (isLongFrom.hasPassed()) {
                nameLists.run();
            }
        });
        return statements.isEmpty() ? Task.SLEEP : periodMillis;
    }
}
