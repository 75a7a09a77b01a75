# Splitting joins, groups and windows among nodes

**The problem.** Whatever a scan could not take ran on the coordinator, over rows that came through Java and one thread. A bill with a window and a join
failed for 3M customers, and one customer's bill received every reading.

**Method.** TPC-H at scale 1 and 20M readings of 1M meters, on three nodes of 2 GiB that share four cores, against one DuckDB on the same cores over plain Parquet files.
The best of three alternating runs counts, and every answer was compared. The machine was busy, and a query's ratio moved by a third between runs.
Before, the nodes were warm from loading. After, they had been restarted and had run TPC-H once.

| Seconds | Before | After | One DuckDB | Mostly due to |
|---|---|---|---|---|
| One meter's bill, through a window and a join | 2.07 | 0.015 | 0.09 | Copied conditions |
| One account's bill | 7.4 | 0.046 | 0.76 | The small side first. Its two plain lookups take 0.017 and 0.013 |
| TPC-H 13, which is not split | 0.53 | 0.25 | 0.14 | Reading in place |
| TPC-H 9 | 1.93 | 0.20 | 0.16 | Parts |
| `lag` by meter | 5.3 | 1.3 | 1.2 | Parts |
| Everyone's bill | 7.7 | 2.5 | 1.9 | Parts |
| Quantiles by feeder | `TOO_LARGE` | 0.90 | 0.52 | Parts by hashes |
| A broadcast join | 0.82 | 0.51 | 0.18 | True sizes |
| 36 queries against one DuckDB, geometric mean | 4.8 times | 1.7 times | | CPU: 3.5 and 1.5 times |

Just after a restart, and before true sizes in tasks and earlier threads, the mean was 1.9. Threads at once for a long query's files, several threads for a
stream, and fewer columns behind a star were not measured by themselves.

## Where a part gets its rows

| Option | Verdict |
|---|---|
| A scan with a filter for its range | Only the fallback. It is a shuffle through Java, and that path took half or more of the CPU before |
| Spooled buckets that parts pull | Not built or measured. It pays that path once, where hashed parts decode every row once for each part |
| **The files, in the part's own cache** | Chosen. DuckDB gets sizes, threads and its own join filters. The price is a first fetch from the store |

`read_parquet(schema = ...)` does estimate one row. Naming a file's columns by their places keeps the estimate, so files are grouped by their columns.

"Files are sorted by key" is only half true. A row group of a large merged file spanned 3% of the keys, and one of a sealed file up to half. DuckDB skips no pages, so each part decodes
such a group again. Java takes over where under a sixth is wanted. That figure is a guess.

## One analysis for three jobs

The first design gave each relation a distribution, with a rule for each pair in a join. But dividing a table by a column is a filter on it, and the other tables
can be divided just where that filter could be passed on. So copied constants, the small side's keys and the parts' ranges all follow the same links.
A filter that follows a link is optional, so a table that cannot take one is simply read whole.

Splitting is decided for each run, from sizes after pruning. Short queries keep their cached plans, and pay only for the analysis when they are planned.

## Faults

A part's rows are held back until it ends, so nothing has to be skipped when it runs again. With a node frozen, a node killed or an engine killed 0.7 s into the bill, it was exact
in 4.0 to 4.6 s. Three medians by meter were too large for one of six parts, which was halved. For 3M meters and 61M readings the bill had 12 parts, and was exact in 10.9 s
at first, in 8.1 s once its files were cached, and in 10.5 s with a node killed after 3 s. One DuckDB took 5.9 s, in four ranges.

Strictly one part at a time let one runaway join stop every other split query, so a part now waits 5 s at most. A slow node's part is not hedged.

## What the tests missed

Two of six faults that were put in on purpose went unnoticed. A filter on the kept side of a LEFT JOIN passed 80 random statements, and got cases of its own. The test
of retention waited until the answer changed, which it also does once the files are rewritten.

About 230 statements written by hand, by a reader of the code, then found six faults. The random statements have none of these shapes.

| Statement | Result | Cause, and the cure |
|---|---|---|
| `count(DISTINCT k)` beside `count(DISTINCT n)`, or under ROLLUP | 756 for 196 | Counts of a divisor add up over parts, but not over one part's partial rows. They are now added only if a part gives each group one row |
| `a JOIN b USING (k) JOIN c ON k < 90` | 451 rows for 860 | The guess that DuckDB refuses a name that two relations have was wrong: a merged column wins. A bare name is now followed only if no other column could have it |
| `SELECT m.* ... USING (k) ORDER BY k`, or `DISTINCT ON (k)` | Other rows | A star's column comes before FROM's, as an alias does |
| `SELECT #2, k AS g` in a subquery | A filter on the wrong column | `#2` takes its column's name |
| A subquery with DISTINCT ON and ORDER BY, under LIMIT | Not its first rows | The outer block was split. Now the subquery is, and the coordinator sorts |
| A recursive step that joins a table read in place | A hang in `duckdb_pending_execute_task`, until the engine is ended | Not found. Through JDBC a Parquet file is read well there, so it may take an engine without threads of its own. A statement with a recursive CTE keeps its ordinary plan |

After the first cure, 700 random aggregates over joins, with DISTINCT, FILTER, grouping sets and windows, all agreed with one DuckDB.

## Still slow

| What | Against one DuckDB | Cause |
|---|---|---|
| Exports of 3M rows | 9 times as Arrow, 3.7 as CSV | Not touched |
| TPC-H 11 and 2, of 20 to 30 ms | 6 and 4.5 times | Probably their many small scans and statements |
| A broadcast join | 2.8 times | Not found. It has 14 tasks |
| `arg_max` by key | 1.9 times | Ties go by position, and ranking by a tuple took 6.4 s of CPU against 2.0 s |
