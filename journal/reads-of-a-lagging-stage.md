# Reads of a stage that is behind

**Problem.** A read computes the rows that its view or index has not reached. When a stage fell behind, each of 70 reads a second
scanned the whole backlog for itself, with the CPU that the stage needed. Letting such scans take turns had only damped that, and only
for views: nodes started cold into the burst were still behind after 55 s. Even a healthy read asked every node twice, once for
pieces and once for the last 50 ms of rows.

**Options.** Only the last was built.

| Option | Against it |
|---|---|
| Each read drives a step that ends at its own cut | 35 more pieces a second for each view. Cuts from different coordinators cross, so a step for one spoils the piece for another |
| Reads just wait for the stage | Our first plan, and wrong. A stage that is behind took all it could of every partition, so its next piece passed the waiting cut in the quiet ones. A view cannot use part of a piece, so the read would wait and then scan as much as before |
| Share one scan among the reads that are open | They differ in cut and filter, and the stage would still do the work again |
| **Steps end at the positions of the moments when they were due, and reads wait** | Chosen |

With those marks a piece is a slice of 100 ms however late it is made. A read waits for the marks that were due before it, and then
has at most two slices of its own to go through. So its cost no longer grows with the lag. A frozen or failing partition is in no
mark, and nobody waits for it.

The rest of a read became small enough for the leader to do in the same call. That removed the second round, and DuckDB from the
usual case.

**Three smaller things came with it.**

- A node compared every piece's 667 ranges with the cut, for some 250 pieces. It now subtracts from what its chain holds beyond the cut,
  newest piece first, and stops looking when nothing is left.
- A piece that could not be used used to spoil all later ones. Now it leaves a hole, which matters when a `stale_ok` read takes one frozen
  partition at its durable position.
- Any save by a node made the next read on every coordinator plan again, and the node sent its whole manifest to say so. By our sums,
  300 nodes save 20 times a second, and nearly every read would have been planned more than once. Nodes now make up for a plan that
  is some seconds old. On three nodes, replans fell from 115 to 9 in one run each, and were 73 in a third run whose disk stalled.

**A node that dies late.** Saved pieces never change, so a page can name the block at which any other node may go on. Unsaved ones
die with their node, and half of a piece's groups cannot be made from rows. The coordinator therefore holds back an unsaved piece's
rows until it ends. Holding back whole shares, as scans do, was only reasoned about: an unfiltered share in a burst has hundreds of megabytes.

**Measured.** Started cold into the full burst on an idle 32-core machine, the nodes had caught up after 20 s. The view's lag was
505 ms at p99 over the first 50 s; 48 reads waited, and 40 of some 4,500 scanned. Writes and scans became cheaper over the same
commits, so not all of that is due to the marks.

**What is left.** Reads do not wait for partitions in the catch-up, since a backfill can take hours. A stage that stalls for longer
than the hot window, about 1.5 s of a burst, lands there, and its reads then scan in turn until it is out.

That probably happened once in the run on 10 million notes: a view's lag reached 2.8 s while the index's stayed under 121 ms, and the
counters suggest a second of waits and then five of scans. We had no logs of it. Our guess is that slabs, which then came from an automatic
arena, ran into the JVM's limit on direct memory. They no longer do, and entering the catch-up is now logged. The full burst has not been
run on 10 million notes since. At 0.4 of the rate on a shared machine, 125 s had no catch-up and one scan, and a lag of 236 ms at p99.

A view read takes 11 to 14 ms at the median, so the target of 20 at p99 is far off. In that last run the cut took 3.3 ms and the nodes' part
4.7 to 6.4, with about 1.5 ms of CPU on each. Nearly half of that CPU goes to pieces and over a third to hot rows, with no single large item.
