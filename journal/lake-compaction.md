# How eagerly to merge

**Problem.** A lookup of one key's last five minutes opens every file that overlaps them. At 1.2 million rows a second
that is about 330 fresh files. Each rewrite costs CPU in proportion to the rows, so the question is how many rewrites buy
how few files.

**Method.** `MergeModel` runs the real policy on made-up files for 30 simulated minutes. A merge takes 0.5 s plus 1 s for
3 million rows. Each cell is rewrites of each row, and the mean number of files that overlap the last five minutes.

| Load | Fan-in 4 | Fan-in 8 | Fan-in 24 |
|---|---|---|---|
| 1.2M rows/s, 1.1 files/s, 8 bytes a row | 2.0, 27 | 2.0, 20 | 1.0, 35 |
| The same at 25 bytes a row | 2.0, 33 | 1.0, 35 | 1.0, 35 |
| 0.3M rows/s, 7 files/s (durable writes), 14 bytes | 4.5, 18 | 2.9, 21 | 2.0, 34 |
| The same with a 14-day backfill of 2.5M rows/s | 2.3, 22 | 2.1, 28 | 2.0, 54 |

Fan-in 8 is the default. The aim was 10 to 20 files, and it is missed for wide rows: five minutes of them are 9 GB, which
is 18 files even at the full 512 MiB. On a real cluster at 0.3 of the benchmark's rate, on an overloaded machine, large
merges took about 0.2 CPU-seconds for each million rows written, and sealing 0.5.

## Steps that led here

- *Fixed levels* (only reasoned about). Fresh files range from 1 row to a million, so a level says little about size.
  Grouping by size, and merging only when the largest input grows severalfold, bounds the rewrites for any mix.
- *Old days at fan-in 24.* The backfill was rewritten 2.9 times. At 100 it is 2.1 times, for about 1,000 small files in old
  days, which recent queries never open.
- *Always splitting by day at the first merge* (only reasoned about). Forty small files that span two years would become
  700. So a merge splits only when it leaves about 50,000 rows a day.
- *A wrong guess about size.* The policy was tuned for 8 bytes a row. Real sensor rows take 25, so eight fresh files already
  counted as settled, at 220 MB, and 48 files overlapped. Letting them wait for the full target gives 35 for the same one
  rewrite.
- *Making every fresh merge of that size wait* made other loads worse: 26 became 47 files under a backfill with large
  seals, and 54 became 147 at fan-in 24. Now only merges of large files within one day wait.

A quiet group is tidied at 50,000 rows for each second of quiet. That rewrites a trickle often (8.6 times at 200 rows a
second), which is cheap, and it keeps such a table at about four files.

## Rewriting less under a backfill, and with 300 writers

A profile of `halyard-burst` put merges at about a tenth of all CPU after 40 s, when each row had been rewritten 0.9 times. The model
said that this would grow to 2.1. Rows of an old day cannot reach a settled file in one rewrite: 14 files of 128 MiB need 1.8 GB of
input, which is 40 s of the burst and 300 fresh files for every lookup. So the second rewrite stays, but need not happen at the peak.

| Model, 16 or 25 bytes a row | Rewrites during the load | In all | Files in the last 5 minutes |
|---|---|---|---|
| Backfill of 330 s, as before | about 2.1 | 2.1 | 28 |
| Splitting merges wait for 32 files, and old days for a pause | 1.94 | 2.26 | 62 |
| The same, with the bug below fixed | **1.07** | 2.00 | 62 |
| The same for 30 minutes, so that days reach 100 files | 1.84 | 2.00 | 63 |
| 300 writers, 1.2M rows/s in 20 files/s, fan-in 8 | 2.79 | 2.80 | 57 |
| The same with a fan-in of a quarter of the nodes, up to 32 | **1.99** | 2.00 | 73 |

The price is twice as many files for a lookup during a backfill. We reckoned a file at 60 microseconds, so 0.1 cores against 0.6
saved; that was not measured. A benchmark that stops at the end of the burst does not see the deferred rewrite, which is still paid.

- *The bug.* The newest day counted as recent, and was taken from the files that were free to merge. Whenever today's were all in a
  merge, yesterday became the newest, then the day before, one each round. The newest day now comes from the manifests.
- *The model was too tidy.* In a real burst the old days came due well before it said. Its files were all of one size. Real ones vary,
  so the largest was often not due, and a merge that left a file out did not wait. With uneven files the model gave 1.62 rewrites, and
  1.07 again once the wait was judged on all the files.
- *Merging only a node's own files* (only reasoned about) saves fetching two thirds of the input on three nodes, about 0.1 cores, and
  triples the waiting files, which costs about as much.
- *Joining row groups without sorting* (only reasoned about) is nearly free, but a lookup then reads a page for each input for ever.

**A tenth of all rows were sealed twice.** The first load of a billion rows sealed 1.10 billion, and the burst lost 39 seals of 435. We
suspected reordered messages, and then the store's slow answers. In fact the sealer forgot a committed seal at once, and the log heard of
it a moment later on its own thread. A seal taken in between started too early, and was refused with all behind it. Seals now start
at the catalog's ends.

## Half an hour under load

The first run of 30 minutes had a twentieth of `halyard`'s rate, on an overloaded machine, and showed only that files level off. The second
had the [full rate of rows](runs-history.md#half-an-hour-under-load). Its first attempt, with the workload's own 45,000 batches a second, fell behind
by 33 s in five minutes. The nodes were 60% idle and refused nothing, so we blamed the generator's tunnel and made batches larger, which cured it.

Its audit scanned 55 GB that were mostly not cached, and the nodes ran up to 13 tasks at once where 6 were meant. Every task was slow, since
the stores were, so every task was hedged. A task of a large scan is now hedged only on a node that has none of its own waiting.
