# An import numbers its rows from the footers

**Problem.** History in S3 could come in only through the logs, and one node wrote every [edit's](edits.md) files. Storing a bill took twice as long as its SELECT.
Files hold their rows' positions, and an edit's positions must have no gap. So the question was how many nodes can write them at once. [The manual](../docs/internals/bulk.md) describes the result.

## Positions

These were reasoned about.

| Way | Verdict |
|---|---|
| Give each writer a range that is surely large enough | Gaps, on which `since` and the count of expired rows would be wrong |
| Number the files at the commit, by an offset in the manifest | Every reader, outside ones too, would have to add it |
| Count from the footers | Chosen for imports. A job that runs again has the same numbers, and the files' order decides between equal keys |
| A part spools its rows, reports their count, and then writes | Every row passes the disk once more, and nothing is written until the part has ended |
| A part draws numbers for each batch, and a lost run's go out again | Chosen for queries. Its next run needs at least as many, so no gap stays |

An INSERT must stay a batch if it is small, and nobody knows that beforehand. Starting again once 32 MiB have come would compute a GROUP BY twice, since its rows come last. So the parts hold their rows while the coordinator adds up their sizes.
The first version counted each value's flag too, and a tester found that a transaction then refused an INSERT of 27.5 MiB.

## Running a load again

| Way | Verdict |
|---|---|
| A producer and sequence for each step, as local loads have | A folder that has grown gives other steps, and a sequence that is over 32 old cannot be compared |
| A cursor: the last key that is loaded | Misses a file that appears before it, and doubles a folder that was loaded under a narrower address |
| Each edit records its files | Chosen. It commits with the rows, so a backup or a restore needs no step of its own |

The first design let a step end within a file. A bad row late in a large file would then have left its first rows in the table, and the mended file would have counted as changed. Steps now take whole files.

## Values

DuckDB decodes the files, and a conversion is checked by converting back. That missed what DuckDB changes before any SQL sees it. A tester found three such cases: it reads a decimal of over 38 digits as a DOUBLE, `25/12/26` as a day of the year 25, and a duration as a bare count.
They are now refused, from the footer or the text. It also cuts the nanoseconds of INT96, which COPY at first let pass in silence.

| Way to see an INT96's nanoseconds | Verdict |
|---|---|
| Refuse the type without `CUT_NANOSECONDS` | Spark writes it by default, and nearly always in whole microseconds |
| Decode its pages in Java | A second reader for every codec and page version |
| Call it `FIXED_LEN_BYTE_ARRAY(12)` in the copy's footer, and convert in SQL | The encodings are the same. But nested values would have to be rebuilt around it |
| Add a column of that type on the same pages, and test its bytes in Java | Chosen. A chain of as many optional and repeated groups gives it the levels of any nested path. Such columns are decoded twice, which was not timed |

`load` of a local file still cuts all nanoseconds, and says so. `test_int96_is_cut_only_if_that_is_asked_for` has five shapes.

## Measurements

Three nodes of 3 GiB and the stand-in shared four cores of a machine whose load average was 45 to 90. So trust CPU more than time. The files, from pyarrow, had 24M rows of five columns in 215 MB, with 3M meters in random order.

| Import, with compaction off | Seconds | CPU seconds | Of each node, with its engine |
|---|---|---|---|
| On cold nodes | 9.5 | 32.4 | 12.1, 11.1, 9.2 |
| The second | 4.9 | 16.4 | 6.1, 5.8, 4.5 |
| The third and fourth | 3.8 and 3.2 | 11.8 and 10.6 | 4.1, 4.0, 3.7, and 4.1, 4.0, 2.5 |
| One DuckDB sorts and rewrites them, three times | 5.7 to 7.1 | 11.0 to 14.8 | |

So warm nodes take about DuckDB's CPU, where the aim is 1.5 times. They do less, though: each of the eight files is sorted by itself, and they take 132 MB against 71 MB. The [sort of the day](sorted-days.md) comes later, and is not counted.
[Later runs](runs-history-and-edits.md) have the scaling from 3 to 12 nodes, and `halyard` at full size beside an import. 600 files of 100 rows took 4.5 s. A `load` whose coordinator was killed, on a store that refused 5% of requests and lost 2% of replies, ended with exactly the files' rows.

Each bill of 3M rows was stored in turn with its SELECT, whose rows were only summed. The stored rows had the same sum of hashes.

| Bill | SELECT, seconds | CREATE TABLE AS | Ratios | CPU seconds |
|---|---|---|---|---|
| Sums by meter, written by the coordinator | 5.3, 5.5, 6.3 | 12.0, 11.8, 11.6 | 1.8 to 2.2 | 19 to 22, and 34 to 37 |
| Nearly the same, written by three parts | 2.2, 1.9, 1.9 | 2.6, 2.9, 2.6 | 1.2 to 1.5 | 7 to 8, and 9 to 10 |
| With a window for the last version, and two joins | 4.6, 3.9, 3.8 | 4.6, 5.4, 4.8 | 1.0 to 1.4 | 14 to 17, and 17 to 19 |

**Storing adds 0.4 to 1.5 s, so these short bills mostly miss the aim of 1.2 times.** They have 8 readings for each meter. [The real bill](create-table-as.md#measurements) has 96 and takes about a minute, and was not run again.

The first row was meant to be the second. The planner took a key whose pages have the same bounds in every file for one with few values, and so did not split. Meters that all report at every interval give just such files. Mending that also halved the SELECT's time.

## Beside streams

`halyard` ran at a scale of 0.03 on the same four cores, while such files were imported into its table of meters without a pause. Each figure is one run of 30 to 40 s with 120 to 160 reads, so its p99 is nearly its slowest.

| Nodes | Import | p99 of write to answer, ms. The limit is 100 | Of acknowledgments |
|---|---|---|---|
| Warm | None | 33 and 37 | 15 and 12 |
| Its first import | As it is | 255 and 174 | 92 and 85 |
| Its first import | With slabs | 248 | 119 |
| Warm | With slabs | 148 | 30 |
| Warm | With slabs, and the jobs' threads reniced from outside | 88 | 46 |
| Its first import | With slabs and a low priority | 1,137 | 85 |
| Warm | With slabs and a low priority | 107 and 170 | 25 and 23 |

**That limit was missed.** Those of views, their lag and the durable lag held in every run. The benchmark calls such runs void, since its audit does not know the imported rows. On cores that suffice, the full workload [held every limit](runs-history-and-edits.md#edits).

The log's syncs were not the cause. The three nodes' collections rose from 7 in a run to about 60, and single pauses took 100 ms and more, since three JVMs shared the cores. On a first import the compilers also took more CPU than the import itself.
Two cures were built and taken out again:

- "Keep a large edit's buffer in slabs", which the collector does not move. Its CPU fell from 3.3 to 2.7 s, and its pauses stayed as long.
- "Sort a large edit's rows at a low priority". The one good run above suggested it, and two more did not bear that out. On cold nodes it was far worse, perhaps because every pause waits for a thread that the compilers keep from its core.

What is left is to allocate less: each row is on the heap once as the engine's batch and once as the writer's. Writing in the engine's process would spare the node both.
