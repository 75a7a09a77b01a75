# No single clock deletes an outside reader's files

**Problem.** An independent tester (a model) put the committer's clock two hours ahead for 15 s. A table that pyiceberg had loaded 85 s before lost its files.

Reading every use of the wall clock gave four ways for one node to do that:

| Clock | Did | Now |
|---|---|---|
| The collector's | Ended reader leases | A lease ends once a majority of up to five clocks each says so |
| The publication sweeper's | The same, for position deletes | The same rule |
| That of the node that granted a lease | Dated it so that right clocks saw it as over | It is also dated by each of the first majority to answer. Right clocks share one entry |
| Any commit's | Expired the snapshots behind the tag `stable`, or dated a new one too early | Only `RotateSnapshots` does either. It ends by a time that a majority has reached, and dates by one that it has not passed |

Retention and dropped tables already asked a majority. The other deletions go by monotonic clocks.

**Options that lost**, by reasoning. Monotonic time alone starts again with each committer, so failovers would keep garbage and hold up an ERASE for another hour each time.
Dating a lease by the median needs all answers, so a paused node would add 2 s to every load, and with one node down of three there is no median.

**Cost.** A load takes one more round trip between nodes. The tag's move can take a commit of its own, every 15 minutes. Leases do not end while a majority is silent.

**What is left.** `backup` talks to no node, so it dates its lease by its own machine. If that is wrong, the backup can fail.

**Tests.** `WrongClockTest`, and `CommitPlanTest.theStableTagGoesOnMovingAfterOneCommitUnderAWrongClock`, which now also checks a clock that is ahead.
