# After a restore, a cut whose rows all survived gets `POSITION_LOST` (open)

**Found by** a new independent tester (a model), on the core.

**How it shows.** Every row is durable. A partition gets a new epoch while the store is down, or its table is a few seconds old, and a query returns a cut. After the loss of all disks every row is back,
but `at`, `after` and `since` with that cut get `POSITION_LOST`. No row is lost and none is wrong, but a follower has to start again from an earlier cut.

**Cause.** The cut names an epoch's start record, which has no rows and becomes durable only with the next seal. That position does not say which rows lie before it, and the log that knew is gone.
So the restored cluster cannot tell this cut from one that did lose rows, and calls both lost.

**Not fixed.** No code was tried. The information has to be in the token, and we saw two ways to put it there:
- A cut could name the last row's position instead. But mirrors and kept rollups notice a loss by the epoch of a fresh position, and cuts would fall below watermarks unless those changed too.
- A token could carry the last row's position beside each start record. That changes its format, and every answer that gives positions: cuts, watermarks, trips and mirrors.

The second looks sound, but there was no time to build and test it.

**Test.** `RestoredCutTest`, which expects the failure.
