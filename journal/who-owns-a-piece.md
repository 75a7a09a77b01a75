# Who owns a piece of a view or index

**Problem.** A leader makes one piece for all its partitions in each step, or 2,000 partitions would mean 2,000 tiny
aggregations ten times a second. Leadership then moves partition by partition, so a piece soon belongs to no leader. It must
still be found after a failover, a restart or a restore, and no row may count twice.

**Options.** The first three were only reasoned about.

| Option | Why not |
|---|---|
| Keep the partition in each partial, so that a piece can be divided | A tenth of the meter rows come from another collector's meters: 1.8M rows a minute spread over 4M pairs of feeder and partition. The view would be about a thousand times larger than its 2,000 groups a minute |
| Each node keeps and answers from its own pieces, with no shared record | After a move the old and new leaders overlap. The coordinator would learn that only from their answers, and would have to throw one away. A dead node's history would be computed again |
| Every node updates one manifest by conditional PUT | Works for 3 nodes. With 300 saving every 15 s and 100 ms for a round, most attempts would lose |
| **One manifest, with edits batched by the table's committer** | Chosen |

It is the table's own design again: a boundary, shared immutable files below it, and leaders above it. One check, that a range
starts at the boundary, refuses both overlaps and gaps. The coordinator hands out disjoint work, so answers cannot overlap.

**What we nearly got wrong.** The first sketch saved a piece as soon as it was old enough. But pieces hold replicated rows, and
a restore from the store loses those that are not durable. A saved piece would have kept them in the view for ever. Only pieces
within the durable boundary are saved. The price is that a chain holds 15 to 30 s of pieces, which in a burst must lie on disk.

**Reads had a stall of our own making.** A node that merges pieces drops the inputs from its cache. A coordinator with the older
manifest then asked for them, and the node would fetch them back from the store in the middle of a query. Now a node that finds
its share of a plan stale returns its manifest and reads nothing. We found this by reading the code after a run showed view reads
with a p99 of 600 to 750 ms beside key lookups at 110 to 180 ms; the machine was too busy to prove that it was the cause.

**A test of damaged pieces found a gap.** When a piece is lost, the manifest starts again from nothing. Leaders learned manifests
only from their own commits, so an idle one never heard, and reads of its partitions stayed raw. It now reloads when a read
shows that the coordinator has a newer boundary.

**That the fault test can fail** was checked by breaking the code three ways: saving rows that are not durable, using pieces that
pass the cut, and leaving out the bucket across a retention floor. It caught each.

**Measured** on three nodes with 30M rows, on a shared machine at a load of about 60 on 32 cores:

| | |
|---|---|
| Lag at 600,000 rows/s, p99 | 123 ms for views, 103 ms for the index |
| Backfill of a latest-reading view over 21M rows | About 7 s |
| After losing every disk | All stages current, with 4 KB of pieces made on the node that was checked |
| `stale_ok` view reads with one node frozen | 1.1 s for the first, then 15 to 24 ms, against 17 ms before |

Two later runs at 480,000 rows/s, with the machine's load at 140 to 160, had a view lag p99 of 2,038 ms and 254 ms. We did not find
the cause of the first. `piece_catch_ups_total` was added to tell a fall back to files from a starved thread, and stayed 0 in the
second. An idle cluster at a load of 45 answered a view read in 12 ms (p99 20 ms), of which serving pieces took about 1 ms of CPU.
None of this has been measured at the full burst rate or on a quiet machine.

**Handing over.** At first a node that lost one partition made its whole chain again, up to 30 s of rows, which is our best guess at the
lag of 2 s above. Now it keeps the chain and saves it at once, while the new leader waits up to 5 s before saving that partition. So
each should redo only the second or two since the move. Sealing at a move also matters to `durable`: the new leader used to start the
15 s interval afresh for rows that had already waited, which would explain a lag of 24 s seen after a restart. Both causes were found
by reading, and neither gain has been measured. A second chain for gained partitions would redo less still, for much more code.

**What it costs.** A handover that runs out, as when the store is down, still costs the whole chain, and until the save a view's reads
compute the old leader's unsaved ranges from raw rows. Each writer merges only
its own pieces, so a group is stored once for each node, and the manifest grows with the number of nodes. It has not been run
beyond three.
