# Small batches that filled different columns ended every leader

**Found by** two independent testers (models), on the log and on the lake.

**How it showed.** 3 MB of writes to a table of 500 columns, each of 40 rows in one column, were acknowledged. At the seal the leader ran out of
heap, then its successor, and so again after each restart.

**Cause.** A write leaves out its null columns, and a slice was bounded by those small sizes. `TinyBatches` then copied all of a slice's small batches
into dense ones with every column. Nothing bounded the slices that were in memory at once either.

**Fix.** Two shared pieces came first. `Steps` cuts batches by what they take once decoded, down to one row, and `MemoryPool` is one reservation
for all of a node's work in flight. A seal now reserves each slice there. `TinyBatches` measures a run before it copies it, and leaves
the batches as they are when the copy would not fit its allowance.

The first plan was to count every column of every row in a seal. That bounds the heap, but gives a sparse table row groups of 5,000 rows,
and a footer of 700 bytes for each column of each. The heap would have gone to footers. So a seal counts the columns that each batch has,
and a quarter of a byte for each that it lacks.

**Cost.** A slice now includes its sorting arrays and three copies of its text, so by that count it holds about a third to a half fewer rows of
an ordinary table, and a merged file's row groups overlap a little more. Seals, merges and views wait for one another when the pool is full.
None of this was measured.

**Tests.** `LeastHeapTest` seals and merges seven shapes side by side in a process with 144 MiB of heap, and compares every value (this one is `SPARSE`). `StepsTest` and `MemoryPoolTest` cover the shared pieces.
`LeastHeapTest` needs the new classes, so it was not run against the old code. A cluster that 0.3.0 had left crashing on sparse, tall and
skewed rows, with a bad value in a dropped column, came up and drained with every row.
