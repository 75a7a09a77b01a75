# CREATE TABLE AS fills a dropped table

**Problem.** A day's bill could be computed ([split-by-key.md](split-by-key.md)), but not stored. An INSERT is one batch of 32 MiB, and readers see a series of them one by one.
Formats were frozen, and nodes of an earlier build of the same feature level had to stay safe in the cluster.
The staging table is still used, but it is now filled by [an edit](edits.md#added-rows), and no longer through the logs.

## Options

They were reasoned about. Only the last was built.

| Option | Why not |
|---|---|
| The nodes that compute the parts write Parquet files, and one commit adds them | The cheapest in CPU. But rows get their positions from logs, and it needs new messages |
| A live table under another name, renamed at the end | Readers and backups see part of it, and nothing removes it after a crash |
| A dropped table under its final name | The first idea. `UNDROP` through an earlier build would bring back part of it |
| **A dropped table whose name holds a NUL** | Chosen. Every build of this level refuses SQL text with a NUL, so none can name it |

Earlier builds do list such a *staging table* in `system.dropped_tables`.

## Why it is whole or absent

- The coordinator sends batches of 1 MiB to the partitions in turn, eight at once. Each partition has a producer with one batch in flight, so any refusal or failover is met by sending the batch again.
- The name is given only after every batch is durable. So a backup, or the store after the loss of all disks, has either a nameless table or a whole one.
- Naming and erasing both ask for revision 1, so only one can happen. A statement that does not know whether its naming took effect may therefore still ask for the erase.
  Nothing else may change that revision, which is why retention comes only with the name.
- The staging name ends in its coordinator's run ID, and the sweep of dropped tables erases it once that run is not running. The statement's deadline alone, which earlier builds go by, is 24 days away
  without a `statement_timeout`. The price: a coordinator that counts as down during a sweep loses its statement.

Only batches in flight reserve memory. One reservation for the whole statement could wait for ever behind a scan that needs the pool empty. The statement always takes a long query's place,
since a short one is ended after a second if others wait, and the wait for the store can take that long.

A PostgreSQL quotient reaches clients as text of any scale. INSERT's conversion would round it silently to the column, but here the user has chosen no column. So such a SELECT is planned again as a subquery, which gives a `DECIMAL` of the same value or an error.

## Measurements

Three nodes of 2 GiB and the store shared six cores with other work, on a machine whose load average was 50 to 180. Each figure is one run, so trust CPU time more than wall time.
Plain DuckDB computed the same rows. Bills were compared row by row, and the others by their count and a sum of row hashes. All were exact.

The readings have four columns, for 3M meters and 96 quarter hours, and 1% have a correction. The bill keeps each reading's last version by a window, joins meters and tariffs, and gives 3M rows.

| Statement | Seconds | CPU seconds: coordinator, its engine, all |
|---|---|---|
| 290.9M readings from `range` | 103, or 2.8M rows a second | 72, 31, 289 |
| A copy of 30M rows of two columns, twice | 7.7 and 5.9, or 3.9M and 5.1M a second | 5.2, 1.6, 16 in the second run |
| The bill | 59 | 11, 57, 178 |
| The bill, just after its coordinator's restart, and beside a build | 104 | 26, 34, 226 |
| Its SELECT alone, summed, beside a build | 70 | 7, 45, 163 |
| The bill, with another node killed after 25 s, beside a build | 155 | |

Storing adds about a tenth to the bill's CPU. In a plain copy the coordinator's JVM uses about as much as each other node's, so logs and seals cost more than passing the rows on.
On many nodes the one coordinator must become the limit. That was not measured.

| Fault | Result |
|---|---|
| The bill's coordinator is killed | No table. The sweep erased the staging table within 70 s, and the statement then ran again |
| While 30M rows are written: a node is killed; one is frozen for 8 s; the store is down for 5 s | Exact, in 27, 10 and 15 s. In the last two, one node was of the earlier build |
| `UNDROP` through that node, by each spelling of the name | Refused |
| All disks are lost midway | No table, and the staging table was erased. One that had just been finished was whole |
| A backup is taken midway, and restored | No table, and nothing to `UNDROP` |
| Four statements race for one name | One table, with one statement's rows |

## Not done

- A list of columns, constraints, `OR REPLACE` and `WITH NO DATA` are refused.
- A `stale_ok` read takes an unreachable partition at the durable position that its node knows. By the code, that can be older than the naming for a few seconds. The partition is then listed in `behind`.
- The error for a date outside the years 1 to 9999 counts its row within one batch.
