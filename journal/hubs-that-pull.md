# Hubs that pull once for all mirrors

**Problem.** [The grid's hubs](hubs.md) only forwarded. Each of a table's 64 mirrors still asked each of 96 leaders, about 180 calls for a read, and as many for each round that only kept up.
A leader's work grew with the mirrors. A round could wait 3 ms for its own pace, 9 for a hub's tick and 4 while the hub held its answers. And each shard's first owner scanned the whole table.

## Options

| Option | Outcome |
|---|---|
| Hubs pull on a fixed clock | Reasoned only. A question must still wait for a pull that began after it, so nothing is quicker, and an idle cluster pays |
| A hub subscribes to its leaders, and is prepared like an owner | Reasoned only. Passing a slow hub by then needs a second one that is as ready, for every leader |
| A mirror that lies between two of a hub's entries asks the leader for the gap | Reasoned only. That round is slow, so it is hedged, so the mirror again lies between entries |
| Keep entries by partition, as the leaders' extracts did | Reasoned only. At the burst that is 30,000 pieces a second of about 8 rows, against 3,000 by leader, and a view's rows hardly merge |
| The mirror asks late leaders' followers itself | Reasoned only. That grows with the mirrors again, just when a machine is starved |
| **A cache. A miss becomes a part of its own in the same pull** | Chosen |

The grid's journal had turned down "middle nodes that keep a short log", since a mirror that changes its middle node lies between two entries. The answer is that the leader gives all parts of a call from one proof.
So the mirror's own part ends just where the shared one does, with no further round trip. A hub then has no state that matters: restarts, moved leaders and nodes that disagree about the hubs all cost one miss.

A small cluster uses the same code, with each node as its own hub. So whom to ask when a leader is late is written once for mirrors.

A mirror cannot tell a slow hub from one that waits for a slow leader. Asking another hub is right in the first case, and only doubles the work in the second. So a hub that holds a late question says that it is alive.

Busy mirrors do not use the common hubs. On 48 nodes, 150 rounds a second from each would be 7,200 questions for each hub, and a small machine is full at about 8,000 messages. They form teams of about √N.

## Measured

No answer was wrong in any run.

**Calls.** 18 nodes, all with logs, ran `dashboard --rate 5000` with `query.direct_nodes=1`, once for each build, on a machine with a load average over 100. The later build has other changes too.

| A second, for about 125 reads | Grid | Pulling hubs |
|---|---|---|
| Calls to hubs | 2,101 | 312 |
| Calls to replicas | About 2,400, reckoned as 18 for each round | 2,142 |
| Calls for each read | About 35 | 20 |
| Questions to followers | 42 | 8 |
| The mirrors' threads, cores | 0.93 | 0.99 |

**It saved no CPU at this size.** The grid's calls already shared packets, and at 125 reads a second few rounds meet in one tick. Each leader now gets at most 200 calls a second from a hub, but it gets nearly one for each read up to that.
The gain should be in what this run lacks: dozens of shards, and their rounds that only keep up. On 300 machines, with 80 mirrors and 60 leaders, 170 reads a second made 334 rounds, 1,920 calls to hubs and 7,900 to replicas. That is 58 for a read, where the grid would have made 236. A tick of 10 ms would save a third of the burst's pulls, for 5 ms at p99.
In a profile of the thread, no part stood out: the leader's extraction was 22%, sending 13%, and the hub's own logic about 10%.

**Peak lookups,** by `bench-reads native --warmup 23 --seconds 7` on an idle 32-core machine, three runs in turn. The second build is "Take hubs from the controller's state, and tell what each mirror needs". Neither cluster was saturated.

| | Grid | First version |
|---|---|---|
| 3 nodes, 512 readers: thousands a second | 92, 114, 129 | 95, 106, 124 |
| Rounds in a run, thousands | 59, 82, 87 | 42, 58, 69 |
| 12 nodes, 3,072 readers: thousands a second | 101, 124, 143 | 111, 123, 122 |
| p99, ms | 114, 65, 62 | 78, 79, 87 |
| Cores | 10.1, 9.5, 9.2 | 11.4, 10.6, 10.5 |
| Calls for each round | 12.4, 13.3, 14.5 | 8.7, 8.0, 8.1 |

So the first version was **worse**. I saw two likely causes. A node's own question went through a timer of no length, which costs a turn of a busy loop. And a hub's tick was 0.5 ms for each leader, so on 12 nodes 2 ms where the grid's was 5.
"Pull at once for a node's own mirror, and every 5 ms for others" changes both. The same runs were then made again, while that machine's host was busy:

| | Grid | With that change |
|---|---|---|
| 3 nodes: thousands a second | 71, 96, 99 | 81, 74, 97 |
| The same on the shared machine | 105, 97, 86 | 130, 86, 84 |
| 12 nodes: thousands a second | 91, 108, 111 | 116, 103, 116 |
| p99, ms | 78, 67, 63 | 65, 71, 63 |
| Cores | 10.7, 9.0, 9.4 | 10.2, 10.0, 9.8 |

Twelve nodes are level again. On three the ranges overlap, but each median is lower, by 11 and 15%, so a loss is not ruled out.

**Pauses.** Each of 8 nodes was paused for 400 ms in turn, under the same dashboard, in one run of each build on the busy machine. Lookups had a p50, p99 and p99.9 of 2.5, 18 and 110 ms with the grid, and 4.2, 21 and 48 ms after.
Acknowledgments, which no hub touches, had a median of 1.7 and 2.4 ms in those runs, so the medians say little.

**Vouching twice.** In that large run a view's read still had a p99 of 60 to 120 ms, and hubs asked followers 140 times a second, so about half of all ticks had a late leader. A follower takes about 30 ms, and had one request at a time.
A question that came meanwhile waited for that and then for its own, which the grid's mirrors never did. In the simulation, with a leader that takes 35, 60 or 2,000 ms:

| Followers get | Longest round, ms |
|---|---|
| One shared request at a time | 76, 89, 78 |
| Further requests with parts for single questions, beside the shared one | 74, 79, 106. The late leader's old answer moved the first question off its follower's positions |
| **A part for each question, always,** and a leader counts as late by half of a question's age too | Under 60 in each |

So a late leader's followers do work that grows with the questions, unless many leaders are late. This was not timed on real machines.

**Overload.** At 12M rows a second the log's machines were over 80% busy, and rounds stopped: 51 began in 30 s. Hedging made that worse, with 5,700 questions to followers, 17,000 misses and 165 hubs passed by in each second.
Mirrors then lost their place in the hot tier, and their scans failed. Waiting eight times as long is not enough, since the delay is capped at 150 ms. [A budget for hedges](hub-budgets.md) followed.

`HubSimulation` caught each of twelve planted bugs with its first seed. It also found one of mine: a hub led a question through its buffer into rows that a recovery had lost, and then passed the leader's refusal on to a mirror that never had them.

## One scan for all shards

| Option | Outcome |
|---|---|
| Each first owner scans, with its shard's condition in SQL | As it was. Every row is decoded once for each shard, in DuckDB on every node. A text key has no such condition, so every owner received all rows |
| One node scans, and hands the rows out | Reasoned only. Five minutes of `sensor_readings` are 7 GB, through one two-core machine |
| Each scans a slice of time | Reasoned only. Each would go through all hot rows |
| **Each scans some leaders' partitions, and hands the rows out** | Chosen. If one fails, all start again |

`DividedMirrorsTest` counts the scans. The time of a large load was not measured.

## Scans after a failover

Reading found two ways to a scan although a twin had the rows. A copy gave up at the twin's first timeout or refusal, which is likeliest just after a failover. And a second attempt asked for the times that had been missed minutes before, which no twin still had.
Both are mended. On 300 machines the loss of a zone then cost 26 copies and one scan. One way is left: a new leader that lacks a mirror's next rows ends it, even if a follower has them. The fault checker's runs did not show it.
