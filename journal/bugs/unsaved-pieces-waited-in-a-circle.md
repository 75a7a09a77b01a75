# After an outage with failovers, views were built again from files

**Found by** a tester (a model): 20 minutes of a slow store, with two kills. A minute after the store was back, all four nodes rebuilt the view from files. Its reads took 9 to 30 s, and 13 timed out. No answer was wrong.
Two minutes of a store that was down did not repeat it.

**Causes**, by reading and then in a model. The original run was not traced.

1. One piece filled the gaps of several leader moves. It then waited for another node's piece from between those moves, which waited for it. [The first design](../gaps-and-loans.md) knew this, and let handoffs run out after a minute.
   But a piece cannot be divided, so taking one range from its holder drops the rows of all its other partitions too, and that spreads.
2. A new leader asked only the former one. If that had died, nobody told it of earlier holders, so it made their rows again, and its save dropped their pieces.

`SaveOrderTest` moves leaders and kills nodes among four real `DerivationState`s, saves nothing meanwhile, and then asks whether all pieces can be saved as they are.

| Rule | Histories of 500 that needed rows made again |
|---|---|
| As it was | 467 |
| Only asking the other replicas too | 455 |
| Only separate pieces for each move | 204 |
| Both, with gaps grouped by when this node gained their partition | 25 |
| **Both, with gaps grouped by the move that began the epoch in which they end** | 0 |

I had guessed that the first cause was the only one; the model showed the second. Gaps that wait for nothing stay in one group, since a new view would otherwise read its table's files once for each past move.

**What is left.** A node that has restarted does not know earlier moves, and goes by epochs' numbers. A holder that is no longer a replica is not asked. So handoffs still run out, and a slow store still counts toward their minute.
