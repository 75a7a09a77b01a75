# What a node costs that has nothing to do

**Problem.** At a tenth of the burst, 36 cold nodes took 22 cores in their first 40 s, and reads took 5 to 10 s for half of that. Three nodes take 4. Every node led, relayed, merged and followed
each commit, so every node compiled everything. [Roles by load](roles-by-load.md) and [hubs](hubs-that-pull.md) take the logs and the mirrors from most nodes. This entry is about what was left.

Nodes had `node.cores=2`, 2 GiB, the flags of small machines and no warm-up. `peer_requests_total` and `fanout_served_total` now count by method, which is how each cost was found.

| Seen | Change | By itself |
|---|---|---|
| 15 relays for 12 leaders: two more hops, and no message saved | Relays follow the nodes with logs. Up to 24 are asked directly, and more through 1.5 √L relays | On 300 nodes 11 relays work, of 43, for 1.1 cores |
| Every node took each of 2 to 6 versions a second | A spare leaf asks every 4 s, until it pins the table or a member changes | 76 polls a second became 51 on 36 nodes, where 12 held logs in place of 6. On 300, about 500 |
| Saving versions and manifests was 7% of a spare node's samples | Every 60 and 30 s there | Not measured |
| Watermarks and waits went round all nodes | The Java client sends them to the readers | Not measured |
| Any query node merged, and then served those files | Spare nodes merge, and small merges go to the same few | 9 to 15 of 201 merge in a minute or two |
| Timing peers sorted all members five times a second | Once for each state, and one look a second while all are prompt | Not measured. A node that turns slow is noticed up to a second later |
| Each generator asked every node for its CPU each second | Every 5 s beyond 24 nodes | 38 reports a second became 7. This is the benchmark's own cost, and no gain for users |
| On 300 nodes an aggregate seldom met the coordinator that had its last answer | With over eight readers, a client keeps a statement on one while that is not busy | [Two runs](runs-300-nodes.md) |

Sending a statement to one reader for all clients would share more, but thousands of quiet clients would then overload that reader. It was not built.

## All together, with roles and hubs

These are single runs of `halyard-burst --scale 0.1` on an idle 32-core machine. No answer was wrong.

| | Cores in each 5 s | Write-to-answer p99 in each 5 s, ms |
|---|---|---|
| 36 nodes before | 25, 28, 29, 26, 24, 24, 18, 20 | 5,202, 9,200, 8,479, 5,714, 161, 430, 50, 453 |
| 36 nodes | 22, 16, 12, 10, 11, 9, 8, 9, 9, 7, 6, 7 | 1,930, 132, 57, 49, 106, 41, 46, 36, 43, 31, 35, 30 |
| Again | 21, 14, 11, 9, 11, 8, 8, 7 | 1,872, 58, 50, 41, 409, 35, 36, 34 |
| With G1 | 22, 17, 12 | 1,668, 239, 80 |
| 3 nodes | 9, 5, 6, 4, 4, 4, 4, 4, 4, 4, 4, 4 | 456, 33, 62, 25, 27, 21, 14, 17, 14, 18, 15, 16 |

At the end of the first minute 36 nodes take 1.8 times the CPU of three, and over the whole minute **2.2 times, where the target is 2**. Without a warm-up **both miss the limits in their first 5 s**. The rise in the fifth interval was not traced.

## What is left

In the first run on 300 nodes a spare one took about 5% of a core, and its profile is flat. ZGC's director has 0.7, which no flag changes. The compilers have 0.8, and second copies and other virtual threads 1.0.
With so many nodes the pace of second copies never binds, so nearly every file is copied: 100 MB a second in the burst.

Runs of 36 nodes on 13 shared cores collapsed whatever the code, and so their counts were those of an overload. Only their last half minute was of use.
