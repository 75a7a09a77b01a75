# Answering small queries without DuckDB, and repeated ones without rereading

**Problem.** Queries took 17% of the burst's CPU where the floor is 1 ms each. A profile at 0.7 of the burst, on a shared machine,
split it three ways.

| Share of all CPU | Where |
|---|---|
| 6.7% | The coordinator's statement in DuckDB, over a few hundred rows. Half was binding and planning |
| 5.1% | Scan threads: pages of files 2.2, checksums of pinned records 0.9, hot rows 0.7, the key index 0.6 |
| 4.3% | Cuts, planning and messages |

## The coordinator's statement

We had believed that keeping prepared statements saved the planning. It saves only the parsing: the profile had
`CreatePreparedStatementInternal` under every execution of a statement with parameters.

| Option | Verdict |
|---|---|
| Leave the filter and the merge out of the SQL, so that it has no parameters | Only reasoned about. It would keep a thread hand-off and DuckDB's pipelines, about half the cost |
| A fast path for each kind of read: lookups, views, searches | Only reasoned about. Three rules with three sets of traps, and none for a lookup with ORDER BY |
| **Turn the planned tree into steps: filter, group, sort, project, limit** | Chosen. One rule serves every read, since a view's merge is just a subquery in that tree |

The steps reuse the filters and groups that scans already had, so the only new semantics are names and order. DuckDB still binds each
statement once, and the steps must give its types. They take 34 of the differential test's first 300 random queries.

The size of a read is not known in advance. So the steps hold up to 32,768 rows, and if there are more they hand the same stream to
DuckDB. The same way out covers a sum that might overflow, so no error of DuckDB's had to be imitated.

The engine's threads fell from 6.7% to 0.8% of all CPU. A part of that is the views' own change, which moved their newest rows out of
DuckDB at the same time.

**It did little for latency.** On `large`, write-to-answer p50 was 19.6 ms before and 21.5 ms after, the second on a shared machine.
A wall-clock profile put 12 of a query's 17 ms in its slowest scan task. A file cost 230 µs there, against 25 µs in a tight loop, with
no single cause: at 10 queries a second the code is barely compiled and the caches are cold. Compiling sooner
(`Tier3InvocationThreshold=20` and the like) gave 18.4 ms in one run, for 40% more work by the first compiler, and was not kept.

## Repeated aggregates

Workers already kept a rollup of each file and one of the hot tier. Under durable writes a table commits five times a second, and that
defeated both. Each commit made the hot rollup too large to use, each merge made a new file to read, and a catalog that had passed the
query's cut needed a filter on positions, for which nothing was kept.

Rows have positions that outlast sealing and merging, so a rollup is now kept by position, on the coordinator: all rows up to a cut.
The next query scans the ranges between the two cuts. With three coordinators each row would then be read three times, so workers keep
the pieces that they computed. Every cut ever asked for is an edge between two pieces, so the pieces fit any coordinator's ranges.

A kept answer is built on the one before it, for as long as the dashboard runs. Rows that were lost with two disks would live on in it,
so it is dropped at a new epoch.

A window that does not start at the edge of a bucket, such as `now() - INTERVAL 10 SECOND`, still reads everything each time.

## Filters on a column that follows the key

Totals for one feeder read every page of every file, since only the key and the time had bounds for each page. A feeder is a run of
meters, so its pages are few. A column now gets such bounds if its pages span under a quarter of its chunk's range. We did not give
them to every column, because the parsed indexes of all recent files stay on the heap.
