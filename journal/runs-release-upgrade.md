# Runs: upgrades, old data and untried features, at release 0.6.0

A tester (a model) who wrote none of the code made these runs. Nodes were separate processes, driven only through their public interfaces. They shared three to six busy cores with the clients, so no time here is a benchmark.

## From 0.5.0, back, and forward again

Three nodes of `b9299c39` were restarted one by one with this release, then with 0.5.0, and then with this release again. Then the level was raised. The steps were those of [Upgrading](../docs/upgrading.md).
Each stage made two more views and added a column. Seals came every 5 s, views were folded every 20 s, and files were kept small, so that the new nodes had sealed, merged and folded before the way back.

The load never stopped:

- Java and Python clients of both releases wrote at all three levels, in batches of 1 to 3,000 rows over four days. After each flush they read the table, a view or a search with their token. The new clients began once all nodes were upgraded, and stayed through the way back.
- Four HTTP producers wrote and read with tokens, and a watcher checked that no watermark went back.
- A model followed a table with a primary key and a plain one through writes, DELETEs and ERASEs, and after the raise UPDATE and REPLACE WHERE. After each statement it was compared with the rows, the views, a lookup, a search, an earlier cut and the changes since that cut.

At the end everything was compared again, also through pyiceberg: as it was, after all nodes were killed, and after the loss of all disks.

| Commit | Clients' rows | Reads against the model | DELETE, ERASE, other edits | Verdict |
|---|---|---|---|---|
| `8084470d0` | 1,518,009 | 789 | 55, 11, 0 | No wrong answer. The tester's own REPLACE WHERE lacked its list of columns, which ended the model's statements at the raise |
| `990ce45bd`, with each node killed just after the raise | 1,443,191 | 804 | 46, 13, 6 | Holds |
| **`bc3df33cb`, the final code** | 1,953,036 | 1,393 | 98, 9, 21 | Holds |

No client library reported an error. The clients' three past days were sorted within three minutes of the raise.

Eight nodes of `bc3df33cb` at level 6 also went to 0.5.0 and forward again, under the HTTP producers and readers. The logs spread from six nodes to all eight under 0.5.0. All 42,570 rows were there once, and no read was wrong.

Other ways back, at `4f58d8739`:

- Tables, views in both dialects, indexes, API keys, a loaded file and a dropped table were made by upgraded nodes at level 6. All worked in 0.5.0, which also restored a backup from that time.
- JSON, `cluster_by`, CREATE TABLE AS, UPDATE, REPLACE WHERE and a right on a view were refused at level 6, with the level named.
- After the raise, 0.5.0 refused both a node's folder and a backup, with the level named.
- The Kafka sink of 0.5.0 wrote through the rolling upgrade. The new plugin then refused `JsonConverter`, as the changelog says, and went on with `ExactJsonConverter`. All 8,050 records were there once (at `8084470d0`).

The changelog had every step that the way forward needed. The way back lacked two, which the manual now has. 0.5.0 does not start with a setting that it does not know. And it cannot read a view that uses a new function, though that holds up neither `durable` nor `erased`, and the view is right again after the next upgrade.

## Data, backups and cuts of all six releases

`ReleasedDataTest` and `ReleasedBackupTest` open archives of about 45 rows in four columns. They do not raise the level on them, or edit or sort them.
So each release was built, and its own `up` was given 20,000 rows of all twelve types, with a dropped, an added and two widened columns, two views and an index. The last two also got a primary key, DELETEs and an ERASE.
The last 4,000 rows were written while the store was down. The nodes of formats 1, 3, 5 and 6 were then killed, and the others stopped.

`8084470d0` opened each folder. Seven or nine queries, one a hash of every value and position, had to give the old release's answers, both now and at three saved cuts. Tokens of 0.4.0 and earlier were adopted, and all 20 batches were retried.
The cuts were read again after the raise, and once more after a large INSERT, REPLACE WHERE, DELETE and the sorting of the old days. The old release's backup was then restored and checked in the same way, without waiting for the sorting.

| Format | Commit | Its level when opened | Backup | Comparisons | Differences |
|---|---|---|---|---|---|
| 1 | `4daa5ef` | 5 | It has no such command | 64 | 0 |
| 2 | `5facfc6` | 5 | It has no such command | 64 | 0 |
| 3 | `d5ec5152` | 5 | Restored | 106 | 0 |
| 4 | `42ba926e` | 5 | Restored | 106 | 0 |
| 5 | `5a5a387d` | 5 | Restored | 134 | 0 |
| 6 | `b9299c39` | 6 | Restored | 134 | 0 |

## What was found

| Find | Kind | Now |
|---|---|---|
| From `990ce45bd`, the text `'1.5e3'` became `'1500'` in a lambda and in a PIVOT's `IN`. The fix for exponents took a constant for converted wherever no subquery may stand. Comparing answers with 0.5.0's showed it | Wrong answer, never released | Fixed in `4f58d8739` |
| `TRY_CAST('[0.002e2]' AS DECIMAL(4,3)[])` gives NULL in place of 0.200, and so does `json_transform`. A plain cast fails, and a cast of the value by itself is right. Of 900 random texts in such casts, 709 were right, 182 refused and 9 NULL. Those nine had a zero after the point, a positive exponent and a DECIMAL of at most six digits | Wrong answer | Open at `bc3df33cb` |
| `Table.newBatch()` refused a map, list or record for a JSON column, though `Producer.add` took them | Refusal | Fixed in `f9a094416` |
| `load` refused `""`, `NULL` and `\N` in a JSON column, and so any CSV file with all fields in quotes and a null there | Refusal | Fixed in `bff6f60ee` |
| With slow disks under two of a partition's replicas, and no spare node, the replicas stay. Writes took up to 10 s and fresh reads up to 12 s, or 3.3 and 1.6 s in a second run | Limit | In [the manual](../docs/operating.md#cold-and-slow-nodes) |

## Features that no tester had tried

| Subject | Method | Result |
|---|---|---|
| JSON from Java | 44 values into JSON and JSONB, and as parameters | Each was kept or clearly refused, apart from the find |
| JSON from `load` | 13 CSV, TSV and JSON files, reruns after a DELETE, a primary key, and a round trip through CSV | The same |
| JSON from Kafka | 71 records through `ByteArrayConverter` and `ExactJsonConverter`, with and without schemas | Each kept its value or was reported. `-0` becomes `0`. With `long.numbers.as.text`, a long number becomes a string, as the manual now says |
| Files as people save them | 125 variants of a CSV and a JSON Lines file | None was misread. The one wrong refusal is the find above |
| Outside readers | pyiceberg, DuckDB 1.5.1 and Tidewater against a model, with 11 filters. Tables were sorted by a number, by text and by `cluster_by`, and read after DELETE, UPDATE, REPLACE WHERE, COPY, ERASE, ALTER and CREATE TABLE AS | 429 of 429 agree |
| A full disk beside the log's claim | 12 MB/s into disks of 700 MB. Then syncs were 20 ms late with 50 MB left, one disk was filled, and then all | Two refusals with a hint, and no lost row. With 50 MB left, rows were durable in 2 s. No metric shows a claim, so only its conditions are known to have held |
| Slow disks on six nodes in three zones | 700 ms for each call, on one node, on two in different zones, and on a zone. Two runs | Each slow node lost its leaderships, and got them back within 50 s of the repair. No wrong answer. See the limit above |
| The tutorial | Its commands in one shell, as written | All eight outputs are as printed |

DuckDB's Iceberg extension could not be installed on this machine. So DuckDB read the data and delete files that the catalog listed, and its own reading of manifests was not tried.

## The release's last fixes

| Fix | Method | Result |
|---|---|---|
| Iceberg loads while an ERASE is pending | pyiceberg against a model of four tables, with low versions of erased keys written at once, a slow store, and four killed nodes | 686 loads beside 196 ERASEs, none wrong. 100 loads of a table with only ERASEs had delete files, and so met a pending one |
| An edit is announced before an outside reader has it | A query after each load, beside 66 DELETEs | None of 66 was behind its load |
| Text with an exponent | 514 answers in both dialects against 0.5.0's, and 12,240 conversions against Python's | At `bc3df33cb`, the only difference is the intended refusal of `USING` between text and a DECIMAL. No conversion of a single value is wrong |
| The guard on nested casts | `from_json` of one field of 50,000 documents with other fields | Hashes, UUIDs and small floats pass. A long float such as `1.2345678901234567e+21` in another field makes it refuse a DECIMAL of 6 or 12 digits. See also the open find |
| INT96 in COPY | Five files, also with lists, structs and maps | Four load unchanged. The one with a nanosecond is refused by its row, and loads with `CUT_NANOSECONDS` |
| 0.5.0's views with a refused form | Such views through an upgrade | Reads say what to change. DELETE, ERASE and ADD COLUMN go on. DROP COLUMN is refused until the materialized view is dropped |
| Producers that give up | 24 Java producers with delivery timeouts of 60 ms to 2.5 s, under 10 pauses and kills | All 82,955 outcomes are true, and each of 393 openings left a prefix |
| Reads at a cut in a burst of corrections | 332 reads in two runs of 39 cuts over 300,000 keys. At `bc3df33cb`, 50 reads of 2.4M keys amid and after 9.1M corrections and an UPDATE of every row, also with filters on time and key | None differs from the model. No metric shows which way a lookup took |
| Eight nodes with their logs on six, at `bc3df33cb` | A slow disk, a killed node and a store outage in turn, under load | A spare had the slow node's replicas within 40 s, and the dead one's within 80 s. In the outage the logs spread to all eight, and no write was refused. No wrong answer |
| Three log nodes in each zone that is left, at `bc3df33cb` | Nine nodes in three zones. One zone was killed, and then a second drained | The logs went to the six nodes left, and then to the last three. No wrong answer |

## Changed tests, read a second time

| Test | As strict as before? |
|---|---|
| `FallbackLimiterTest` | Yes. It pins the new burst at 128, and keeps the bounds on the steady rate |
| `LingerTest` | Yes. The new times are still exact, and new cases cover idle logs and writers that lingering would slow |
| `RollupScanTest` | Yes. A new epoch no longer forces a scan, as intended, and the unchanged test of lost rows still guards the danger. Its leader's answer comes from a fake |
| `PullRoundsTest` | Yes. Two tests now mark the torn answer that they always meant, and two are new |
| `BulkPacerTest` | Stricter: the rate must return at once |
| `BatchRecoveryTest`, `EraseHoldsTest` | Yes. Only a wait before the scene and the clearing up have changed |
| `MovedSearchTest` | No. It checks the answers and that scans end, but passes with `a219eac67`'s change taken out, as this tester also saw. Its earlier form asked for more, and passed only by chance |
| `PublishCallsTest`, `PublishedTest`, `test_iceberg.py`, `DuckDbFaultsTest`, `ResolverSimulation`, `StoredPositionsTest` | Yes, or stricter |
| `RolesByLoadTest`, `HalfFailedNodesTest`, `PlacingByWeightTest` | Yes. The last two keep their former ring of twelve, which is no longer the default for twelve nodes |
| The controller's `Simulation`, and `LinkedController` | Yes. A call now ends at the product's own timeout. In the first, an answer that comes later is now dropped, which is stricter |
| Seventeen files of outside cases that were adapted to this release | Yes. Those that restart all voters in an outage now run `trust-disks`, as the changelog asks |

## Not tried

An upgrade with TLS or warm-ups, or of over eight nodes. The shrinking of an upgraded cluster's ring after ten calm minutes. The fixes to Python's bookmarks, to SHOW CREATE of a view from 0.4.0, and to the controller on 1,000 nodes. Spark, Trino and Avro.
