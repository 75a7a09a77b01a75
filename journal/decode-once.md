# Decoding hot rows once, and what was done instead

**Problem.** A view's step, its mirror, the key index and a repeated aggregate each pin and decode the same hot rows. The plan was to copy the wanted columns once into
shared chunks, for 0.45 of the burst's 9 cores. The hot tier was also about to grow from a second to 15.

## The profile

Three tries at a fifth to a tenth of the burst, on four cores, were of little use: the compiler still had a third of the samples after two minutes. So this is the whole burst on 16 cores of a
shared machine, with async-profiler, from 68 to 90 s after the start. It carried only 3.2M rows a second, on 9 cores.

| Share of the nodes' samples | % |
|---|---|
| Compiler | 13 |
| Steps and merges of views; of the index | 3.5; 1.2 |
| Lookups and aggregates: files; key index; log | 1.5; 1.1; 0.8 |
| Mirrors, on both sides | 2.2 |
| Marking the heap, with the unloading of code and its entry barriers; the rest of the collector | 2.3; 1.1 |
| **All pinning and decoding of hot rows, by any reader** | **about 2.8** |

Nine decodings were counted right, and weighed wrong. A batch is already in columns, so decoding is a copy. What costs is a few cache misses for each batch and partition.

## Chunks

`HotRowsMeasurements` runs the readers on one node's share, without pinning, and takes the best of twelve passes. Its chunks are ideal: one for each 100 ms, with no positions, and every reader starts at an edge.

| ms of CPU a second | Meters in place | From chunks | Sensors in place | From chunks |
|---|---|---|---|---|
| Making chunks | | 7.1 | | 4.2 |
| View | 37.9 | 26.0 | 5.5 | 3.7 |
| Its mirror | 15.1 | 9.1 | 6.5 | 4.3 |
| Aggregate | 9.4 | 2.4 | 6.7 | 4.6 |
| Key index | 8.2 | 2.7 | 3.7 | 2.5 |

That saves 0.08 cores on three nodes, and perhaps 0.15 with the pins. It needs 115 MB a second of copies, and a second holder of rows that must follow epochs and schemas. **Not built.** It would pay with many views on one table.

Feeding a view's mirror from the view's pieces was only reasoned about. The mirror has 35 rounds a second and the view 10 steps. So each round would still read nearly all its rows from the log, or be stale.

## What was done

The figures are from that program, on meters, unless they say otherwise. The machine was shared, and times of the same code differed by up to a third.

| Change | By itself |
|---|---|
| The key index leaves out rows older than any lookup asks for | It grows by 1.9 MB a second, not 5.8. Over a long hot tier that is about 40 MB of a node's heap, not 110 |
| A view's step keeps its arrays and lends its blocks | 38 to 26 ms, and 51 to 4 MB of garbage, a second. Its arrays were just over the limit for keeping them, so each collection took them |
| A large piece's first 256 KiB move off the heap too | Not measured. By our sums, 40 MB less in the old generation |
| Steps of a row filter have under 4,096 rows | The aggregate's garbage fell from 4.7 to 1.9 MB a second |
| A column is touched in 32 batches before they are read | The aggregate fell from 7.2 and 7.4 ms to 5.6 and 4.9, and the mirror from 18.1 and 13.7 to 12.0 and 11.4 |
| A search first looks for its words as plain strings, in ASCII texts | 100 words without a hit took 0.3 to 0.6 µs, not 8 to 14, in a loop of its own |
| A lookup tests a page's keys before its other bounds | Half the garbage of a miss in `LookupMeasurements`. The time is within the noise |

**Lost:** skipping the miniblocks of a sorted key page by their sums ("Rule out pages by the key alone, and skip the miniblocks of a sorted page"). Unpacking was a quarter of a lookup's 20 µs in a file, and
summing and filling took just as long. A directory of each page's keys would save that quarter, for about 50 MB.

## The collector

Every third young collection began a marking cycle, with the heap under a third full. As we read it, G1 subtracts the young generation, up to 60%, and the reserve, [which we had raised to 25%](burst-tails.md), from its
threshold, and nothing is left. Each cycle paused for 17 to 49 ms to unload code, and then made every compiled method pass a barrier. `-XX:-G1UseAdaptiveIHOP` keeps the threshold at 45%.

At an eighth of the burst, a fixed 60% with at most 30% young gave 3 cycles in 150 s, against 14. But while the old generation lay just under the threshold, each large array began a collection of its own.

With 45% and the changes above, at that size, a node completed no cycle in 70 s where it had completed seven in 60, and the collector's workers fell from 3.8% of the samples to 0.4. That run also had the
log of blocks and more idle cores, so the shares are not ours alone. Cycles are still begun by large arrays and undone, and two of 14 collections still ran out of room. Not tried: a smaller young generation with this threshold.

**None of this was timed by itself in the whole burst, or over a hot tier of 15 s.**
