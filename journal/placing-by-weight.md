# Partitions are placed by weight

**Problem.** At 12M rows a second on [300 nodes](runs-300-nodes.md), the heaviest leader had 610,000, three times the mean, and every mirror fell behind it. Forty producers write five eighths of the rows, and hash onto 60 leaders.
Three rules were at work. Homes went by count. A saturated node gave leaderships away, also by count. And load only traded partitions between neighbours, while all were at home, so the second rule blocked the third.
Any change of the state also dropped all measurements. With the real controller and a model of those machines, the heaviest leader went from 670,000 to 576,000 in five minutes, and to 442,000 without the second rule.

| Option | Verdict |
|---|---|
| Work out the best placement in each round | Reasoned. Noise would move most partitions every time |
| Keep every leader at the head of its window | Reasoned. Every move would then copy a replica, which needs all three caught up, just when one is overloaded |
| Place all partitions by weight, with a small weight for idle ones | Reasoned. One number for each node cannot spread each table, which is the only guide before a burst comes |
| **Heavy partitions stay until a node is too full or too empty. One plan then moves them, nearest first. Light ones fill up by count** | Built |

So count still places the partitions whose rows do not matter. The trades and the separate relief are gone: a saturated node is one more kind of full node. [The controller's page](../docs/internals/controller.md#placement) has the rules.

The plan is made whole on paper before anything moves. A partition of 187,000 fits on no node at first, since each has 75,000 in smaller ones. It displaces those, and only their final homes are ever issued.

## In the simulation

`PlacingByWeightTest` has the burst at 12M on 300 members, with every measurement off by up to 10%. These are 30 seeds. Replicas catch up at once there, so real copies will add seconds.

| | Median | Worst |
|---|---|---|
| The heaviest leader at first, over the greater of the mean and the heaviest partition | 3.1 | 4.2 |
| The same after 30 s | 1.12 | 1.18 |
| Seconds until it is under 1.3 | 7 | 10 |
| Rounds with moves | 4 | 4 |
| Epochs issued | 390 | 502 |

On eight running nodes of one machine, six producers of about 11,000 rows a second each began on one leader. Each had a leader of its own after 9 s and after 7, in two runs, and the longest write took 0.24 s.

## What went wrong

- **Small partitions moved for nothing.** The first limit for a heavy partition was absolute, 135 rows a second here, and filling a node took all of its neighbours' small ones first: 656 to 810 epochs. They also cost more in messages than their rows say. With a limit of a quarter of the mean partition, the same seeds took 381 to 454.
- **A trickle of moves followed.** Noise took partitions across that limit, and each that became light could be moved by count. A partition now becomes light only when it moves anyway, or the whole load changes by half.
- One to three moves still came a minute later in half of the seeds. I blamed the noise again, and tried to settle it for longer, with no gain. They are leaderships that wait out a node's minute after saturation, and nothing moves after them.

## A node that returns

The first version gave a returning node its whole share in one plan, and a large cluster's least step, a third of its partitions by count, covered all the heavy ones. It now takes a quarter every 3 s, while it has CPU to spare.
In the simulation its rows cost 2.8 times the usual for 40 s:

| Most CPU that it needed; rows a second that it ended with | 3 nodes | 12 | 120 |
|---|---|---|---|
| All at once | 81%; 22,000 | 82%; 24,000 | **118%; none** |
| In steps | 81%; 23,000 | 81%; 49,000 | 89%; 48,000 |

## A producer that is too heavy for one leader

No placement gets below the heaviest partition. The Java client's `SpreadProducer` gives a source several IDs on different partitions, and sends its batches to each in turn. With 16 for each of the forty heavy producers, even the old controller ended at 275,000 for 12M in the model.
It is no default, since order between the lanes is lost, and with it the promise that a table holds a prefix of what was sent. Choosing the lane with the fewest batches in flight would pass a slow leader by, but a source could then not resume by number.

## Left

- Weight is rows. A wide row, or a table with many views, weighs no more than a narrow one. Only a node's CPU corrects for that.
- Followers' load is not levelled by itself. It is at most that of the four neighbours.
- Only the Java client can spread a producer.
