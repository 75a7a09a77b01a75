# Sharing a scan among many nodes

**Problem.** A cached scan on 24 one-core nodes ran at 0.44 of linear, against a target of 0.8. Reading the code gave the likely
cause. Each file went whole to its writer, who kept it until it had 512 MiB more than its share. In that test a share was 380 MB, so
one node could have more than twice the work, and nothing moved once the scan had begun. That build was not measured again.

## Options

| Option | Verdict |
|---|---|
| Smaller files | Not tried. 2 PB must fit in 4 million of them |
| An even assignment of whole files | Not tried. With one or two large files for each node it cannot be even |
| One queue for all nodes | Not tried. It is even, but each scan would find its files in other nodes' caches |
| Let any idle node take from the longest queue | Not tried. Who takes what depends on timing, so caches would never settle |
| Parts of files, level queues, shrinking tasks, and **one fixed helper for each part** | Chosen. A part is cached on at most two nodes |

A part is a range of bytes, and means the row groups that start in it, so the coordinator needs no footer. DuckDB cannot be told
which row groups to read, but it skips those that a condition on `file_row_number` excludes. We checked that by zeroing the others.

In a model of 24 nodes, with every fourth at half speed, efficiency was 0.77 with whole parts of a sixteenth of a share, and 0.78
when the last tasks could cut them. Parts of half that size, which their node may take back from a busy helper, gave 0.81.

## Measured

One billion rows in 1,122 files, by `bench-history scans --scan by_feeder`, on one-core virtual machines that shared their hosts with
hundreds of others. Each figure is the median of five runs.

| Least task | 3 nodes | 6 | 12 | 24 | 24 against linear |
|---|---|---|---|---|---|
| 8 MiB for each of the coordinator's cores | 6.85 s | 4.93 s | 2.75 s | 1.84 s | 0.46 |
| 8 MiB | 7.27 s | 4.08 s | 2.41 s | 1.35 s | 0.67 |

The first build was no better than the old one. We suspected fetches by helpers, and `EXPLAIN ANALYZE` showed next to none. Counting each
node's tasks showed four, where a dozen were meant: some coordinators had 8 cores, and took their own size for the workers'. They also cut
files at other places than the small coordinators, which wasted the caches. The second row's 24 nodes also had ten more warming scans.
The least size is now fixed, and a fast node raises its own from the pace of its last task.

**What is left of the gap.** At 24 nodes the processes were busy for 0.71 to 0.83 of the time, at 12 for 0.86 and at 6 for 0.90. That is about
0.3 s a scan at any size, for starting, for the last tasks and for merging. The same scan also took 24 to 25 CPU-seconds on the larger
sets, where the three nodes of the first column had at most 22: those three were quicker than the average machine.

A scan with many groups scales worse, since one node merges every task's groups. With 57,100 groups the first build took 14.0 s on 3
nodes and 3.9 s on 24. Tasks therefore grow with the size of their results. Merging in a tree would be the next step.
