# Gaps and loans: why views stalled

**Problem.** On three nodes, two of three bursts had a view lag p99 of 2.2 and 6.5 s. On 300 it was 31 s with no reads at all.

**How we looked.** Four nodes on four cores of a shared machine took `halyard-burst` at 0.05 of its size, with `hot.window_bytes=8MiB`.
One node was stopped after 45 s and started again 13 s later. Five times a stage went on from files, and reads scanned the table around
those times. The rest comes from reading the code; neither of the original runs was traced.

| Cause | Why it fed itself or spread |
|---|---|
| A partition that left the hot window went back to live steps only when the files had brought it up to date | The window is about 1.5 s of a burst. If the read of files took longer, the partition fell out again at once |
| Those files were all fetched by the one node, twice: a survey in DuckDB, then the rows | Each holds every node's rows. At 300 nodes that is 300 times the work |
| A chain had to be unbroken. One piece with a partition that had moved was dropped with all after it | Both leaders made up to 25 s of all their partitions again, from beyond the window |
| The 5 s of a handover were not renewed by a second move | The balancer moves leaders in every round, so late moves got no time |
| Until it had saved, the old leader could use no piece for reads, since each held a partition that it was not asked for | Every read scanned that node's whole unsaved share |
| Each 16 MiB step of a backlog pinned, and so verified, the whole backlog | Quadratic |

**Options.** Only the last was built.

| Option | Against it |
|---|---|
| A larger window, or a longer handover | A new replica has no durable rows at all, and the loop stays |
| The old leader finishes its epoch, and coordinators split ranges by epoch | It may have left the replica set, and then cannot know where the epoch ended |
| Nodes answer for whatever they hold, and the coordinator checks for overlaps | Exactness would rest on that check, also when a node fails between pages |
| **Chains may have gaps, and an old leader lends what it holds** | Chosen |

Steps take only new rows, so a gap is a fixed amount of work. A loan is only a hint: coordinators still hand out disjoint ranges, and the
manifest still refuses the second of two pieces. Two nodes that trade partitions wait for each other's saves. That cannot go round in a
circle while pieces from before and after a move are never merged, except through a piece that fills several gaps, so a loan also runs out.

**The manifest.** It has some 15 pieces for each node, and was the reply to every save. By our sums that is 22 MB/s from the committer at
300 nodes. Sending edits alone would still be quadratic, since each node must hear every other's. So saves thin out too: a node of a large cluster
saves by rows. What a crash makes again is then at most 2M rows, or one interval's, for each view. The log keeps those on the followers.

**Measured**, one run each.

| | Before | After |
|---|---|---|
| Four nodes as above: times that a stage went to files | 5 | 0 |
| The same: view lag p99. The machine's load was 60 to 130, so this is rough | 8.3 s | 1.1 s |
| Three nodes on 18 cores at 4M rows/s, one killed: times that a stage went to files | 7 | 0 |
| The same: reads that scanned the table | 75 | 22 |
| The same: view read p99 | 312 ms | 3,156 ms |

**Two things we got wrong**, by that last run. Its host was short of CPU and the earlier one's was not, so neither is proven.

- Reads waited up to 8 s for a new gap to be filled, as they do for steps. But a read that filters a dead node's 30M rows is far quicker
  than grouping them all. They now wait 500 ms.
- The log kept unsaved rows up to half its budget, which on three nodes is several more gigabytes each. Two runs with that had writes stall for 3 s, against
  0.75 s in the one without. It is now about 2 GiB, which is minutes of a large cluster's node. On three nodes, a kill in the burst may read files again.

That run was not repeated after these two changes, and nothing here has been run on more than four nodes.
