# A test expected a read to fail that could succeed

**Found by** the test run that refused the first candidate for 0.5.0.

**How it showed.** `OutageReadsTest` takes the store down, kills the writer of a table's one file and deletes that file's other copies. It then expects a scan to get `UNAVAILABLE`. Once, the scan was answered.

**Cause.** The test. A scan that cannot read a file falls back on an earlier version of the table. The inputs of the last merges were sometimes all still in the survivors' caches, depending on which nodes had written them.

**Wrong guesses.** That the log still had all rows: it cannot, with 24 MB of them and a window of 2 MiB. That slow inserts give every seal a second copy: three such runs passed.
With a read after each insert, which has its files copied at once, one run in five was answered, and with the right sum. After all cached files of the table were deleted, that run and the four others were refused.

**Fix.** The test deletes all cached data files, as its name had claimed. Its assertions are unchanged, and the recent rows must now be read with fewer files at hand.
