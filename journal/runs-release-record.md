# Runs: the independent record of release 0.6.0

A tester (a model) who wrote none of the code listed what the brief and the manual promise, recorded clients' calls on five nodes under overlapping faults, and judged the record with a checker of its own.
That checker shares no code with the product or with `check`, and is not in this repository. It grew from an earlier tester's.

## The verdicts

All three runs are of `bc3df33cb`, and each was made once.

| Run | Seed | Seconds | Calls | Faults | Verdict |
|---|---|---|---|---|---|
| The record, 5 nodes | 20270110 | 1,801 | 101,004, of which 65,633 succeeded | 181 of 24 kinds, and 113 overlapped another | **Two calls broke a promise.** No row was lost, doubled or wrong, and no watermark went back |
| `check`, 5 nodes | 7001 | 782 | 104,115 | 26 of 15 kinds | No violation |
| `check`, 18 nodes | 7002 | 1,000 | 106,760 | 10 of 8 kinds | No violation. It had five cores, and each recovery took 46 to 140 s, so it drew few faults |

Both calls got an error that blames a sound request, and both changed nothing. Each was seen once. Both were then repeated in tests and mended, and the 30 minutes were not recorded again.

1. **An UPDATE beside `DROP COLUMN` got `INVALID_SQL`.** The message was `Binder Error: Table "pd" does not have a column named "spare"`, a column that the statement did not name. The column was dropped while the UPDATE waited on a faulty store. The manual promises `UNAVAILABLE` when an `ALTER` overtakes a write. The UPDATE had made its SELECT from the old columns. Now any edit whose SQL fails after its table's columns have changed gets `UNAVAILABLE` (`OvertakenUpdateTest`).
2. **COPY refused a finished export.** `COPY ... TO` had returned its count, while the store applied requests late. `COPY ... FROM` then got `INVALID_REQUEST`, since the folder "holds an export that has not finished". By the code, a late attempt to create `_UNFINISHED` can land after the export has deleted it. No order of requests prevents that, so an import now passes over a mark that has `_SUCCESS` beside it (`SourceFilesTest`).

| In the record | Count |
|---|---|
| Reads that were compared with the model | 22,824, and 218 Iceberg scans and the four tables of a restored backup |
| Watermark figures | 345,145 |
| Edits that were acknowledged | 829: 184 DELETE, 149 UPDATE, 116 REPLACE WHERE, 109 INSERT and 104 COPY with a producer, 56 statements without, 69 transactions and 42 incremental COPYs |
| Other edits | 107 were fenced, 85 refused or rolled back, and 21 stayed in doubt until the last read |
| CREATE TABLE AS; ERASE | 55; 36. The files were searched for 25 of those, and the run ended before the other 11 were looked at |
| Sorted files that `system.files` listed | 1,444, in 48 days of four tables |
| Packed batches that were found in the logs | 2,269, of 3,009 with 32 rows or more |
| Losses of all disks | 3, which took 116 batches that were not durable |
| Use of its seven cores | 64% on average, and 45 to 96% by the minute. They were over 90% busy in 21% of the seconds |

```sh
export JAVA_TOOL_OPTIONS='-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=4'
bin/tidewater check --nodes 5 --seed 7001 --seconds 720 --tight --rate 40 --producers 60 --finders 3 --set node.memory=1024MiB
bin/tidewater check --nodes 18 --seed 7002 --seconds 780 --partitions 18 --rate 20 --producers 30 --finders 4 \
  --set node.memory=640MiB --set query.direct_nodes=1 --set cluster.log_nodes=9
```

## The method

Five nodes and the stand-in store run as separate processes, in a network namespace of their own. Clients use HTTP, psycopg and pyiceberg. Each call is recorded with its start, its end and its answer.

| Table | Has | Gets |
|---|---|---|
| Two without a primary key | One has `cluster_by` | Streams and history. One gets floods of wide rows, and the other edits and ERASEs |
| Two with a primary key and a version | | Streams, history and edits. One is edited only in past days, and the other at any time and also by ERASE |
| One with a primary key | 40 s of retention | Streams |

Each table has two materialized views and a search index. Further views are made over the stored rows and dropped again, and a column comes and goes. Keys follow a power law.

Each edited table has three editors at once. Two have producers, and run DELETE, UPDATE, REPLACE WHERE, INSERT and COPY on rows that streams and the other editor change too. They cut three first attempts in eight short or ignore the answer,
and settle those by a retry or a status call. The third has no producer, and also uses PostgreSQL transactions and incremental COPY. Each of its edits has a key of its own, so the last read shows whether it took effect.

The checker builds a model from what the clients sent. It places each batch by a first row that nothing changes, and applies each edit at the cut that its token names. Every edit's number must belong to exactly one statement.
It then computes each read's answer at the cut that the read returned. A read has one right answer, or two while an ERASE is under way. Every error but `OVERLOADED`, `UNAVAILABLE` and `TIMEOUT` needs a reason in the record.

Two faults can run at once, and they are drawn from a shuffled deck:

| Aimed at | Faults |
|---|---|
| A node | SIGKILL, a planned restart, a pause, a tenth of its CPU time, a clock that jumps by up to 90 days, a drain, and SIGKILL to its SQL process |
| Its disk | Empty, an earlier copy, or a loss of power. A preloaded library notes each write and fsync, and the unsynced sectors then vanish or tear. It does not undo renames, and it adds 1 to 16 ms to each fsync |
| All nodes | Pauses in turn, SIGKILL, a loss of power, and the loss of every disk |
| The network | Cuts in one direction or both, two nodes from the rest, and nodes from the store |
| The store | Down, killed, slow, throttling, losing replies or applying late. Also down or very slow during a flood, until writes are refused |
| A role | The controller's leader, a node that has just committed, or an edit's coordinator is killed, paused, cut off or loses power. The last two are mostly struck within 0.4 s of an edit's start |

Small settings make rare work frequent: `hot.max_bytes=32MiB`, `compaction.target_bytes=256KiB`, `seal.interval=5s`, `view.fold_interval=90s`, `gc.grace=10s`, `gc.sweep_interval=20s`, `catalog.snapshot_retention=30s`,
`query.small_table_rows=2000` and `node.memory=1536MiB`. Nodes skip their warm-up, and run with the JVM's first compiler alone, so that restarts do not fill the cores. The load is light, and says nothing of the brief's rates.

## The promises

"Record" means that the record was judged against the promise. "`check`" means that only [the project's checker](../docs/internals/checker.md) tried it in these runs.

### The brief

| Promise | Checked by |
|---|---|
| An acknowledgment names its level, and a row is never lost below it | Record. Each replicated batch is in the last read, whole, unchanged, once and at its acknowledged position. After the loss of all disks, each durable one is |
| A query with a token sees that row and every earlier one in its partition exactly once, across tiers | Record. The cut covers the token, and the rows equal the model's |
| Watermarks never go backward, and a read at one has exactly its rows | Record. Each figure is at least what any node had said of that stage before the call began. So is its count of edits |
| A retry never duplicates a row, and a status call settles any uncertain write | Record. A sequence has one batch, `written` and `not_written` agree with the table, and no write stays unsettled |
| Under overload or an outage, writes are refused with a retry hint | Record. Floods fill the budget. Each refusal has a hint, and a refused batch is absent |
| The brief's rates, 10,000 producers and a slowdown of 20 minutes | Not here |

### Writes, reads and stages

| Promise | Checked by |
|---|---|
| A position never names two rows, and a row keeps its position | Record, also for rows that edits add, and through sorting and restores |
| An `accepted` batch survives planned stops, moves and outages | Record, but weakly: a loss is allowed near any harsh fault, and one is nearly always near |
| Every query has all that was replicated before it began, as a prefix of each partition | Record |
| With `stale_ok`, a partition in `behind` has at least its durable rows | Record |
| A cut gives the same rows later, or `CUT_EXPIRED` after retention or an ERASE | Record |
| `since`, `changes` and `follow` give exactly the difference of two cuts, or expire | Record, for tables, views and searches |
| A table with a primary key shows each key's highest version, and ties go by partition and position | Record |
| Views and searches give the table's answer, and agree with it in one query | Record, for counts, sums, extremes and single words |
| `POSITION_LOST` comes for lost tokens only, and for ever | Record |
| A wait returns only once its stage has passed, and `/v1/progress` agrees | Record |
| A batch's status is never below an earlier report | Record |
| Every failed write has an `outcome`. A fault is never `INTERNAL`, and never blames the request | Record. **Broken twice**, as above |
| A PostgreSQL connection reads its own writes. A transaction is atomic, and reads at one cut | Record |
| An Iceberg reader sees exactly the live durable rows, and a loaded table stays readable | Record |
| Retention removes no row before its age, and the same rows from views | Record, by the floors that each cut names. A change of retention is left to `check` |
| A dropped view is gone on every node once DROP has returned | Record |
| Once faults stop, every node and stage catches up, and no node ends by itself | Record |
| Renames, widening, `UNDROP`, keys and their revocation, rival holders of a producer, the Java client, and nodes that outlive a restore | `check`. Only its shorter run drew a corrupt disk |

### Edits, history and backups

| Promise | Checked by |
|---|---|
| An edit is whole or absent in every read, and none loses another's change | Record. Each UPDATE adds to its rows' IDs, so a lost one changes the sums |
| An edit takes exactly the live rows of its condition, at a fresh cut, and counts them | Record |
| An edit that has returned counts in every later read, also with `stale_ok`. No later read lacks one that a read had | Record |
| With a producer an edit takes effect once, a retry gets the first count, and a fenced one never lands | Record |
| An edit's rows rank as a small INSERT's, and can be seen at its token. REPLACE WHERE fails only if one could not | Record |
| A transaction's DELETEs and UPDATEs commit as one, and a rollback leaves nothing | Record |
| COPY adds all its rows or none, an incremental one adds no file twice, and an export has its query's rows | Record, with files of up to 300 rows |
| CREATE TABLE AS leaves a whole table or none | Record. The table is read after every attempt |
| ERASE removes its rows from every cut, view and search, and an erased key is new afterwards | Record, beside others' edits of those rows. No stream writes the key meanwhile |
| At `erased`, no file has the rows | Record. The store and the nodes' folders are searched for a mark in the rows, but compressed files are not decoded. Backups are left out, and so is a node to which the test has since given an old disk |
| Sorting changes no answer, position or token, with and without `cluster_by` | Record. Late rows, edits and ERASEs reach the sorted days |
| A view that is made over stored files is exact from its first read | Record |
| A batch of 32 rows or more is packed, reads the same, and is recognised in a retry | Record, for batches that the leader packs. Those of the Java client are left to `check` |
| A backup to an address has what was durable at its start, also when it is run again on its folder | Record. Two are taken under the faults. The last is restored on three more nodes afterwards, and compared with the model |

### Not checked in these runs

- Upgrades and feature levels below 7.
- The Python client, `load` of local files, the Kafka sink, TLS, rights on views and the console.
- The meaning of SQL beyond the load's 34 statements, PostgreSQL's dialect, JSON and the other types.
- Stated limits, full or hanging disks, fairness under overload, and every promise of a time.
- Edits of over 32 MiB, days of over a few MB, and so tiles and directories of keys.
- Writes and edits that are under way when all disks go. The load holds them back, so that one last read can show every row. `check` does not hold writes back.

## Does the checker catch anything?

It caught all 37 errors that were planted in the record with seed 6. Among them were a lost row, a lost batch, a doubled row, half of a DELETE, an UPDATE, a COPY and a transaction, an undone ERASE, and watermarks that went back by one.
In the long record, errors are planted only before its first restore, which came after a minute. That had room for 21, and all were caught. Neither had a place for a half-done edit of unknown outcome.

## The shorter runs before it

These ran on five cores that were 72 to 97% busy, on main as it was at each time. None showed a fault of the product. Four showed mistakes in the test, which were mended before the long run.

| Seed | Seconds | Calls | Faults | Result |
|---|---|---|---|---|
| 1 | 75 | 9,617 | 0 | The checker took the token of a retried DELETE that had found no row for the cut at which it ran. A retry gives only the first count. Such a statement is now wrong if any row matched throughout |
| 2 | 283 | 19,394 | 34 | The checker wanted `/v1/progress` to pass a token by its positions alone, while `resolved` lacked its edit. It now follows each stage's count of edits too, and the record holds |
| 3 | 408 | 23,891 | 40 | `erased` was not reached, since the test ran `backup` without the nodes' settings, and so with a lease of an hour. The checker also forgot a retention table's rows at a restore |
| 4 | 436 | 24,965 | 41 | The search for erased rows could not tell a backup's and a restored cluster's files from the table's. It now reads each object's key. Nothing else was reported |
| 5 | 336 | 14,387 | 44 | Held. Edits were frequent, and over half of the faults were aimed at roles |
| 6 | 545 | 28,315 | 56 | Held, with a restore and a backup |
| `check`, 5 nodes, 7101 | 405 | 47,379 | | No violation |

In the run with seed 6, no ERASE reached `erased` until the faults had ended, though the first was seven minutes old. The manual lets it wait for any node that is down, and a new ERASE came about every 90 s.
In the long run, those from the eighth minute on also waited until the faults had ended, and then up to 150 s more, mostly for the files of failed statements that had copied rows.
