# A file that was larger than the cache was never rewritten, in silence

**Found by** an independent tester (a model), on the operator's tools, from a lead of the tester of the lake.

**How it showed.** After `cache.max_bytes` was lowered, retention left 1.5 million removed rows in a file. The nodes fetched 5.4 GB for it in 90 s, and
`system.failures` was empty.

**Cause.** A merge leases each input whole. The cache refused with `OVERLOADED`, which the committer took for a busy worker, and tried again each second.

**Fix.** An input of over half the cache is copied to a scratch file beside it. A worker now answers with the reason when a merge fails, so that is
told from being busy: the merge is halved, and reported if it cannot be. From its third failure on it pauses for a second for each 4 MB.
Another merge's success no longer clears the report.

**Cost.** Such a copy takes disk beyond `cache.max_bytes` while the merge runs, as its output does.

**Tests.** `BoundedWorkTest.filesThatAreLargerThanTheCacheAreStillMerged` and `SetbacksTest.aLargeMergeThatKeepsFailingIsTriedSeldom`.
