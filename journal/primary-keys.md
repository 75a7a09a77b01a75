# Primary keys, resolved at each read

Meter readings are sent twice, estimated and corrected. With 10% sent again and 2% corrected, a load view was 12% too high
(5,374 MWh against 4,797 in the table below), and the billing example charged a correction on top of its estimate.

## The design

Writes do not change. A key's winner is its highest (version, partition, position) within the cut, so nothing has to be stored about it.

| Where to resolve | Verdict |
|---|---|
| Route by key, and let the leader log the replaced row | Not built. Batches stop being atomic, and writes need lookups |
| Rewrite the table to a subquery with a window, in the planner | Not built. Every rule of pushdown, hidden columns, views and search would have to learn of it, and each lookup would start DuckDB |
| Behind the three readers: scans, views and searches | Chosen. A fragment is defined on any disjoint sets of rows, so it can run on the winners. Rollups, top-N and limits are only hints, and are dropped by not being passed on |

The statement that resolves, on 10M generated rows in a plain DuckDB with 4 threads and 512 MB:

| Form | Wall | CPU |
|---|---|---|
| `row_number()` over the key (chosen) | 2.4 s | 7.2 s |
| The same with 67 bytes of text | 4.9 s | 12.6 s |
| `arg_max` of a struct by a tuple | 9.8 s | 13.1 s |
| Only finding the keys that have several rows | 0.8 s | 1.9 s |

The last suggests a first pass that spares lone rows the sort. It reads the table twice, and was not built.

## What reads cost

Three nodes of 2 GiB on eight shared cores, under a load average of 40 to 60, so trust only CPU and large ratios. 100,000 meters on 200 feeders have 96 readings each: 10.8M stored
rows and 9.6M keys, all durable and cached. The same rows went to a table without a key. Figures are milliseconds from Python: median wall time, and CPU of all nodes and engines for each query.

| Read | No key, run 1 | Key, run 1 | No key, run 2 | Key, run 2 |
|---|---|---|---|---|
| One key | 6.5 / 12 | 7.9 / 14 | 7.2 / 11 | 12 / 15 |
| A meter's day | 7.0 / 14 | 7.8 / 14 | 8.8 / 15 | 12 / 15 |
| A meter's latest reading | 3.0 / 5 | 15 / 21 | 5.2 / 7 | 11 / 36 |
| A view, for one feeder and hour | 7.0 / 22 | 27 / 43 | 9.9 / 41 | 46 / 72 |
| A search with 500 hits | 10 / 20 | 396 / 538 | 9.8 / 27 | 395 / 460 |
| The whole view | 15 / 45 | 3,743 / 11,330 | 18 / 50 | 5,636 / 11,075 |
| A scan | 85 / 180 | 3,454 / 8,975 | 135 / 240 | 6,383 / 10,610 |

So a lookup is about as quick, and a scan costs 45 to 50 times as much: 1 µs a row, nearly all on one node. The aim is 1.3 times, which needs stored results. Nothing was run at 3M meters.

Run 2 has two more changes. Picking a lookup's first rows in Java showed no gain that stands out from this noise. The other did:

| Changes after scattered corrections, CPU ms | Filters on each column of the key | Also a semi-join on the nodes | A bare pass over those keys and times |
|---|---|---|---|
| 600 in an hour | 165 | 230 | 170 |
| 6,000 in an hour | 335 | 240 | 160 |
| 36,000 in an hour | 475 | 730 | 150 |
| 600 in the day | 295 | 410 | 560 |
| 36,000 in the day | 16,515 | 2,355 | 580 |

The first guess was that a list for each column would do. It passes every combination, which for scattered corrections is the whole day. The semi-join costs up to half more where the filters
were enough, and is kept for the last line.

## What a stage that stores the losers would pay

Its lookups are those of a read of changes. These are estimates from the table above.

Files are sorted by meter, in pages of 4,096 rows. The day has about 2,600 pages, so a few thousand scattered keys touch them all. A step therefore costs a pass over the files that overlap its times,
about 55 ns a row, however few keys it has, and about 50 µs for each key as built.

| At 3M meters and 300,000 rows/s | Estimate |
|---|---|
| One pass over a day of 288M rows | 16 CPU-seconds. A step each second takes 16 cores, and one each minute a quarter of a core |
| One pass over the last hour's 12M readings, if they have files of their own | 0.7 CPU-seconds |
| 36,000 repeated keys a second | 1.8 cores |
| Looking up every row, without first ruling out those later than any of their meter | 15 cores |

So it needs that shortcut, and rare, large steps for old days.

## Retention

A floor removes old rows only up to the positions at which it was set. A lower version that comes after it is therefore a new row. Hiding all rows before the floor's time would
prevent that, but would also hide, for good, history that is loaded after retention is lengthened. The manual states the rule.

## Checks

`CorrectionsTest` compares tables, views, searches and changes with a plain DuckDB, and `check` does so through faults (`CorrectionsExact`). The simulation has no DuckDB, so it covers
only scans and changes that are resolved in Java.
