package io.tidewater.sql.run;

import com.github.benmanes.caffeine.cache.Cache;
import io.tidewater.scan.cache.Caches;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.TablePlacement;
import org.jspecify.annotations.Nullable;

/** By their text, the statements that the general path has run and found to suit trips. Any thread may call. */
final class ReadyPlans {
    private static final int MAX_PLANS = 1_024;

    private final Cluster cluster;
    private final Cache<String, ReadyPlan> plans = Caches.ofCount(MAX_PLANS, ready -> ready.plan.weight());

    ReadyPlans(Cluster cluster) {
        this.cluster = cluster;
    }

    /** Null unless there is one for the table's current definition. */
    @Nullable
    ReadyPlan find(String sql) {
        ReadyPlan ready = plans.getIfPresent(sql);
        TablePlacement now = ready == null
                ? null
                : cluster.state().findLiveTable(ready.table.id()).orElse(null);
        return ready != null && now != null && now.definition().revision() == ready.table.revision() ? ready : null;
    }

    void add(String sql, ReadyPlan plan) {
        plans.put(sql, plan);
    }
}
