# Aggregates and searches fail at 12M rows a second

**Found by** the lead (a model), on 300 two-core nodes. A developer (a model) read the run's metrics afterwards. **The fixes were not measured on a cluster when this was written.**

**How it showed.** All rows were taken, but 56% of the aggregates over the last 10 s and 44% of the searches failed, all through the surge. So did a third of the reads of views in its first 20 s.

## What the metrics show

These are for seconds 70 to 110 of the surge, unless a row says otherwise.

| Figure | Value |
|---|---|
| Reads a second that batches answered, declined and refused | 1, 53 and 75. They answered 73 in the first 30 s |
| Statements a second that ran by themselves; queries that failed | 101; 59 |
| Nodes that coordinated them | 38 of 300 |
| Time of a read that a mirror answered | About 3 s, though that needs little more than one round |
| Log nodes with at most 5% idle, in seconds 30 to 70 | 16 of 116. The mean of 35% hides them, and every read waits for them |
| Rounds of batches a second that reached each leader | 7.9 for tables, and only 1.7 for views and indexes |
| Reads of views and indexes that were planned again | 44 a second |
| On the two leaders whose scans waited most: cores that `scan` threads ran, and were queued for | 0.2, and 7 to 8 |
| The same for the one `batch-scan` thread | 0.01 to 0.03, and 0.2 to 0.5. So it had room, unless it was blocked, which the records do not show |

## Causes

1. **Two places for each coordinator** (from the code and the figures above). The short places of 24 nodes were divided among all 300, down to two each. A search that runs by itself holds its place through a cut and one or two rounds,
   of seconds each. 38 coordinators then finish a few dozen statements a second, however idle they are. About 42 were finished.
2. **An answer that never aged** (a bug in the code; its share is a guess). A repeated rollup starts from the coordinator's last answer if that is under 12 s old. But every read renewed it, also one that failed.
   Once over a million later rows had left the hot tier, each batch was wasted, until a read by itself succeeded.
3. **Batches waited for starved scans** (the code allows it; that it happened is a guess). A leader's one thread for batched aggregates shared two permits to pin hot rows with all scans, whose threads ran a fortieth of the time that they wanted.
   Each failed batch made more scans. 7.9 rounds a second is what 38 coordinators send for two tables if every batch lasts its full 10 s.
4. **Searches hardly ever began a round** (shown). The likely reason is that they leave their batches while any handoff is known, but no metric says why a read was declined.

## Fixes

A coordinator keeps at least eight short places. A remembered answer ages from when it was made. Batches have permits of their own.

| Not done | Why |
|---|---|
| Batches that ask the holders of handoffs | A holder decides from the cut's epoch whether its rows must be proved, and a batch sends no cut. Without that it could serve lost rows |
| The new leader tests the handed-off notes in the batch | Such a range can span two epochs, and a read takes none of those from the hot tier |
| A larger share for `stage-read` and `scan` threads | On the leaders above, a scan's task waited about 0.3 s for a core, not seconds. Long scans would take that share from writes |

**Cost.** Where all coordinators of a large cluster are flooded, up to four times as many statements run by themselves at once. No flood was run with that. Twice as many tasks may pin at once.

**Still open.** Cause 4. The views' failures in the first 20 s were not traced. Short profiles of a run at half the size showed nothing that stood out.

**Test.** `RollupScanTest.readsThatFailDoNotKeepAnOldAnswerInUse`, `FirstPageTest.aBatchDoesNotWaitForScansThatAreSlowToPin` and `QueryLanesTest.theCoordinatorsOfALargeClusterShareItsPlaces`.
