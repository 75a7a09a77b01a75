# A CSV answer did not say that it was stale

**Found by** a developer (a model), by reading.

**How it showed.** With `stale_ok`, HTTP gave CSV from an older position without a sign. So did the shell after `\csv`, although `sql` refused `--stale-ok` with `--format csv`.

**Cause.** Only JSON and Arrow have a place for `behind`.

**Fix.** The header `Tidewater-Behind` counts those partitions, and `sql` prints that on standard error in place of its refusal. Their list could outgrow a header.

**Cost.** None.

**Test.** `FrozenPartitionTest.theOthersGoOnAndOnlyTheLaggardIsNamed` and `BrokenStreamsTest.csvCountsThePartitionsThatWereReadAtAnOlderPosition`.
