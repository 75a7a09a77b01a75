# Rounds through a grid of hubs

[Hubs that pull](hubs-that-pull.md) have since replaced the grid and the leaders' extracts.

**Problem.** Peak lookups grew at a third of linear from 12 to 48 machines, a paused node showed in every read's p99, and on 300 nodes a round took about 55 ms where
a program that only moves the bytes needs 14. [Mirrors](mirrors.md) then had three ways to get rows: directly, as a *branch* of an owner, and through the general fan-out's relays.

None of that had been traced. Reading the code gave these suspects, and the redesign removed them together:

- A branch's question just missed its root's next round, so a read waited about three rounds.
- A branch whose root was late sent each *read* to the twin, which made the owners later.
- Each of a relay's links had its own 10 ms pace, so the slowest of 300 always took the whole 10. Pulls also shared bundles with scans, and waited for them.
- A leader was late at three times the usual *round*. But a round is as long as its slowest leader, so that limit sat at its cap of 40 ms.
- With 32 coordinators and 128 owners, a pair of nodes spoke once in 40 s. On these machines the first packet after half a minute can take seconds.

## The floor

On two-core machines with a round trip of 3 ms, a message costs about as much in the tunnel as in the node, and a machine is full at about 8,000 a second. So packets set the rate,
and calls that share one are nearly free. A round needs two round trips through a middle node, about 6 ms, and then the slowest leader.

## Options

| Option | Outcome |
|---|---|
| Every busy node asks every leader | Built earlier (`b05f0c4`). 4N packets a round; 48 machines were half busy at 700 reads a second each |
| Branches of two roots | Built (`74671e0e`), and removed in favour of hubs. A root has all N nodes to answer |
| Push in fixed rounds | Reasoned only. A push is fresh only by a clock. Chained monotonic clocks would do, but a clock that stalled for 10 ms would then give a stale answer, where a lease has hundreds to spare |
| Middle nodes that keep the rows of some leaders | Reasoned only. Their groups must follow the placement, so every move of a partition reloads one, and all reads need every group |
| Middle nodes that keep a short log | Reasoned only. A mirror that changes its middle node is then between two of its entries. The saving was had [at the leader](#extracting-once) |
| Tune the relays | Reasoned only. Their tickets exist to return part of a bundle, and plain calls that share a packet need none |
| **Hubs that keep nothing, in a square** | Chosen. One kind of mirror remains, and `Rounds` is still the only thing that decides what is fresh |

Seldom readers all use one row, so a leader gets one packet for all their rounds. A busy reader uses its own row, since one row cannot carry every node's rounds. I first chose by whether a mirror's rounds
followed one another, and saw before running it that slow rounds would then move everyone to cold rows. It goes by the rate of reads.

## What each step gave

These are single runs on [virtual machines](runs-separate-machines.md#the-machines) of two cores. Four generators wrote 60,000 rows a second to 240 partitions, and read skewed keys with tokens in a closed loop. Every answer was checked,
and none was wrong. One of the twelve machines was about half as fast as the others, and was the last to answer in 40 to 85% of rounds.

| 12 nodes, 256 readers for each | Lookups a second | View reads |
|---|---|---|
| Branches (`44ccbb6e`) | 20,700 | 18,800 |
| Hubs | 3,900: [it never left the general path](mirrors-under-overload.md) | 35,100 |
| And the client sends reads in runs, with a trickle of 100 a second | 39,200 | 44,600 |
| And it takes the less busy of two nodes | 37,500 | 51,900 |

A client with 768 reads open sent each in its own packet, to the next node in turn. It now gathers for a sixteenth of a read's time, and sends the run to one node, whose answers then come in one packet too. The choice of two nodes
gave nothing that these runs can show for lookups. The slow machine was slow as a leader, whatever its reads.

At 256 readers a node the rate is set by the round's 40 ms, so the comparison of sizes needs more:

| Readers for each node | Lookups, 12 nodes | 48 nodes | Of linear | View reads, 12 nodes | 48 nodes | Of linear |
|---|---|---|---|---|---|---|
| 256 | 37,500 | 202,000 | 1.35 | 51,900 | 183,500 | 0.88 |
| 1,024 | 135,000 | 370,000 | **0.69** | 132,000 | 470,000 | 0.89 |
| 2,048 | 218,000 | 597,000 | **0.68** | | | |

The lookups on 48 nodes are three generators' rates times four thirds. Those nodes were 55 to 60% busy, as the twelve were, so neither size was saturated. Four machines served as generators at both sizes, with up to 24,576
readers each, and may have been the limit.

With 2,000 lookups a second in an open loop on 48 nodes, p50 / p99 were 28 / 62 ms, and 34 / 85 with one node paused for 300 ms in every 2 s. Branches had 59 / 144 and 58 / 284, on other machines. I never found why followers did not help then.

## Extracting once

On 300 nodes with 96 leaders, half of a round took 15 ms and the whole 34. The mirrors' thread was 12% of a core on every leader, since each of a table's 64 owners had it go through every new batch:
31,000 visits a second. The leader now extracts a batch once, divides it by shard, and keeps a minute or more of that. A mirror whose position is inside a chunk, as after a follower's answer, is served the old way once.

## What is left

The 25 ms that [a follower waits](followers-vouch.md) is most of a slow round. It is paid whenever a leader is slow but still appending, which is what a starved machine looks like.
