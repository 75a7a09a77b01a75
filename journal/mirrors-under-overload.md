# Mirrors that come up, and stay up, under load

**Problem.** A mirror is what makes a read cheap, so the load that needs one is a load that the cluster cannot carry without. Three times that became a state which sustained itself: at a cold start, after
the loss of a zone, and when one leader was slow. All runs are single ones on two-core [virtual machines](runs-separate-machines.md#the-machines), and no answer was wrong in any.

## Loading

Each new owner scanned the table, so a zone's loss started 44 scans on every node. Now only a subject's first owner ever scans, and everyone else copies. That also lets an owner be replaced as soon as it is down.

| Option | Outcome |
|---|---|
| A snapshot of the donor's arrays | Reasoned only. They are never changed in place, so it would be simple, but listing a million keys stops all reads for 80 ms |
| Load through pulls, from the start of the hot tier | Reasoned only. Every owner would have each leader go through its whole window |
| A donor serves all who ask, within one budget | Built (`03423bc7`). 45 nodes shared it evenly, so **none finished for 70 s**, and each also got all new entries: the donor sent 130,000 segments a second |
| **Two copies at a time, from any node that has the rows** | Chosen. All 48 nodes had theirs within 20 s of the first read |

The first version of the limit had a bug, which an independent reading found. A donor stopped keeping entries when its last copy ended, but dropped the kept ones only at its next tick. A third copy, paused until then,
could get an old entry in place of the newest. `ChangesTest` now runs copies that pause and overlap at random.

## Reads that miss

With 3,072 readers on 12 cold nodes, every read went to the general path until the mirror was there. That path filled the machines, the mirror's calls timed out, and one node made a single round in a minute.

| Let through to the general path | First minute of lookups |
|---|---|
| All | 2,500 to 3,900 a second, with a p99 of 14 s. Branches were the same at first, and came out of it after about 35 s |
| 300 a second in the cluster | **Worse**: 250 to 600 a second. The general path carried only about 400 there, and the scan took 50 s |
| 100 a second | Mirrors on all nodes after 10 to 25 s |
| 30 a second, and none while a round is only late | Chosen after the run below |

I had let a read leave a late round after 1 s, through the same trickle, so that the general path could name the missing partition. On 300 nodes that trickle was most of the load. One restarted leader was saturated, its follower was paused,
and so every round was stuck. The reads then went to the general path, which needed the same leader. Meanwhile the stuck rounds asked no other leader for anything, so after 15 s their rows had left the hot tier, and 270 mirrors
died and were scanned again. Reads failed for the remaining 90 s of the run.

Now a read waits out a late round, unless its node has heard from nobody. A stuck round goes on pulling from the other leaders. A pull may take 3 s in place of 1, since a mirror that is behind needs its largest answers most.
The restarted leader itself is [the controller's business](README.md#large-clusters), and [its compiler's](small-machines.md#a-cold-node-that-stays-cold).

A limit on how many such reads *run* would adapt to the machine, where a rate does not. It needs the general path to report back, and was not built.
