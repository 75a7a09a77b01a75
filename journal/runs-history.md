# Runs: history, at release 0.2.0

What it costs to keep and read years of rows. [The lake](../docs/internals/lake.md) and [reading](../docs/internals/reading.md) say how it works.

Unless stated, figures are from one run on AMD EPYC virtual machines that shared their hosts. The stand-in store had a machine of its
own, and took 50 ms at the median and 200 ms at p99. Every answer was checked, and none was wrong.

## A billion rows

`bench-history` loads an hourly reading for each of 57,100 meters over 730 days, through producers. The values are made up from a hash,
so it can work out every answer by itself. `--meters` and `--days` change the size, and must be the same in every step.

```sh
deploy/set-store-faults cluster.properties '{"latency_ms": 50, "latency_p99_ms": 200}'
deploy/run-client cluster.properties bench-history load
deploy/copy-files cluster.properties history /tmp/copies
# Stop the nodes, delete their cache/ folders, and start them again.
deploy/run-client cluster.properties bench-history lookups scans --copies /tmp/copies
```

On a local cluster, `bin/tidewater bench-history load lookups scans --meters 1000` runs all but the comparison with DuckDB.

Three nodes with 1.5 GiB of heap shared one machine of 8 cores with the benchmark. The load took 104 s, and left 1,012 files of 4.9 GB.

| All 744 rows of one meter's month | Times | Median | Slowest | Target |
|---|---|---|---|---|
| Nothing of the month cached | 22 | 312 ms | 449 ms | 500 ms |
| Another meter of that month, mostly not cached | 88 | 245 ms | **509 ms** | 500 ms |
| Cached | 110 | 15 ms | 44 ms | 50 ms |

Nodes first make 300 lookups in another month; the first of those took 1.0 s. An uncached lookup waits for the slowest of many
requests, so it depends on the store's tail more than on its median.

| Cached scan of all rows, median of 5 | Groups | Tidewater | DuckDB alone | Ratio (target 1.2) |
|---|---|---|---|---|
| `by_feeder` | 1,969 | 3.66 s | 3.30 s | 1.11 |
| `by_hour` | 24 | 3.74 s | 3.39 s | 1.10 |
| `by_meter` | 57,100 | 5.99 s | 5.23 s | 1.15 |

DuckDB read the same files from memory, on the same 8 cores, in turn with Tidewater. Uncached, the first scan took 24 s.

## Scans on many nodes

The `by_feeder` scan, cached, on query nodes of one core and 4 GiB. The second table is `--meters 3000000 --days 14`.

| Nodes | A billion rows in 1,122 files | Of linear | A billion rows in 45 files | Of linear |
|---|---|---|---|---|
| 3 | 7.27 s | 1 | 8.21 s | 1 |
| 6 | 4.08 s | 0.89 | 4.68 s | 0.88 |
| 12 | 2.41 s | **0.75** | 2.73 s | **0.75** |
| 24 | 1.35 s | **0.67** | 1.60 s | **0.64** |

These figures and the half-hour run below are from before the last changes to the size of tasks and to hedging.
The target of 0.8 is missed from 12 nodes on. About 0.3 s of each scan does not shrink, and the first three machines were about 15%
quicker than the rest. Scans with many groups scale worse, since one node merges the groups.

| On such nodes, over the second table | Result |
|---|---|
| `GROUP BY` of 3 million meters with four aggregates, on three nodes, partly uncached | 98 s |
| A window function over 72 million rows, which one node runs | 34 s; the nodes then held 1.7 GiB each |
| 288 million rows as CSV, during which three of six nodes were destroyed | The first byte after 1.5 s, and all after 91 s |

## How often rows are rewritten

This is `lake_merged_rows_total` over `lake_sealed_rows_total`. The figures marked *model* are the real policy on made-up files, in
`MergePolicyTest`, which also bounds them.

| Load | Rewrites of each row |
|---|---|
| Two years, in order of time | 1.2 |
| Two years, meter by meter, so that every batch spans months (`--order meter`, 500M rows) | 2.7 |
| `halyard`'s steady rates | 1.3 |
| Its burst for five minutes (*model*) | 1.1 while it lasts, and 2.0 once the old days are merged |
| 300 nodes that each seal a file every 15 s (*model*) | 2.0, with about 70 files in the last five minutes |

## Half an hour under load

Three nodes of 6 cores, sized for 4 GiB, took `halyard`'s 1.5M rows and 200 reads a second for 30 minutes: 2.7 billion rows, and 63 GB of files in
five stores. Gateways flushed every 400 ms and collectors every 2 s, since the generator's machine could not send the usual 45,000
batches a second.

| Minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
|---|---|---|---|---|---|---|
| Most files under 128 MiB in `sensor_readings`, sampled each minute | 58 | 63 | 54 | 47 | 53 | 54 |
| The same in `meter_readings` | 42 | 50 | 43 | 34 | 40 | 38 |
| Write-to-answer: median of the 5 s p99s, ms | 104 | 118 | 97 | 87 | 109 | 103 |
| View read: the same | 74 | 90 | 68 | 60 | 73 | 62 |

Files level off and latency does not drift. But **the run missed four of its p99 limits**, write-to-answer with 4.5 s: between minutes 8
and 12, producers twice stalled, for up to 40 s. No node logged a fault. The generator retransmitted many packets in the run, and 300 other machines
were being started and loaded on the same network then, which is the likely cause but was not proved.

## A catalog of 4 million files

These entries are **synthetic**: they stand for 2.1 PB and have no data. The store is in the same process, which has a heap of 1.5 GiB,
and adds a fixed 50 ms. `CatalogMeasurements`, among the lake's test classes, prints them; the machine was busy with other work.

| | Figure | Target |
|---|---|---|
| Planning one day of 5,480 files, uncached | 83 ms at the median, and 172 ms for the slowest of 50 | 200 ms |
| A commit, against one to an empty table | 107 ms against 104 ms | 1.5 times |
| The same without the store's delay | 6.1 ms against 2.5 ms, since each version lists all 730 manifests | |
| 100,000 commits to a small table, with all upkeep running and no delay | 1.7 to 2.0 ms in each ten thousand after the first; the metadata stays at 1.85 KB | Flat |

In one run of three, when the machine was heavily overloaded, the slowest plan took 294 ms.

## SQL against DuckDB

10,000 generated queries over three nodes and both tiers gave the values and types of one plain DuckDB, apart from 10 that both refused.
So did all 22 TPC-H queries at scale factor 1. [Planning](../docs/internals/planning.md#testing) has the commands.
