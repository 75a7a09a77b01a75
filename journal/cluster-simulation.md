# One simulation of log, controller, committer and reads

## Problem

Each of the three had its own simulation, with models of the other two. The log's had passed 100,000 seeds and the lake's too. But a model keeps the
contract as its author read it, and nothing ran queries against a catalog that lags behind real logs.

## Options

| Option | Verdict |
|---|---|
| Run whole nodes, with their threads and Ratis, under a deterministic scheduler | Only reasoned about. The drivers block on futures and read the system clock, so it would have meant rewriting them |
| A fourth simulator | It would repeat the clock, disk, network and checker |
| Give the three simulators seams, and join them (chosen) | The new module is only glue and the readers. The parts still run alone, where the models are harsher than the real thing |

The price is that the thin drivers are imitated and not run. A bug that is only in one of them stays unseen.

## What it found

Both bugs are in the controller. Neither loses a row, but each keeps a partition or a node out of service for good. Both came within 600 seeds.

- **A dead run's registration displaced the live one (seed 140).** It arrived after its successor's. The controller then saw another run answer and marked the
  node down, and sent it no news. The node went on getting syncs, and its old state showed it as registered, so it never asked again. The controller's own simulation
  delayed no message by more than 2 ms. We thought of sending news to the unknown run, which needs its version to be tracked. A sync now names its run instead.
- **One broken link blocked a recovery (seed 592).** After a restart of all, a leader needs every replica. The controller asked only whether it reached a quorum,
  so it left the partition with a leader that could never start, while the third replica reached both others. The model log of the controller's simulation needed just
  a quorum, and the model controller of the log's elected at random until something worked. We saw it by luck: a cut had outlived its fault through a mistake in the
  harness. The seed passed with the controller's fix alone, before that mistake was corrected.

One alarm was false. In 16 of 14,000 seeds a replica showed the right rows for two separate ranges of one partition, and the checker compared them all with the first range.
Only a second round of a scan asks for that. The checker now matches batches to ranges, and those seeds pass.

## Cost

A seed takes about 0.2 s of CPU on a heavily loaded machine. The profile is flat: a fifth is the production code that encodes Iceberg metadata, a tenth the checks after each
step. With both fixes, 32,500 seeds ran on six threads without a violation: those 14,000, and 18,500 others after further changes to the log.
On an idle machine of 8 cores, seeds 1 to 100,000 later passed in 14 minutes, with the two faults that are described below. Two processes give the same fingerprint for 300 seeds, so no run depends on hash order.

## Planted bugs

We planted 16 in the controller, the committer and the planner. Fourteen were caught, 13 of them within 15 seeds. Two survived 400 seeds:

- A node that acts on a state which does not show its run. The controller sends news only to a run that it knows, so this needs a late whole state for the run before.
- A controller that activates a replica set on a report of an earlier epoch. It needs a second change of replicas, under the same leader, while that report is on its way.

No fault aimed at either window, and neither bug loses a row by itself: that takes further faults within the same second. Waiting for that
chain by chance looked hopeless, so the two rules are now invariants of their own. A node may not act on a state older than its run, and an
active set may change only to one whose leader has reported its start record. Two faults were added, a double restart and a double move, both under
late news, and a drain now takes any replica and not only the leader. The first bug was caught at seed 27 and the second at seed 364.
All 41 bugs of the script, the log's included, are caught within 800 seeds.
