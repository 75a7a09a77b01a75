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

## Half an hour under load

`bench halyard --scale 0.05 --seconds 1800` ran on three nodes at commit 0c5c62f: 135M rows at 75,000 a second, with all 27,192
answers right. Other work kept the machine's load average between 55 and 270, so the latencies show a trend at best.

| Minutes | 1 to 10 | 10 to 20 | 20 to 30 |
|---|---|---|---|
| Data files of `meter_readings`, sampled each minute | 10 to 24 | 13 to 27 | 15 to 27 |
| Data files of `sensor_readings` | 3 to 9 | 7 to 12 | 9 to 22 |
| Write-to-answer: median of the 5 s p99s | 55 ms | 75 ms | 71 ms |
| View read: the same | 72 ms | 86 ms | 85 ms |

The counts include the large files, which must grow with the data. A node's log stayed at about 513 MiB, and its resident memory at
1.2 to 1.3 GiB. The run was a twentieth of the full rate, so it says nothing about keeping up at that rate.
