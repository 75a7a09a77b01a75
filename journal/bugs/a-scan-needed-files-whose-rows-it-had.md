# A scan needed files whose rows it had read from the log

**Found by** a developer (a model), in [a test that deleted every cached file](a-test-expected-a-read-to-fail-that-could-succeed.md) while the store was down and a node was dead.

**How it showed.** A read of recent rows got `UNAVAILABLE`, though all of them were in the log's window.

**Cause.** Such a scan reads the window from the log, and the rest from the oldest remembered version that has it. Few versions are remembered, so that one may also have seals from within the window.
The scan opened those, though it wanted none of their positions.

**Fix.** A scan skips files whose bounds on `_partition` and `_position` meet none of its ranges.

**What is left.** The bounds are one rectangle. A seal of several partitions whose positions are far apart seems to reach back beyond the window, and is still needed. It takes an outage, and the loss of both cached copies of that file.
Remembering every version would mend it, but nothing bounds the heap for those. Positions for each partition in each file's entry would too, at 2,000 entries a file.

**Cost.** None known.

**Tests.** `ScanRecoveryTest.anOlderVersionsFileIsNotNeededIfItsBoundsLieInTheWindow`, and `expectedFailureALostFileWhoseRowsAreAllInTheWindowFailsTheScan` for the rest.
