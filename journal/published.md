# Publishing a table with dead rows

**Problem.** Files hold every row that was written, so the REST catalog refused a table with a key or a DELETE.

## Where the deletes lie

Only the last of these was built.

- *In the table's own versions.* Each merge would have to move them to its new files, and each seal would add rows whose losers are not listed yet. Either `durable` waits for the resolver, or most versions are wrong.
  Every reader of manifests, and backups, would have to learn about them too.
- *Equality deletes.* They need no row numbers, but they hide rows by the order of commits, and a winner goes by its version. They also copy keys, which an ERASE would have to scrub.
- *Rewritten files.* Earlier cuts need the dead rows, so the table would be stored twice.
- *A snapshot beside one pinned version.* It shares that version's manifests and its loan. No commit changes, and all of it can be made again.

## When it is made

A publisher on a timer would have a watermark of its own. But every keyed table would then pay for reading each new file, a quiet one for five more PUTs in each period, and a reader could lack a row that was acknowledged as `durable`,
which it cannot on a plain table. So the catalog publishes when it is asked, and answers only with a version at least as new as the call. The watermark of `published` is thus that of `durable`: it says what any
load will have, and not that its delete files exist yet. A wait makes them.

The price is that the reader waits for the round, and gets an error, not an older snapshot, if the round fails.

## Results

One run, with three nodes on eight cores that other work kept busy. The table had 4 million keys over four days, and 12% were corrected.

| Load | Data files | Position deletes | Seconds |
|---|---|---|---|
| The first | 23 | 480,000 | 5.2 |
| After all files were merged | 4 | 480,000 | 1.2 |
| After one correction | 5 | 480,001 | 0.24 |
| At once after a DELETE of a third of the rows | 5 | 1,815,307 | 11.5 |
| At once after a backup was restored to another prefix | 5 | 1,815,307 | 25 |

The slow ones were not profiled. The guess is that they looked up dead rows which the resolver had not listed yet.
After the DELETE, pyiceberg and Spark 3.5.5 with Iceberg 1.12.0, vectorized or not, gave the count and sum that SQL gives. In another table, 140 batches each replaced all 5,000 keys, and each of 33 loads meanwhile showed exactly one batch.

## What went wrong

The first delete files had pages of 8,192 rows, and the encoder takes 4,096. Every test passed, since none had more than 1,000 dead rows in a file. The first run with 4 million rows found it: the load waited while the round failed again and again.
`PublishedTest` now deletes 300,000.

## Left

- Each round writes all delete manifests and the list of checked files again, and one that fails starts from the first file. Nothing was measured with thousands of files.
- A list of dead rows has one range of times, so corrections that are scattered over history make a round read all the files between them, on one node.
