# Splitting SQL without writing a binder

## Problem

Work must run where the rows are, yet every answer, type and column name must be DuckDB's own. An earlier prototype that rewrote
DuckDB's parse tree was silently wrong on DISTINCT aggregates, an alias that shadows a column, a macro that hides an aggregate, and SAMPLE.

## Options

| Option | Evidence | Verdict |
|---|---|---|
| Calcite, translated to DuckDB's SQL | Earlier experiment: 5.5 ms a plan when warm, and 6 of 19 probes changed value | No |
| DuckDB's bound plan, from `json_serialize_plan` | Earlier experiment: it fails on top-N | No |
| Edit the JSON parse tree, and print it with `json_deserialize_sql` | Tried by hand. It round-trips, but a node built without every field is rejected, and each print is a call into DuckDB. Whatever the planner overlooks passes through | No |
| **Read the JSON into records, and print those** | About 400 lines of printer | Chosen |

With records, a construct that nobody considered is refused rather than passed on, and "is this the group key?" is `equals`.

No binder was written. DuckDB first binds the statement as it stands, against empty inputs, so it is known to be valid and unambiguous.
The planner then only has to tell when a name *surely* is a table's column, and gives up otherwise. Giving up costs speed and never the answer.

Partial aggregates are plain columns rather than DuckDB's `EXPORT_STATE`, whose layout is its own and so cannot be stored by views.
A DISTINCT aggregate's argument becomes one more group key, which is exact, and lets views have `count(DISTINCT)` too.

Whether a parameter can stay open in a cached plan was first going to be decided by its Java type. That is not enough: the type of
`round(x, $1)` or `date_part($1, ts)` depends on the value. So parameters stay open only in WHERE, ON and LIMIT.

## Figures

All are from a shared 32-core machine under a load average of 50 to 120, so they are upper bounds.

| Measure | Result |
|---|---|
| A whole `EXPLAIN` of a filtered GROUP BY with a parameter and `now()`, plan cached, cut given | 56 µs at the median |
| The same with new text each time, in a cold JVM | 25 ms. It makes a parse and three binds |
| 24M rows, 3M groups, sum, average and top 3, on three 4 GiB nodes | 3.3 s |
| The same groups with a standard deviation | 12.9 s; its merge needs a window |
| A window over all 24M rows, on the coordinator, with 1 GiB for DuckDB | 29 s; the process peaked at 3.1 GiB over this series |
| INSERT of 10,000 rows with one computed value in each, through DuckDB | 18 s |
| The same rows as plain literals, read in Java | 0.3 s |
| TPC-H at scale factor 1, three nodes of 2 cores in one process, at the lowest priority | All 22 match; 0.2 to 6.5 s each, 35 s in all |
| 10,000 generated queries against a plain DuckDB | None differs; both refuse 10 of them |

## What went wrong

- **A string's type depends on its neighbours.** Pruning read each bound of a BETWEEN as the column's type. But in
  `ts BETWEEN '…+02:00' AND TIMESTAMPTZ '…'` DuckDB reads the string as a TIMESTAMPTZ and applies the offset, which it ignores for a
  TIMESTAMP. Two hours of rows could be skipped. 10,000 generated queries had not found it; it came out while working out when a filter is
  exact enough for a scan to aggregate by itself. A BETWEEN is now one condition, used whole or not at all.
- **The variance was suspected wrongly.** One query in 10,000 differed by 1e-9: a standard deviation of positions, which lie within 200 of
  2^32. Plain DuckDB is itself off by up to 6e-8 on such values, measured against the same values less 2^32. The comparison was at fault, and
  that case is now compared with the well-conditioned answer.
- **Streams have no size.** DuckDB picks a join order from row counts, so all inputs of a join but the largest are collected first. This was
  reasoned, and not measured against streaming them all.

## A time that met a date

Random statements were run against DuckDB with typed values: 2,741 runs over keys and times of every type, through mirrors, trips and the general
path. Twelve differed, for one cause. The Java and Python clients send a time as text, and DuckDB reads text beside a `DATE` as a date, so
`day >= $1` at noon took in that day. A time past midnight now stays a time where it is compared. Under a cast or in an INSERT it is still a date, and so is
midnight in any zone, which is how many clients spell a day.
