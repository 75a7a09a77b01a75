# One clock jump froze the tag `stable`

**Found by** an independent tester (a model), on the lake.

**How it showed.** The committer's clock was a day ahead for one commit. The tag then stood still, so outside readers who used it got stale rows.

**Cause.** A snapshot's time never went back, and `History` took that time for the present.

**Fix.** A snapshot has its committer's time. The tag moves when that differs enough from the tagged one's, in either direction. Never going back had
also guarded against a slow clock, so a kept snapshot now expires only by a later one whose time is not before its own, unless its own
lies in the future. Writing the present time over times in the future was simpler, but a slow clock would then have expired them all.

**Cost.** Snapshot times may go back. Iceberg checks their order only within the snapshot log, which has one entry here.

**Tests.** `CommitPlanTest.theStableTagGoesOnMovingAfterOneCommitUnderAWrongClock`, with a clock a day ahead and a day behind.
