# What the log's simulation can and cannot see

## Problem

The recovery rules were model-checked for one partition, without leases, streams, trimming or a real file format. The code has all of those, and its
bugs need three or four faults within milliseconds of each other.

## Design

The production `LogNode` runs with simulated clocks, disks and networks. The checker knows nothing of its insides: after each step it pins whatever that node
shows as replicated and joins it to one history for each partition, with which every later read, acknowledgment, watermark and seal must agree. Checks on
messages and internal state would fail sooner after a bug, but would share the code's idea of what is safe. They were not built.

Sizes are shrunk so that rare paths are common: segments of 1 KiB, messages of one record, a new epoch every 2,000 rows. Each seed leaves out about half the
kinds of fault, since all of them together keep the cluster down and test little.

## Results

100,000 seeds took 11 minutes on nine threads of a busy machine and showed no violation. Two small changes to admission came after that run, and 10,000 further
seeds passed with them. Earlier runs found two bugs, neither of which lost a row: starvation across leaders (`fair-shares.md`) and an inflated backlog after a restart
(`log-as-hot-tier.md`). Four early failures were the model's own: it went on throttling seals after the faults had stopped, so the backlog was still draining when
time ran out.

## Wrong guess

Finding so little, we planted 25 bugs to test the test, and expected independent random faults to expose them all. Four survived 1,500 seeds:

| Planted bug | The sequence that it needs | Now found at seed |
|---|---|---|
| A replica counts before it has caught up | Rows on two nodes; one loses its disk; the other crashes between two messages of the catch-up | 21 |
| A restart forgets the fence | The replica between two leaders restarts in the milliseconds after it is fenced | 1,042 |
| A restart forgets its lease | The leader is declared gone while only cut off, as the follower that granted its lease restarts | 7 |
| A segment is freed before its snapshots are synced | All nodes lose power while syncs are slow and erasing is fast | 212 |

These sequences are now drawn as faults of their own, and all 25 are found: 20 within the 300 seeds that the tests run, and the last at seed 3,937. The lesson holds for
bugs that nobody has thought of too: a clean run says little about a window of a few milliseconds unless some fault aims at it.

## Not covered

The controller and committer are models here; `cluster-simulation.md` has the real ones. The driver's threads, the real file system, two live processes with one node ID, and the loss of two disks at once are outside it.
