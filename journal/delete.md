# DELETE

Rows could only be removed by age. A DELETE must leave earlier cuts as they were, and hold for views and searches at once.
It is stored as a predicate and a durable boundary, and applied by the readers that [resolve keys](primary-keys.md).

## How a cut knows its DELETEs

| Option | Verdict |
|---|---|
| A count in each cut. Tokens have room for one | Not built. It would have to travel in every leader's answer, watermark, join of cuts and PostgreSQL block, and Java clients of 0.4.0 do not know it |
| Each DELETE makes a schema version with the same columns | Chosen. The version already travels all those ways, and restores already tell a lost version from a later one |

A write's token names no version, so a cut made of such tokens got today's, and with it later DELETEs. `CountedDeletions` lowers it again. It cannot if
columns have changed since and a token's row is later than the DELETE, which then counts.

The price is a copy of the columns and a boundary for each DELETE in the controller's record. Their number is limited to 200.

## The predicate

Parameters, the clock and subqueries become constants. Columns go by field ID and are cast to the types that they had. A stored predicate must never
fail, or the table could not be read again. One `TRY` around it is wrong: `text = 'unread' OR text::INTEGER = 4` holds in a WHERE, but is NULL if both sides are
computed. So each operand of AND and OR has its own. The DELETE counts its rows both ways, and refuses if they differ.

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
