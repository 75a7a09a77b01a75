# A budget for moves

**Problem.** Under a surge, nine log nodes that stood still took 2.37M rows a second, and a ring that grew to 15 took 1.34M (medians of three runs on 15 pinned cores). [On 300 nodes](runs-release-clusters.md#12m-rows-a-second) the ring went from 60 to 297, with 48,000 epochs.
A calm load there had 109 rounds of moves in five minutes. The simulation showed none of it, because its moves were free.

## The simulation first

`MoveCosts` charges both leaders 3% of a machine for a second for each epoch, and a copy 2% plus its backlog. Each round costs every log node 15%. A new leader's rows cost 2.8 times the usual, and its compilers 25%, fading over 40 s. A full machine takes fewer rows.
**These figures are fitted, and were not measured one by one.** They make 60 epochs a second on 15 nodes halve the rows, as they did. The model has no reads.

| `MovesUnderLoadTest` | A ring that stands still | Release 0.6.0 | Now |
|---|---|---|---|
| 15 nodes: share of the rows in the first minute; epochs | 0.87 | 0.38; 4,158 | 0.90; 137 |
| 36 nodes | 0.85 | 0.32; 9,893 | 0.91; 199 |
| 300 nodes | 0.74 | 0.66; 9,905 | 0.82; 1,434 |
| Log nodes of the 300 after two minutes | 60 | 270 | 180 |
| Rounds in five minutes of robbed hosts | | 19 | 13 |
| Rounds for a zone's return. The first figure had twice the load | | 23 | 6 |

## Options

Only the last was built. The others are reasoned.

| Option | Verdict |
|---|---|
| Cap the ring | A lasting load never gets its nodes |
| Wait a minute before the first growth | It would pass a surge of a minute, and harm a longer one just as much |
| Grow only while rows are held back | Producers slow themselves, so no node knows what is offered |
| Put the new nodes side by side, so that only two windows break | Each heavy partition would then need three copies, where one or two do |
| One rate of epochs, and nothing else | The thousands of light moves would still be made, and each round would still hold up the reads |
| **A price for each round, spent on the heaviest first. Moves that only tidy wait for rare rounds** | Built. [The controller's page](../docs/internals/controller.md#the-budget-for-moves) has the rules |

Most of the gain comes from what is not moved. A growth breaks two thirds of the windows, and every partition in them used to go to a new one at once. Now a replica set may stay as it is.
`RingPressure`, the timers of [trials](trial-of-a-spare.md) and the controller's own rest are gone. A spare still begins with a sample, and the rest between rounds gives its compilers their time. The code did not get shorter.

## On machines

These are single runs on 15 pinned cores, and each has other changes of that day, to reads, writes and priorities. So they do not give this change's gain alone, but for the first two rows.

| Build | Rows a second in the surge | Epochs by its end | Failed reads |
|---|---|---|---|
| Before | 0.5 to 1.3M | 1,952 | 633 |
| A first form of the budget, and no change to reads | 2.5M, falling to 1.5M | 223 | 775 |
| With shared pulls | 2.1M | 331, half of them for one false failover | 16 |
| With late reads that rest | 2.4M | 153 | 0 |
| With the rules for recovery and idle nodes | 2.4M | 120, of which 52 came before the load | 0 |

In the last run the views' p99 was 1 to 3 s until the newcomers had their share, and 0.2 to 0.7 s for the surge's last 20 s. Every limit held again within 5 s of its end.

## What went wrong

- **A node that chokes looks empty.** Weights are the rows that were taken. So full nodes were given more, from newcomers that took all of theirs. No weight goes to a full node now.
- **Then a ring could stay overloaded for good.** Newcomers had their share by rows, while the old nodes were full of small writes and reads. In the model it ended at 0.63 of the rows. Idle nodes now take from full ones whatever they lead, and it ends at 1.00.
- **The recovery was taken for a reason to move.** After the surge, 180 epochs made acks take 8 to 11 s again. A ring that recovers is now left alone for a minute.
- **The budget was bypassed.** On 126 machines, 12M rows a second still collapsed. 106 full nodes were taken for slow, and a failover waits for no budget. My test for "full" also asked for 60% of own work, which reads and tunnels left those nodes just about. It now asks only the machine. Of 28 slow nodes at the end, ten were so at the network, ten at the store and eight at answers, so all kinds are excused.
  Those failovers explain only a part of that run's epochs. I guess that links which seemed broken caused the rest, and a full ring now believes those 3 s later. None of this was run on machines when this was written.
- A pinned node reported the load of all 32 cores, so the scene's controller could not tell full nodes from idle ones.
- Leaving compiling out of the first growth's reasons was not built. The compilers take 15 to 20% throughout a surge, so a discount for them would have stopped every growth.

## Cost

After a growth under load, light partitions reach the new nodes over ten minutes or more, and nodes have more replica peers meanwhile. In a large, calm cluster a zone that returns leads its share after about five minutes. If a surge comes first, it gets it in steps of 3 s.
While the ring is full, a slow node keeps its duties until it has CPU to spare, and a cut between nodes stalls writes for 3 s more. A robbed machine may wait 15 s for its round.

## Left

- Weight is rows. On 126 machines the slowest leaders were those with thousands of small writes a second, which a growth leaves where they are. Only a node's CPU corrects for that.
- Dividing a table can take in log nodes as readers, if no others are left.
- A new leader of the controller forgets the last growth and the rest.
