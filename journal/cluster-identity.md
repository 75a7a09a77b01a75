# A restore asks whether the old cluster lives

**Problem.** Nodes that a restore had replaced went on acknowledging `durable`, and 10 of 10 such rows were lost. It happened to
paused nodes, to old disks that came back, and when a second cluster was pointed at a live bucket. The pointer's incarnation stopped
their commits, but not their reads: they adopted the new incarnation's version, and its epochs, 20,000 higher, passed every wait.
Separately, a node with a mistyped prefix joined, and committed files that no other node could read.

The first fix is small: a catalog takes no version of a later incarnation. The rest keeps a live cluster from being replaced at all.

**Telling a dead cluster from a live one.** Only the last option was built; the others were reasoned about.

| Option | For and against |
|---|---|
| Compare the voters' addresses | Free and immediate, so it is used as well. But two copies of one deployment file have the same addresses |
| A heartbeat object with a time | Wall clocks would decide |
| A heartbeat object, watched for a change | One PUT every 2 s is 1.3 million a month on an idle cluster. At one a minute, every restore waits for minutes |
| A claim in the record, which a live leader erases | No periodic PUT, and the leader has to read the record periodically anyway. Raising the incarnation under the claim's ETag leaves no gap between looking and acting |

The price is 1.4 million GETs a month, and 18 s for each restore: 5.5 s for the claim and 12.8 s for the leases. A cluster with the same
addresses that has no leader, or no store, for those 5.5 s is taken for dead.

**Proving the store.** Finding the cluster's ID in the record was the first idea. A copy of the bucket passes that, and at a first start or a
restore there is no ID to compare with, so a leader with a mistyped prefix would found an empty cluster. Having the leader read a probe
fails where the leader is the mistyped node. A majority of voters reading the probe needs no ID and no leader, so it can come before Raft
starts, and a mistyped voter never leads. The price is that a node with an empty folder cannot join during an outage.

**What the simulation found.** On its first run, seed 7 had two clusters serving as incarnation 2. Both had read the same record and
computed the same successor. The loser of the conditional PUT read back, found exactly the bytes that it had sent, and took them for its own.
The raised record now keeps its writer's random claim until the incarnation has started.

## All the old disks came back

The checker later put back every disk from before a restore. Those nodes elected a leader, which registered them and granted leases for the
seven seconds until its first read of the record had been acted on, and one write was acknowledged as `replicated` and lost. Reading
the record "at start and periodically" had been built as a step beside serving, and not before it.

Making every new leader look first would make failovers wait for the store. A leader now waits only if its own node has no lease
and its last look began more than a lease ago. That is so after a restart or a long pause, and never in a failover. It also closes the lease that a cluster
which had been paused as a whole could still grant itself. A store that is known to be down ends the wait, so an outage blocks no restart.
