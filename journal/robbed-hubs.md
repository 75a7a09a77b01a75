# Hedging a paused hub

**Problem.** On 300 two-core machines, lookups away from moves had a p99 of 152 ms from the write, where the limit is 100. A round hears 60 leaders through six hubs. Hosts took 8% of a leader's time and 14% of a hub's.

**Result.** In a simulation, the p99 of the read falls from 180 ms to 131 for no more calls to leaders. **That would still miss the limit.** All figures here are simulated, but for one.
On 126 machines, before this change, 277 of 19,083 rounds took over 50 ms. In all but 14 of those, half of the partitions had been proved within 40 ms, and three of the hubs were last in 245.

## The model

`RobbedCluster` runs the real `PullRounds` and `HubFeed` for 170 reads a second, on machines that pause. Its timers are copies of those in `Hub`, `Mirror` and `ReadForwarder`.
The stolen shares are measured. The pauses are not: their median of 6 ms and their spread were chosen so that the reads come out near the measured 36 ms at the median and 80 at 90%. It is somewhat slower than that.

At first a follower vouched at once for a leader that had been paused for 25 ms. But [machines showed](prompt-leaders.md) that it takes 39 ms, so it now always takes 25 and a round trip.

## Each change by itself

Means of four or five seeds, of 20 s each. Calls are per second.

| | p50 | p90 | p99 | To leaders | To followers | To hubs |
|---|---|---|---|---|---|---|
| Before | 47 | 89 | 180 | 8,030 | 210 | 1,520 |
| No tick of 5 ms | 45 | 87 | 182 | 10,390 | 230 | 1,520 |
| Followers are asked without the extra patience | 41 | 79 | 177 | 7,970 | 560 | 1,520 |
| A shard's two owners have three hubs each, and both get every read | 41 | 73 | 121 | 15,030 | 360 | 930 |
| **A silent hub's question goes to the next hub too** | 46 | 79 | **131** | 7,500 | 200 | 1,740 |
| That, and no tick | 44 | 75 | 125 | 10,360 | 230 | 1,750 |
| That, and no extra patience | 41 | 69 | 117 | 7,480 | 530 | 1,740 |
| That, and two teams | 41 | 72 | 116 | 13,940 | 340 | 1,170 |
| For comparison: hubs that lose 1% of their time | 37 | 65 | 110 | | | |
| And readers too | 36 | 63 | 97 | | | |

In the first model, where the p99 was 166 before, three hubs in place of six gave 134. Never sparing followers changed nothing. Dividing a silent hub's leaders among all others gave 117 where the next hub alone gave 107, since each further hub may be paused too.

The tail was the hubs', not the leaders': a node could pass only one hub by in 4 s. That [budget](hub-budgets.md) was there because a change of hubs had the leaders read their logs again, which [shared passes](shared-passes.md) have ended.

Two teams double the calls at all times. Less patience gains in the model, but on machines the same change made reads slower, so it was left. The tick, the teams and the number of hubs are system properties of `RobbedCluster`. The patience was varied in a copy.
A round without hubs was not built: each of 30 readers would call 60 leaders.

## No hedges in a full cluster

The first rule allowed ten hedges a second while rounds were usually quick. It made one of three simulated surges collapse. Hedges are now earned: four answers within 100 ms pay for one, and a slower answer costs one.
That alone did not mend the surge, which was on an edge for another reason. Entries were kept for only 4 s, while mirrors lagged by more.

## What stands in the way

With hubs and readers that hardly pause, the p99 is still 97 ms. One of 60 leaders is nearly always paused, and its followers need the patience, 25 ms, and both of their machines. Fewer leaders would help most, and then hubs on the least robbed machines.
