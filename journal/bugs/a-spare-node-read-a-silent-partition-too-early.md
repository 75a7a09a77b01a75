# A `stale_ok` read on a spare node could be 4 s staler than on another

**Found by** a tester (a model), by reading.

**Cause.** Such a read takes a partition that does not answer at the durable boundary that its node knows. A [spare node](../spare-nodes.md) asks for commits only every 4 s, until it reads the table.
The read woke it, but did not wait for the answer.

| Option | Verdict |
|---|---|
| Spare nodes follow every commit | Gives up what makes them cheap |
| Read the store's pointer whenever a partition is silent | Adds a request to every such read on every node, and a wait in an outage |
| **After a rest, ask the parent once, and wait for that only if a partition is silent** | Chosen. It runs beside the questions to the leaders, within the same 300 ms |

The poll is held if there is no news, so this one names no known version. That costs one whole root, and needs no new message.

**Tests.** `VersionTrackerTest.aSpareNodeThatRestsLearnsTheLatestVersionWithOrWithoutTheStore` and `CutChooserTest.aSilentPartitionIsReadAtTheBoundaryThatASpareNodeHasYetToLearn`.
