# Billing's totals were split by key

**Problem.** The median of `billing_totals` had [doubled since 0.4.0](../row-path-redesigns.md). It is `SELECT meter_id, count(*), sum(...) WHERE feeder_id = $1 GROUP BY 1`.

**A wrong guess.** We suspected `SplitCosts.readsInPlace`, but that passes over a scan that is summed up.

**Cause.** `beatsSummingUp` splits a grouping by the table's key if the table has many keys, since partial aggregates would then send a row for each. It looked at the table, and not at what the filter leaves, which is one row in 2,000.
So the coordinator sampled files, and each node fetched a third of every file.

| Option | Verdict |
|---|---|
| Never split under an equality | Reasoned. `quality = 0` keeps nearly all rows |
| Compare the estimated rows with `query.small_table_rows` | Reasoned. A 2,000th of a billion rows passes it, and fetching the billion is still the dearer way |
| **Estimate the share that `=` and `IN` leave from each file's bounds, and split only above a sixteenth** | Built. It needs no read. The sixteenth is a guess. Texts count as 200 values, as in PostgreSQL, and a wrong guess then gives the plan of 0.4.0 |

`bench/measure halyard-burst:40 --warmup 20 --set node.real_time=false` ran three times for each build, in turn, on an idle 32-core machine. A run has only four such reads. The later build also has fair queues and merges for lookups.

| ms | Before | After |
|---|---|---|
| `billing_totals` p50 | 482; 489; 498 | 88; 99; 176 |
| Write-to-answer p99 | 122; 614; 256 | 84; 194; 69 |
| Seconds that the CPUs waited for their host | 16; 27; 4 | 3; 7; 5 |
