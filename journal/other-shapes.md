# Four workloads that differ from `halyard`

**Problem.** Every speed decision so far was made on `halyard`. An independent tester (a model) ran five other workloads on 0.5.0, and none held its limits. So four were written down, with their limits, before any tuning.

| Workload | What it denies the product |
|---|---|
| `gateways` | Batches to spread costs over, and keys that stay with one producer |
| `wide` | Few columns and small messages |
| `texts` | Small rows, and an index that has little to do |
| `panels` | A few statements that repeat, and lookups that fit a mirror |

**Many statements, all checked.** Statements that differ only in constants would share one plan. A `Panel` is a key or a group, one of three steps of time, one of five filters and one of three forms, which makes 90.
A ledger of expected answers for each would have cost 90 passes over every batch, and split the read's rate 90 ways. Instead the panel is part of the subject, so there is one ledger, and only the sampled keys and groups pay.

The test of that found an old fault: a scheduled lookup of a later shard asked about the first shard's keys.

## First figures

These are from `81973e01`, in three runs of 45 s after 15 s of warm-up. The four ran side by side on one idle 32-core EPYC machine. Each had three nodes on six cores, and two cores for its generator and store.
**They shared one disk**, so acknowledgments are worse than they would be alone. `panels` had no preloaded history, so its scans were warm.

```sh
bench/measure gateways:45 --warmup 15 --node-cores 0-5 --load-cores 6-7 --set node.real_time=false
```

| Workload | Cores | Rows for each CPU-second | Ack p99 (limit) | Write-to-answer p99 (limit) | Other misses, at p99 |
|---|---|---|---|---|---|
| `gateways` | 3.9 to 4.4 | 18,700 to 19,600 | 4.2, 13 and 36 s (100 ms) | 3.6, 9.7 and 34 s (100 ms) | Aggregates 1.2 s; panels 1.2 to 2.0 s |
| `wide` | 3.3 to 4.2 | 46,000 to 59,000 | 262, 314 and 1,453 ms (250) | 292, 332 and 1,506 ms (300) | |
| `texts`, two runs | 3.1 to 3.5 | 1,040 to 1,160 | 256 ms (100) | 253 to 270 ms (100) | |
| `panels` | 6.0 | 16,500 to 17,300 | 0.4 to 3.1 s (100 ms) | 1.2, 24 and 26 s (100 ms) | Panels 27 to 29 s; lookups 18 to 25 s |

No answer was wrong, and no workload held its limits in any run. The first run's figures for `texts` were cut from the output by warnings.

- `panels` saturates its cores, and reads then queue for nearly their whole 30 s instead of being refused. That is the collapse that the tester saw.
- `gateways` falls behind with a quarter of its cores idle. One thread may be the limit, or the generator's two cores may be. That was not traced.

## What the fixes of wrong answers cost `halyard`

The same runs timed `b9299c39` and `81973e01` alternately, alone on the machine, with `bench/measure halyard:10,halyard-burst:25 --warmup 10 --set node.real_time=false`.

| Rows for each CPU-second | `b9299c39` | `81973e01` |
|---|---|---|
| `halyard` | 153,000, 167,000 and 179,000 | 140,000, 165,000 and 181,000 |
| Its burst | 343,000, 439,000 and 435,000 | 442,000, 419,000 and 464,000 |

No cost shows. The host took CPU from the first pair. Write-to-answer missed its limit in three of the earlier build's six runs, and in one of the later build's.
