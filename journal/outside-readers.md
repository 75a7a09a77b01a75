# Keeping a snapshot for a reader that never says it has finished

**Problem.** pyiceberg and Trino read the tables, so they were thought to be fine. Spark 3.5.5 with Iceberg 1.12 on release 0.2.0 was not:

| Query | Result | Cause |
|---|---|---|
| `SELECT *` | Refused, on every table | Iceberg reserves the name `_partition` |
| `WHERE id = '<a UUID that is there>'` | 0 of 10 found | Parquet's bounds are unsigned, and Iceberg's Java reader compares them signed |
| The same table every 15 s | NoSuchKey from 76 s on | Spark keeps its snapshot, and replaced files went after 60 s |
| `VERSION AS OF 'stable'` | 0 of 1,000 rows | The tag sat on the empty first version for 15 minutes |
| `t.snapshots` | NoSuchNamespaceException | The client falls back to a metadata table only after NoSuchTableException |

## How long files stay

Only reasoned about:

- *A grace of an hour.* One changed default, but compaction replaces every byte two or three times, so every cluster would hold two or
  three hours of its intake as garbage, with or without outside readers.
- *A pin in the node that answered.* No new format, but a restart of that node would end every job that it had served.
- *A commit for each load.* Four more PUTs and a new version for a read, and it needs the committer.

Chosen: the catalog writes the version into one small object, the loans, before it answers. A load costs one more GET, and one PUT if the version
is new. A table that nobody loads keeps nothing extra. Loads within a quarter of an hour share one range of versions, so the object stays small, and a
table that is loaded all the time ends up with the hour's grace. A lent snapshot is as safe as the tag `stable` promised, so the catalog puts the tag on it.

## UUIDs

Leaving the bounds out of the manifests, as 0.2.0 did, was not enough: the reader also tests each row group's footer. Bounds whose two ends have the same sign
would do for equality, but not for `<` with a value of the other sign, so the footer has none. Tidewater's own reader finds them under keys of its own. No table
property that stops the test was known, so stored files are written again, two at a time. Nothing in a manifest can mend a footer, and refusing to load such a
table would stop the engines that read it rightly, so `system.files` says which files are `outdated`.

## Results

`python/tests/spark_proof.py`, with Spark 3.5.5 and the default settings:

| Iceberg | Tables | Result |
|---|---|---|
| 1.12.0 | Written by 0.2.0, then opened by this release | Every check passes, and 10 of 10 UUIDs are found. One snapshot stayed whole through 15 minutes of writes and merges, when the run was stopped. |
| 1.12.0 | New, on three nodes at `44ccbb6e`, sharing three cores with other tests | The whole hour passes: one job read its snapshot 220 times in 3,610 s, whole each time, while 2,200 durable batches were written and merged |
| 1.9.2 | New | Passes. With vectorized reads forced on, it fails on `DELTA_BINARY_PACKED`, so the tables turn them off |
| 1.10.1, vectorized | New | Passes |

A wrong guess: the first long job ran with `cache-enabled=false`, expecting its data frame to keep its snapshot. Its rows changed at once, which fits
Spark loading the table again for every scan. The job now runs with the default cache, which is also how the fault was first seen.
