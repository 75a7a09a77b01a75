# Rolling up simple views without DuckDB

**Problem.** In the `halyard` burst, head-ends send readings up to 14 days old. One node's step of 85,000 such rows has 78,000
groups, so nothing shrinks until 15 s of steps are merged into 870,000 groups. Every row is grouped twice and ordered once.

**How we knew.** A loop over `ViewKind.build` and `merge` with steps of the three shapes, counting the whole process's CPU. The
machine was shared, at a load of 13 to 20 on 32 cores, and runs differed by up to a third.

| CPU for each input row | Late rows: build | Late rows: merge | Sensors (40,000 rows, 220 groups) | Meters (9,600 rows in 1,200 batches) |
|---|---|---|---|---|
| DuckDB, 3 threads | 645 ns | 211 ns | 220 ns | 688 ns |
| DuckDB, 1 thread | 440 ns | 144 ns | 150 ns | 653 ns |
| The same without `ORDER BY` | 160 ns | | 135 ns | 562 ns |
| Radix sort, adding results one value at a time | 214 ns | 129 ns | 30 ns | 49 ns |
| Results in arrays, looping over each group's rows | 107 ns | 114 ns | 33 ns | 83 ns |
| **Results in arrays, looping over rows in order** | 108 ns | 86 ns | not run again | not run again |

At the burst's rates the second line comes to about 1.8 cores of a budget of 8, and the last to about 0.55.

**Wrong guesses.** We expected DuckDB to cost about 100 ns a row and the first radix version about 50. In that version the sort
was a tenth of the time; half went to fetching each group's rows and handing values to the column builder one by one. Looping
over a group's rows still stalled on cache misses behind a branch that depends on the group's size. Reading rows in order and
scattering into the groups is both simpler and faster.

**Why a second implementation is acceptable.** `SortedRollup` is chosen by looking at the SQL that DuckDB would run, takes only shapes
on a short list, and declines at run time if the keys do not pack into 63 bits or a sum could overflow. `ViewKindTest` compares
both paths with the plain definition. It also saves a statement in every read, for the rows that no piece covers yet.

**One core, two ways to find groups.** Scans had a Java rollup of their own, by hashing, written at the same time. We hoped to keep only
one, and ran both on both jobs (`RollupMeasurements`: thread CPU, median of 41, at a load of 140 on 32 cores; ranges are over all runs).

| CPU for each input row | Hashing | Sorting, before | Sorting, on the shared core |
|---|---|---|---|
| A scan: 1M rows in 440 groups | 11 to 17 ns | 22 to 46 ns | 42 ns |
| Late rows: 85,000 in 78,000 groups | 217 to 378 ns, unordered, with fresh tables | 33 to 56 ns | 69 ns |
| Merging 100,000 partials | Could not: no 128-bit inputs | 25 to 51 ns | 60 ns |

Each wins its own job by two times or more, so both ways of numbering groups stay: `Groups` and `RadixGroups`. All else is now written
once: the description (`Rollup`), loading columns (`Values`) and the aggregates (`Measures`). The commit "Share one core between the two
Java rollups" removed `view.RadixRollup`, `Lane` and `Fold`. It has a price: run back to back, late rows took 69 ns against 45, and
merges 60 against 37. We guessed that writing results one value at a time was the cause; writing them in bulk won back only a part
(it had been 74 against 33), and we did not find the rest.

**Only reasoned about.** Leaving steps unordered would save the sort, but then a read of the last 30 minutes would scan every
late row of the last 30 s. Merging large steps in tiers before saving them would group each row twice more for no gain, so only
small ones are. Storing sums in 8 bytes where they fit would cut a partial from 36 bytes to 24 or 28; in a full burst each node
writes some 37 MB/s of short-lived pieces, going by a run at quarter scale.

**Later: the file cost more than the sort.** In a profile of the whole burst, two fifths of a step went to writing its piece to a file
that lived ten seconds, mostly in the kernel's allocation of pages. Unsaved pieces now lie in recycled slabs, without checksums or a
footer. The heap was only reasoned about: the collector would copy some 350 MB again and again. Keys that lie close together, as in live
rows and in merges, are now ranked by a bitmap instead of sorted. In profiles at 0.7 of the burst on a shared machine, building views went
from 0.31 cores to 0.18 and merging them from 0.15 to 0.06, though the second run had an eighth fewer rows.

`PieceMeasurements`, which includes writing the piece, gives 18 ns for a live row, and for a late one 57 in its step and 43 in the merge
(at a load of 13). The floor of 20 is met only for live rows. No part of the rest is over a fifth. A late row is still written as 36 bytes
and read back; keeping steps as packed sorted words might halve that, but would be a second kind of piece.
