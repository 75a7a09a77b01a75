# A test expected a read to fail that could succeed

**Found by** the test run that refused the first candidate for 0.5.0.

**How it showed.** `OutageReadsTest` takes the store down, kills the writer of a table's one file and deletes that file's other copies. It then expects a scan to get `UNAVAILABLE`. Once, the scan was answered.

**Cause.** The test. A scan that cannot read a file falls back on an earlier version of the table. The inputs of the last merges were sometimes all still in the survivors' caches, depending on which nodes had written them.

**Wrong guesses.** That the log still had all rows: it cannot, with 24 MB of them and a window of 2 MiB. That slow inserts give every seal a second copy: three such runs passed.
With a read after each insert, which has its files copied at once, one run in five was answered, and with the right sum. After all cached files of the table were deleted, that run and the four others were refused.

**Fix.** Before the scan that must fail, the test deletes all cached data files. Its assertions, and its scene up to there, are unchanged.

**A first version went further, and found something.** It deleted them before the reads of recent rows too. Once, at a load of about 70 on 32 cores, one of those reads then failed for a minute: it fell back on an earlier version's small seals, whose copies were gone.
So recent rows can depend on cached files, and not on the log alone. That is [a bug of its own](a-scan-needed-files-whose-rows-it-had.md).
