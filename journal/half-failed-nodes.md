# A node is judged by whether its work advances

**Problem.** Each detector asked whether a node answers. Three faults passed them all:

| One node of three | What users saw | Why it was missed |
|---|---|---|
| Reads the store, and cannot write to it | No durable row in the table for all 90 s | Any answered read ended the doubt about the store |
| Its links drop packets over 1,400 bytes | A third of the producers stalled for 42 s or more | Pings are small |
| Each write to its disk takes 700 ms | No watermark, and waits timed out | That outlasts a lease, and is neither silence nor a hang |

On [300 machines](where-the-time-goes.md), robbed log nodes also gave up their leaderships and kept their replicas, beside 204 spare nodes, and nodes were found slow 28 times in five minutes.

| Signal | Verdict |
|---|---|
| Mend each detector | Reasoned. Each would need its own way to tell one node's fault from everybody's |
| The progress of real work, such as the age of the oldest unsealed row | Reasoned. A hot partition or a table that cannot be sealed would be chased round the cluster. An idle peer gives nothing to compare with, and a relieved node nothing to recover by |
| Each node judges itself | Reasoned. It cannot tell which end of a link is broken, and in a shared fault the first to notice is demoted |
| **Small trials of each kind of work, and the rule for [slow nodes](slow-nodes.md) over all of them** | Built |

[The controller's page](../docs/internals/controller.md#cold-and-slow-nodes) has the trials and their limits. An idle node now syncs one page a second, and its probes carry 10 KB a second. The store is tried only after a setback, since requests cost money.

The old detector for a lost store remains below feature level 7, where the trials cannot be reported. A full disk, a hung one and another cluster's store still make a node *impaired*: those need no comparison.

## On running nodes

Three nodes on four busy cores, with twelve HTTP producers and a reader, and a fault of 35 s. These are single runs, and every answer was right. The victim was the table's committer unless it says otherwise.

| Fault | Found slow at | Longest write, s | Longest wait for `durable`, s |
|---|---|---|---|
| Large packets to and from its peers are lost; it is not the committer | `network` | 2.5 | 1.1 |
| The same, and it leads the controller | `network` | 2.4 | 3.1 |
| Only its writes to the disk take 400 ms | `disk` | 1.3 | 1.7 |
| Only those large packets that it sends; only those that it gets | `network` | 2.5; 1.6 | 3.3; 4.0 |
| 40% of its packets are lost | `answers`, then `network` | 2.2 | 3.8 |
| Writes and syncs take 700 ms; it is not the committer; it leads the controller | `disk` | 2.2; 2.7 | 1.4; 5.3 |
| Its writes to the store get 403; its reads do | `store` | 0.1; 0.2 | 13.6; 13.1 |
| Large packets to the store are lost | `store` | 0.4 | 17.2 |
| Each of its requests to the store takes 6 s | `store` | 0.1 | 14.4 |
| All three disks take 700 ms; all nodes' writes get 403; all lose the store | Nobody | 5.1; 0.1; 0.1 | Until it ended |

With a tenth of all packets lost on every link, nobody was found slow, but one node was taken for down for a moment.

## What went wrong

- **The verdict came in 2.5 s, and writes stalled for 6.6.** A new leader waits up to a minute for a predecessor whose pings arrive, since it may hold accepted rows, and then fetches from it. In the log's simulation that took 27 s. It now does neither while the other two replicas are a quorum, and serves after 1 s.
- **A node without the store kept a new table's partitions.** A slow leader handed over only to a follower that had caught up, and none can behind a leader that cannot even start. That now holds only for a leader that answers late.
- A machine counted as starved until it had been under 80% for 3 s, so a host that took its CPU for 10 s in 30 had it replaced. It now counts only while it is above 80%.

## Spares

A slow or starved log node gives its very place in the ring to an idle node of its zone, so only its own replicas move, and it does not come back. A machine that its rows fill is left alone, since its successor would be as full.
In the simulation, two robbed nodes of 24 hold nothing after 30 s.

On eight running nodes with six in the ring, a disk of 700 ms lost its leaderships after 3 s, and its 60 replicas after 8. The longest write took 4.1 s, and 1.9 in another run.
In that first run no spare was taken, since a spare had to be under 50% and all shared one busy machine. It may now also be as busy as the ring's median node.

## Left

- A narrow link to the store at one node passes the trial's 2 KiB, unless its queue is long.
- A node whose trials pass while its seals fail, as with a broken SQL process, keeps its duties. `system.failures` names it.
- With several stand-in stores as one, a node's trial reaches only one of them.
- Up to six nodes there are no spares, so a slow node keeps its replicas.
