# `load --create` kept megabytes for each later file

**Found by** an independent tester (a model), on file loading.

**How it showed.** 300 Parquet files of 1.1 MB ended the command with `OutOfMemoryError` on a heap of 512 MiB.

**Cause.** The survey of every later file was kept until the table was made, and with it the closed reader and its buffers.

**Fix.** Each survey is reduced at once to the types that each column fits, and equal columns are kept once. Dropping only the reader would have left kilobytes for each column of each file. It costs nothing.

**Test.** `WholeFilesTest.aTableIsMadeFromMoreFilesThanTheHeapHolds`.
