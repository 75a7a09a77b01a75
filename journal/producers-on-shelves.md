# Any number of producers, in bounded memory

Producers never expire, and every replica kept them all on the heap. So a node refused new IDs beyond one for each 8 KiB of memory. Pods with fresh
IDs on one table then shut new producers out of every table for good, status calls included: at one ID a second, after five days on 3 GiB.

The whole set was on the heap in four places: a replica, its snapshot (one entry and one message), the committer when it wrote a checkpoint, and a
recovery that read the catalog. All four had to change.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Forget idle producers | A late retry would be written twice |
| Look idle ones up in the object store | A status call would stop with the store |
| An embedded key-value store beside the log | A second thing to sync, to tear at a loss of power and to copy, and the simulation's disk could not hold it |
| Sorted runs with merges, in the log | Less rewriting, but a lookup of a new ID reads every run or needs filters that grow with the producers |
| Shelves by hash range, as entries of the log (chosen) | One read for a lookup. Checksums, syncs and the simulated disk come with the log |

The price is rewriting. A shelf of up to 8 KiB is written for the changes that the heap holds in its range. While the heap holds ten
producers for each shelf that is under 1 KB each; with tens of millions in a partition it nears a whole shelf for each new ID.

## What keeps it simple

- **The heap holds changes, not states.** The catalog's deltas already had a rule for joining a producer's later batches to its earlier ones, even if they
  overlap. With it a follower and a replay never read a shelf, and a crash between two writes only repeats a change. A record for a producer that is
  on the heap costs the same map lookup as before. We did not time it.
- **Shelves are sent in the order of their places in the log.** A shelf that is rewritten during a transfer moves to the end and is sent again. The
  sender pins nothing, and the snapshot follows at the moment when no shelf is left.
- **The checkpoint is sorted and cut into slices**, in the format that deltas already had, so stored tables need no migration.

The index of shelves is still on the heap, at about 150 bytes for a hundred producers. Shelves grow as they become many, so it grows with the logarithm.

## Measured

Three nodes of 1 GiB, whose budget is 131,072 producers, on a busy machine. Java producers with fresh IDs of 46 characters wrote one row each to two
partitions. Each check counted the rows and asked for the status of every 601st producer.

| After | Live heap of the nodes, MB | Forgotten |
|---|---|---|
| 200,000 producers | 80, 82, 64 | Not checked |
| 600,000 | 105, 103, 87 | 0 |
| Killing all nodes | 87, 87, 86 | 0 |
| Deleting the first node's folder | 54, 87, 86 | 0 |
| Deleting every folder | 54, 53, 52 | 0 |

An empty node has 21 MB. A node with the same producers and none of their 1.2 million records has 54, so we take the rest to be mostly the index of the
records in `hot.window_bytes`.

## What went wrong

The simulation's bound on a trimmed log had a fixed allowance for five producers, and failed as soon as a hundred more came and went. It now adds three
times their state, which is what the trimmer allows. The simulated catalog first took a few milliseconds for each partition's piece, and 20,000 idle partitions
were not served in time; the real reader gathers small pieces, and now the simulated one does too.
