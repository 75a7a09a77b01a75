# Runs: views and search, at release 0.2.0

[Views and search](../docs/views-and-search.md) says what they do. [Gaps and loans](gaps-and-loans.md) explains the stall below, which 0.3.0 addresses.

## In the burst

Three nodes on 18 cores of an idle 32-core machine, with their folders on a RAM disk, in one run of 60 s after 50 s of warm-up:

```sh
bench/time-searches --after-rows 10100000 --seconds 25 &
TMPDIR=/dev/shm bench/measure halyard-burst --preload fault_notes=10000000 --warmup 50 --seconds 60 \
  --node-cores 0-17 --load-cores 18-31
```

| At 4M rows/s, with 10 million notes, in ms | p50 | p99 |
|---|---|---|
| Lag of the index | 81 | 103 |
| Lag of the views | 82 | 1,831 |
| A view's last 30 minutes of one group | 14 | 1,764 |
| From a note's write until a search has counted all notes with one of its words | 31 | 150 |

In that run one view stalled for 2.8 s. The single searches below ran during the warm-up, 23 times each.

| Search | Hits | Count: median, longest | Ten best, with snippets | Ten latest |
|---|---|---|---|---|
| A rare word | 4,188 | 14, 79 | 16, 100 | 11, 51 |
| A common word | 1.1M | 16, 88 | 28, 318 | 16, 70 |
| The commonest word | 7.5M | 40, 87 | 101, 278 | 40, 246 |
| Two words | 99,936 | 23, 222 | 30, 92 | 14, 46 |
| Those as a phrase | 636 | 18, 57 | 20, 77 | 14, 55 |
| A phrase of the second and third commonest | 402,108 | 117, 372 | 186, 602 | 36, 187 |
| A prefix | 110,543 | 19, 49 | 28, 102 | 16, 200 |
| One edit | 173,880 | 24, 203 | 39, 173 | 17, 290 |

## A year of a view

On a small cluster on a shared machine, reading 30 minutes of one group took 11 ms at the median from a view of a year (5.3M groups), and
the same from a view of an hour.

## A frozen partition

With one partition of 2,000 frozen, `FrozenPartitionMeasurements` took 210 samples of each state on the others, on a shared machine:

| In ms, p50 and p99 | Wait for the view | `stale_ok` read |
|---|---|---|
| Nothing frozen | 61, 104 | 14, 49 |
| Its view work frozen | 66, 105 | 10, 41 |
| The whole partition frozen | 67, 101 | 10, 69 |
| The same, with rows that are not durable | 57, 100 | 13, 53 |

Each node's first `stale_ok` read after a whole partition freezes takes 300 ms more, to find that out.
