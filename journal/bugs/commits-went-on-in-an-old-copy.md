# Commits went on in a store that had gone back (open in part)

**Found by** an independent tester (a model), on the fixes of identity, store and backup.

**How it showed.** A store went back while the nodes were down, and lacked rows of one partition of six. `system.failures` named the table, yet 14 of 18 later writes became `durable`
in the old copy, so that neither store was whole. If it went back under running nodes, nothing named it, and `replicated` writes were acknowledged without end.

**Cause.** [The guard](238-nodes-served-on-an-old-copy.md) was each leader's own, and needed an answer to its seal. The committer took the other leaders' seals. One that
knew a later version than the pointer's took that for a race, and retried without answering.

**Fix.** The committer is the guard. It refuses every commit if a fresh pointer is behind the version that it knew before the read, or leads to fewer records than its node has seen.
That count is on each node's disk, never falls, and lasts for one incarnation, so a restore can go on from an old copy. Leaders whose seals are so refused refuse writes.

Having the leader with the gap tell the committer was rejected: after a restart the other leaders' start records would be committed first. Comparing the saved version numbers was
too, since a copy that lacks only a compaction would stop its table.

**Cost.** Each node writes another 24 bytes for each version with new records.

**What is left.** A committer whose folder is new, or that was down during the lost commits, has no higher count, so only the leader with the gap refuses.
A table that the old copy lacks altogether is named for its missing pointer, but takes `replicated` rows, which stay in the logs as in an outage.

**Test.** `OldCopyTest`. **Expected to fail**, for what is left: its `expectedFailureOfACommitterThatHasNotSeenTheLostRows` and `expectedFailureOfATableThatTheOldCopyLacksAltogether`.
