# Checking what lies around appends

## The problem

An hour of [the fault checker](fault-checker.md) found nothing in release 0.2.0, and that release lost acknowledged rows in several ways.
We listed the promises beside what the checker's clients could notice.

| Promise | Why the checker was blind to it |
|---|---|
| A statement that has returned holds on every node | No name was used twice, altered columns held no values, and no cut lasted long or left two nodes together |
| A revoked key stops working | It ran without keys |
| Retention removes no row before its age | The one retention never changed, no row was backdated, and no clock moved |
| A durable row survives a restore | Every disk went at once, so nothing old could come back |
| A retry is recognised | No retry named a column that had been altered |
| A status is final | Only its state was judged, and only recent batches were asked about |
| A lookup is exact and fresh | Each key had one batch, it was always read with that batch's token, and its cut was ignored |

## Choices

**A statement that failed may take effect at any later time.** A model of names would have to branch at each one, for good. Instead the client
gives up those tables and starts under new names. That alone would waste every cut, since a statement sent to a node that is cut off fails.
So these statements go to the node that leads the controller and wait up to 45 s, while the writes and reads go to every node.
A write with an unknown outcome is excused in any column, and a refused one in none.

**Lookups are judged at the cut that they return.** A key now has rows from many batches and partitions, and 32 keys get rows throughout a run.
A second table for text keys would have needed a second ledger, so the seed chooses the type of the one table's key.

**Survivors return only after the restore.** One that kept running could rightly acknowledge `replicated` until its lease ended, and the history could
not say to which era that belonged. That case is left to the controller's simulation.

**Clocks** move through a preloaded library, one node at a time, since the promise rests on a majority of them.

## What it finds in 0.2.0

These ran with `--lib`, at 60 to 100 batches a second, on four cores. Each line is the only run of its kind.

| Fault | Nodes, seed, seconds | Found |
|---|---|---|
| None needed | | A backfill that is lost (`BackfillsKept`, in all five runs); a retry refused after `ALTER` (`ErrorsProper` or `NamesFollowed`, in three); a status that falls (`StatusRises`, in two) |
| `minority-cut` | 5, 2, 172 | Revoked keys that work and valid ones refused (`KeysKept`, 16 times); a write under a name that was gone, and a column denied (`NamesFollowed`) |
| `clock-jump` | The same run | A row gone before its time (`RetentionExact`, once) |
| `paused-survivors` | 5, 3, 245 | 17 replicated batches lost (`LevelsKept`), and seven more rules |
| `stopped-survivors` | The same run | **Nothing.** They answered no call |
| `second-cluster` | 5, 3, stopped at 172 | It served after 24 s (`OneCluster`), and the first cluster's `durable` stage stalled |
| `disk-from-before-restore` | 3, 3, 92 | **Nothing** that was due to the fault |
| `all-disks-from-before-restore` | 3, 3, 196 | 163 replicated batches lost (`LevelsKept`), and seven more rules. We added it because the two other returns of old disks had found nothing |

No run caught 0.2.0 acknowledging a lost row as `durable`, which it can do. One write in 500 asks for that level, and few of those meet a survivor.

## What it found in 0.3.0

With all the old disks put back after a restore, the replaced cluster acknowledged one write as `replicated`, and it was lost. The store was reachable, but the cores were
overloaded. The logs show a new controller leader that registered the nodes at once. In the code, it granted leases without waiting for its first read of the cluster's record.

Half an hour of all the other faults on five nodes found nothing, at the earlier commit `a06a7a7` (seed 113804, 1,896 s, 54 faults, 458,730 calls). Its four cores were saturated, and for nine minutes shared with a second run, so it
made only 9,808 lookups that succeeded. The nodes ran without the optimizing compiler.

## Our own mistakes

- A crowd of lookups ran on threads that the end of a run did not interrupt. They met a closed client, which counted as four violations.
- The client that reuses names also dropped its abandoned tables. A drop takes 11 s while a node is away, so in five minutes of faults it made about 45 probes and 5 retries.
  Drops now have a thread of their own.
