# ERASE

Erasing nine rows meant copying the table, which lost its cuts, views and producers. Even `PURGE` left rows in the log's files: freeing a segment clears 32 bytes, and the file is used again.
[The design](../docs/internals/erasure.md) hides rows at once and removes their bytes in the background. None of the options below that lost was built.

## What names the rows

| Option | Verdict |
|---|---|
| Nothing: the statement rewrites the files itself | A customer is in every day's files, so it would run for hours and not be atomic |
| Their positions | No personal data at all, but a meter has 35,000 scattered rows a year, and a mistaken load has billions |
| A predicate in the definition, as DELETE has | It would be in Ratis's log and snapshots, in set-aside folders, in every root, and in each node's saved versions. Ratis drops only closed segments |
| A predicate in an object of its own | Chosen. One deletion removes it. The price is that a node which lacks its copy cannot read those rows' table during an outage, and that backups must carry it |

The object could have had a versioned name, so that backups and the collector would handle it unaided. But the sweeper may condemn it between its upload and the definition, and a definition cannot be refused for that.

## How a cut knows

Each ERASE makes a schema version, as [a DELETE does](delete.md). That alone would end at the definition's 1 MiB, so runs of such versions collapse: after 10,000 ERASEs a definition is under 2,000 bytes (`ErasuresTest`).
A batch's checksum includes its version, and a retry is compared under every listed one. So writers keep the version from before the run. Otherwise each ERASE would also have failed PostgreSQL transactions that hold rows.

Once the predicate is gone, nothing can tell that a read of another meter was untouched. Such a read expires too, unless positions or days rule it out. Times are rounded to days, since they are values of the rows.

## Views and indexes

At first they were all built again, and [now they are patched](layers.md#erase). A meter's rows lie in nearly every piece, so picking pieces would save little for the usual ERASE, and new storage IDs also shut out every step that began earlier. For one old row of a huge table this is wasteful, and
ERASEs that come faster than a backfill keep the views slow. 

## The log

Zeroing records in place would break checksums, and would miss old entries in the tail of a recycled file. Zeroing whole files would write the log's size again, beside its syncs. So the log goes on in a new file, and all earlier ones are freed and deleted.

## What went wrong

| Guess | What showed it wrong |
|---|---|
| Once the store is clean, one pass over the nodes empties their caches | The marker test found a replaced file in one cache after `erased`, once in four tries. Nodes take second copies from one another, so presumably a scrubbed node had taken it from one that was not. A last round now looks at the caches again |
| The steps can be ordinary changes of the definition | While a node is down each waits 11 s for its lease, and holds up the next. The test took 36 s from the ERASE to clean running nodes. Progress changes no answer, so only the statement's own change waits now |
| Listing the condition among a backup's parts is enough | A backup failed while an ERASE was pending, since its folder took only versioned names |

Random statements against a second model, and trials by hand, found two more:

| Guess | What showed it wrong |
|---|---|
| An ERASE that loses the race for the definition can just try again | Sixteen callers sent 48 ERASEs, and about half ended with `UNAVAILABLE`, after 32 scans each. Every ERASE changes the definition up to five times, and each change undid all the others' scans. Now a node runs a table's DELETEs and ERASEs in turn, and a scan holds for as long as the schema version and the floors do |
| Copies of a backlog are temporary files | They had moved to a folder of their own, which the scrub did not wait for. This was found by reading: in a trial the copies went first |

## A value in a DELETE's condition

`DELETE ... WHERE name = 'x'` keeps that text after the customer is erased: in the controller's log, the table's metadata and the audit log. An expected-failure test in `ErasureTest` shows it. Neither cure is built.

| Cure | Lacks |
|---|---|
| Keep the deleted rows' positions in place of the condition | It is exact, but a definition has room only for small DELETEs |
| Keep the condition in an object, and have an ERASE replace it by a list of positions | A new stored format. The lists would stop being a cache, and the audit log would have to leave out every DELETE's condition |

A subquery is kept only as its results, and a parameter of it is not logged. So `WHERE id IN (SELECT id FROM t WHERE name = $1)` leaves no name, which the same test checks.

## What it costs

Three nodes of 2 GiB on seven shared cores of a busy machine, so only large ratios count. The table has 9.6M rows of 100,000 meters over four days, and one meter is erased. Wall milliseconds from Python, as the median of seven, in two runs:

| | Before | Pending | 3 s after `erased` |
|---|---|---|---|
| A scan | 98, 87 | 479, 473 | 71, 134 |
| A view's total | 19, 18 | 733, 754 | 9, 19 |
| Another meter | 20, 22 | 11, 14 | 14, 23 |

The statement took 0.5 and 0.6 s. With `gc.grace` at 2 s, `erased` took 5.2 and 6.5 s more. Erasing 90% of the rows took 6.2 and 7.6 s in all. Nothing larger was run. A condition that bounds cannot prune fetches every file whole.

## The lists of dead rows

A table with a primary key listed all its dead rows again after each ERASE, and scanned itself 6 to 24 times for that. But up to its boundary an ERASE takes whole keys, so no other row's fate changes.

| Option | Verdict |
|---|---|
| Load the former lists afterwards, and make only the views' partials again | Reasoned. That is still a pass over the table for each piece |
| Name the former objects, as a view's heir does | Reasoned. The old resolver goes on merging and sweeping them during the rewrite |
| **Copy the pieces within the boundary to a folder of their own, with patched partials** | Built. Lists are about a bit for each row at most |

An ERASE of one meter then scanned 0.34 of a table of 8M keys and 0.05 of one of 80M, each with a view and a quarter corrected. A piece may end at a start record that lies beyond the boundary without any row between, so the catalog is asked for the last row before it.

## What the last check trusts

The check after the rewrite keeps the filters that name keys, and so no longer scans the table. We judged that safe, by reading, and changed nothing:

- The full scan looked only for the rows that the statement had found, and it found them through those filters. So it never guarded against a wrong filter there.
- The filter lies in the condition's object, under its checksum, so it cannot change afterwards.
- The check still catches a rewrite that skips a file for any other filter, for its own bookkeeping, or for a wrong Bloom filter in a day that has a directory of keys.

What is given up is a file whose bounds on the key are wrong, and which a merge wrote between the statement and the rewrite. Every lookup of that key would miss its rows too. Counting the rows through the filter just before the rewrite would close that,
but a mismatch is normal after retention or an earlier ERASE, and its remedy is a scan of 2 PB.

## Outside readers during the rewrite

The Iceberg catalog refused a table until its files were rewritten, which takes hours for a customer of many years. Position deletes now hide the rows. The price is that such a reader's lease holds `erased` back for an hour, as one from just before the ERASE always did.
The options that lost were only reasoned about.

| Question | Option | Verdict |
|---|---|---|
| Which rows | Only the positions that the ERASE has stored | One meter's years exceed 256 KiB, so the case that matters has only its text |
| | Test each file as the rewrite does | One node would fetch all the files that the rewrite spreads over many |
| | A scan at the pinned version's cut | Scans read the newest files. A row that the rewrite had just taken would be missed, and shown from the pinned file |
| | **A scan, and only then the pin** | Built. Erased rows only ever leave files, so the earlier scan has all that the later version has |
| Dead rows of a keyed table | Resolve the table without its lists, as SQL reads do | At 2 PB that takes longer than the rewrite, for each load |
| | The lists as they are | A later row that lost to an erased one is live, and would be hidden |
| | **The lists, less such rows** | Built. They lie beyond the ERASE's boundary and pass its filters, so looking for them reads only new rows |

In `bench/history views`, none of 8 and 23 loads during the ERASE was refused, at 4M and 40M rows, and each had the right count. `PublishedTest` holds the rewrite back, and reads the files through their deletes.
A load still waits for the rewrite if the rows are millions, or if the resolver cannot answer. With `cluster_by`, a round opens every footer of the ERASE's days.

## Checks

`ErasureTest` compares reads with a twin table, while pending and afterwards, and searches every file for a marker, inside zstd and deflate too. `CorrectionsExact` judges ERASEs under faults. The simulation has none.

By hand, six ERASEs ran on real processes under three writers and three readers of mirrors, views, searches and rollups. Four were followed at once by a kill of one node, of another, of all three, or a 5 s outage of the store.
`erased` took 12 to 29 s, no file had the marker, and none of 24,079 reads was wrong. A backup taken while an ERASE was pending was restored, showed none of its rows, and reached `erased`.
