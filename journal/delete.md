# DELETE

Rows could only be removed by age. A DELETE must leave earlier cuts as they were, and hold for views and searches at once.
It is stored as a predicate and a durable boundary, and applied by the readers that [resolve keys](primary-keys.md).
This entry is about feature levels 5 and 6. From level 7 on, a DELETE is an [edit](edits.md), and a cut has a count after all.

## How a cut knows its DELETEs

| Option | Verdict |
|---|---|
| A count in each cut. Tokens have room for one | Not built. It would have to travel in every leader's answer, watermark, join of cuts and PostgreSQL block, and Java clients of 0.4.0 do not know it |
| Each DELETE makes a schema version with the same columns | Chosen. The version already travels all those ways, and restores already tell a lost version from a later one |

A write's token names no version, so a cut made of such tokens got today's, and with it later DELETEs. `CountedDeletions` lowers it again.

| A DELETE counts at a write's token | Verdict |
|---|---|
| Only if the row is beyond its boundary and the columns have changed since, as the row may need them | Replaced. After INSERT 1, DELETE, INSERT 2, the last token showed rows 1 and 2, and after an ADD COLUMN only row 2 |
| If the row is beyond its boundary | Replaced. Statements in sequence were exact, but the token of a write made while a DELETE ran gave other rows once that held |
| Only if another token names it. Otherwise a row beyond its boundary is refused | Chosen. No token ever gives two answers |
| If the token names its version | Exact in both cases, but it changes every acknowledgement. Not built |

The price is a copy of the columns and a boundary for each DELETE in the controller's record. Their number is limited to 200.

## The predicate

Parameters, the clock and subqueries become constants. Columns go by field ID and are cast to the types that they had. A stored predicate must never
fail, or the table could not be read again. One `TRY` around it is wrong: `text = 'unread' OR text::INTEGER = 4` holds in a WHERE, but is NULL if both sides are
computed. So each operand of AND and OR has its own. The DELETE counts its rows both ways, and refuses if they differ.

That was not enough. DuckDB turns `IN` with more than a few constants into a join, and computes its key outside every `TRY` and `CASE`. After a DELETE of `code::INTEGER IN (...)`, one later
row with `'abc'` made reads of the table fail for good. Five of 85 conditions did so, when compared with a plain DuckDB.

| Option | Result |
|---|---|
| `TRY` around the value | Misses the cast that DuckDB adds, as for `code IN (1, 3, ...)` |
| No join: `list_contains`, or an element that is no constant | Tests every element: 2.5 to 2.9 s for 9,000 values and 300,000 rows. Ten such lists as joins took 1.4 s on 100,000 |
| NULL where a `TRY` of comparing it with the list's type fails | DuckDB rewrites `id + 1` against 2 as `id` against 1, so the test missed an overflow |
| That, with `TRY` around the value too | Chosen. A list that mixes numbers with a value cast to text is now refused |

With a key, a DELETE marks only winners at its boundary. A window for each boundary would sort once for each DELETE. Boundaries only rise, so one window gives the first DELETE that saw a higher row.

## What it costs

The table without a key from [the other entry](primary-keys.md#what-reads-cost), with one meter deleted by each statement. A DELETE took 0.2 to 0.4 s, and 1.8 s just after a restart. CPU ms for each read:

| | A scan | A view, for one feeder and hour | A meter's day |
|---|---|---|---|
| No DELETE | 180 | 22 | 14 |
| 1, boundaries joined by partition | 24,430 | 9,100 | 62 |
| 1, boundaries as lists | 1,255 | 1,205 | 69 |
| 10 | 2,725 | 4,330 | 57 |
| 50 | 15,445 | not finished | 347 |
| 50, the feeder's rows picked in Java first | | 383 | |

The first guess was that `TRY` was slow, but in a plain DuckDB the same statement took 25 ns a row with it or without. Removing the join cured it. Presumably DuckDB hashed the
stored rows by their 16 partitions; the plan was not looked at. Writing each test with AND in place of a nested CASE gained nothing (16,890).

Each DELETE adds about 30 ns a row, and one is enough to end a table's mirrors. Folding DELETEs into bitmaps for each file, and subtracting them from views, is still to do.

Those timings predate a second barrier in `DeadRows.select`. Without it DuckDB pushed the last filter down, and copied the test of every boundary into every predicate, so planning
was quadratic. Wall time on a busy machine, for `count(*)` of 100,000 rows without a key:

| | Without | With |
|---|---|---|
| 40 DELETEs, each of a list of ten values | 4.3 s | 0.34 s |
| 200 of one value, in a plain DuckDB | 4.0 s | 0.21 s |

Each list is a join, and many still cost more than their share. On 3,000 rows, 100 such DELETEs take 1 s a read and 180 take 5 s, and two such reads at once can get `OVERLOADED` on 2 GiB nodes.
In a plain DuckDB, 200 took 4.5 s as lists and 0.6 s as ORs, so short lists should become ORs. That is not built.
