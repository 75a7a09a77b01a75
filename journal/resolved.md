# The stage `resolved`

With [keys resolved at each read](primary-keys.md), a scan cost 45 to 50 times a plain table's, and a whole view over 200 times. [Each DELETE](delete.md) added 30 ns to every row, and ended mirrors.
[The internals page](../docs/internals/resolved.md) has the design. This is how it came about.

## Lookups decide the design

The earlier entry measured them: a step costs a pass over the files of its times, however few keys it has, and 50 µs for each key. They were not measured again before building.

| Option | Verdict |
|---|---|
| Look up every new row | 15 cores at 300,000 rows/s, by that estimate |
| Keep each meter's latest time, and look up only earlier rows | Not built. It is 3M entries that a new resolver must read from all history, and every repeat still needs a lookup |
| Keep all winners from some time on | Chosen. New rows and prompt repeats need no lookup, and a new resolver reads a few seconds of rows |
| A chain of steps for each day and shard of keys | Not built. One chain whose pieces name a range of unresolved times keeps a backfill away from live reads too. The price is one thread for each table |
| A semi-join in DuckDB on each node | Replaced by a Bloom filter in Java, which also skips pages, and takes 2M keys in the 4 MiB that held 260,000 |

Cuts are gathered leader by leader, so a read's cut nearly always divides a step. Looking up its last rows would cost every read a step's work. Each step therefore keeps the rows that met a rival, about a quarter of all.

## Reads of history

`bench/dead-rows 4`: three nodes on seven shared cores under a load average of 90, so trust only CPU, and only roughly. Each table shows the same 4M rows. Two have 12% more, which are replaced, or hidden by 20 DELETEs.
Median wall time and mean CPU of ten runs, in ms, from one sitting:

| Read | Plain | Primary key | DELETEs |
|---|---|---|---|
| A rollup, in Java | 164 / 252 | 151 / 208 | 178 / 250 |
| Another scan, in DuckDB | 103 / 452 | 203 / 712 | 188 / 488 |
| One feeder of a view | 9 / 43 | 14 / 53 | 15 / 42 |
| The whole view | 13 / 52 | 18 / 53 | 19 / 60 |
| A search | 24 / 62 | 42 / 100 | 37 / 102 |

A rollup is within the aim of 1.3 times. Other scans take about twice as long, since Java picks the live rows for DuckDB. Testing the lists inside DuckDB was not tried: a condition that it pushed into the
file's scan could fail on a dead row.

## Under load

The workload `corrections` did not fit the shared machine: without a key it already had acknowledgments 7 s late. So the aims at 300,000 rows/s from 9,000 producers are not measured. These single runs of 40 to 60 s had 200 producers,
96 partitions and all of its reads, on three warm nodes of 4 GiB that shared seven cores with the generator and other work. No answer was wrong.

| | No key | Primary key | With a backfill |
|---|---|---|---|
| Live rows/s | 150,000 | 150,000 | 50,000, and 300,000 old ones |
| Cores | 2.4 | 4.3 | 4.4 |
| Acknowledgment, p50 / p99 ms | 1.6 / 43 | 1.8 / 73 | 2.3 / 165 |
| Write-to-answer, limit 100 | 7 / 51 | 10 / 142 | 13 / 207 |
| View, limit 1,000 | 4 / 12 | 271 / 1,479 | 226 / 633 |
| Aggregate of 10 s, limit 1,000 | 8 / 94 | 350 / 2,316 | 294 / 692 |
| Billing totals, limit 10,000 | 94 / 169 | 379 / 689 | 3,848 / 4,989 |
| Lag of `resolved` | | 331 / 1,489 | 1,615 / 4,747 |

So a key costs 1.8 times the CPU, and three limits were missed. Views and aggregates missed theirs only in the 10 s after a profiler was attached. Steps took 0.08 cores, answers 0.06 and scans 0.8. The largest part of
that, a quarter, was finding each row's block in `PositionLookup`, for the aggregate, which can no longer build on its last answer. Most of a view read is its wait for the next step.

Nodes that started cold under such a load, with load averages of 100 to 390, did not catch up within a minute, and their views and aggregates timed out. That still happened after the first four repairs below, and was not tried after the last.

| What happened | Cause | Now |
|---|---|---|
| Late lookups ran out of spill space | Each row took a list of 2,000 positions through DuckDB's window. Reads of changes did so too | The list is tested before the window |
| A resolver that was 5 s late stayed late | Reads gave up on it, and took all the CPU for resolving by themselves | They wait for it, and take turns if they must do without |
| By reading the code, a resolver that began over 10 s behind would look up every row | It chose what to hold in memory by the clock | By the times of the rows that it is about to read |
| The resolver's node ran out of heap, twice | Most likely a late step ended hundreds of waits at once, and each answer copied its contested rows. No heap was dumped | At most four answers at a time. It did not recur in four runs |
| On a starved machine, nearly every read looked up rows itself | Probably a slow store, which turned off the steps' lookups for a minute | They stop only while it is down |
| After one bit of a saved list was flipped, scans, joins and searches kept failing | Only a scan that failed before its first rows told the resolver | Any statement that used a saved list and ends with `UNAVAILABLE` does |

The simulation caught all of twelve planted bugs, the hardest at seed 80.

## Not built

- **More than 200 DELETEs.** Reads no longer pay for them, but their conditions stay in the definition. Dropping those would make the lists the only record of what was deleted.
- **Mirrors across a DELETE, and of views.** A mirror would have to pull the lists too.
- **Scattered backfills at scale.** Each 2M rows cost a pass over the keys of their times, so the work grows with the square of a backfill. Slicing by time would cure it.
- **`min` and `max` under repeats.** A row that is sent again unchanged still has its group computed again if it held the extreme.
