# `load --create` kept megabytes for each later file

**Found by** an independent tester (a model), on file loading.

**How it showed.** 300 Parquet files of 1.1 MB ended the command with `OutOfMemoryError` on a heap of 512 MiB.

**Cause.** The survey of every later file was kept until the table was made, and with it the closed reader and its buffers.

**Fix.** Each survey is reduced at once to the types that each column fits, and equal columns are kept once. Dropping only the reader would have left kilobytes for each column of each file. It costs nothing.

**The same kind.** The Parquet reader copied each 2,048 rows to the heap at once, whatever their size. It now takes 4 MiB at a time, though DuckDB still holds them all outside the heap.

**Tests.** `WholeFilesTest.aTableIsMadeFromMoreFilesThanTheHeapHolds` and `aParquetFileLoadsAlthoughTheHeapCannotHoldOneOfDuckDbsChunks`.
