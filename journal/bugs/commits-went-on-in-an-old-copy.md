# Commits went on in a store that had gone back

**Found by** an independent tester (a model), on the fixes of identity, store and backup.

**How it showed.** A store went back while the nodes were down, and lacked rows of one partition of six. `system.failures` named the table, yet 14 of 18 later writes became `durable`
in the old copy, so that neither store was whole. If it went back under running nodes, nothing named it, and `replicated` writes were acknowledged without end.

**Cause.** [The guard](238-nodes-served-on-an-old-copy.md) was each leader's own, and needed an answer to its seal. The committer took the other leaders' seals. One that
knew a later version than the pointer's took that for a race, and retried without answering.

**Fix.** The committer is the guard. It refuses every commit if a fresh pointer is behind the version that it knew before the read, or leads to fewer records than its node has seen.
That count is on each node's disk, never falls, and lasts for one incarnation, so a restore can go on from an old copy. Leaders whose seals are so refused refuse writes.

Having the leader with the gap tell the committer was rejected: after a restart the other leaders' start records would be committed first. Comparing the saved version numbers was
too, since a copy that lacks only a compaction would stop its table.

That left four holes. A committer whose folder was new, or that had been down, had no higher count. The controller's own writer, which enters a definition when the committer will not, had none at all.
A table that the copy lacked altogether took `replicated` rows. And, as a developer (a model) saw while reading, the collector of a running committer could delete files that only the old copy still needed.

So every writer now asks each running node for its count before it writes, and the committer's finding, a missing pointer included, reaches all nodes with the table's versions. That replaces
the leaders' matching on an error's words. The collector checks the pointer first. A definition that such a table cannot take no longer holds up all other DDL: its committer enters it later.

Stopping every table when one has gone back was rejected, since one bad pointer would stop the cluster. Tables share no objects, so an operator can put back just those that are named.

**Cost.** Each node writes another 24 bytes for each version with new records. A committer makes one small call to each run of each node, and waits for one that is silent and not yet counted as down.

That wait was 2 s at first, and ended at once if the call failed. A developer (a model) saw, while reading, that a witness which was busy, still starting or behind a broken link then went unheard.
Now the writer asks again for as long as the controller counts the node as running. Waiting without end, as the sweeper does, would stop `durable` where only the controller reaches a node,
so it gives up after 10 s, once for each run. Without the controller a dead node shows as running, so there the 2 s stay. The Iceberg catalog waits in the same way at each request.

**What is left.** If every node that saw the lost commits is down, outlasts that wait or has lost that count, nothing in the cluster knows of them. On six processes: three were killed, the other three committed and were killed,
the store went back, and the first three started and made rows `durable` in it.

A fix was built and undone: a writer committed only once most replicas of every partition had given their count. That stopped the scene above. But with a sound store and two nodes of six killed, the two tables
that got a new committer took no `durable` row in any partition. Without it, 10 of 14 writes to each passed. So an ordinary fault broke the promise that a wait depends only on its own partitions, for the sake of a store that loses what it acknowledged.

No rule gives both. Take two groups of nodes, each with a quorum of some partition, and only the first with the voters. To the first, these look the same, on its disks and in the store:

1. The second group died, and committed nothing.
2. The second group was cut off, committed and died, and the store then lost those commits.

It must commit in the one and must not in the other. Only forbidding commits without the controller's quorum would tell them apart, and partitions must work through its loss. Lost disks defeat that too.

**Test.** `OldCopyTest`. Its `expectedFailure` method shows what is left. That is a known issue without a fix: a commit that nobody recalls looks like one never made.
