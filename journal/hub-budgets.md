# A budget for the mirrors' hedges

**Problem.** At 12M rows a second on 300 nodes, [the mirrors' rounds stopped](hubs-that-pull.md) and never came back. The leaders' threads for reads took 50 to 60% of a core, where they take 4% at 8M.

The cost was not the hedges themselves. Each leaves a mirror at positions that its hub's buffer lacks, and a leader then passes over all shards' rows for that mirror alone. That makes the leader late, which causes more hedges.

`HubSimulation` had no such cost. It now gives each replica one thread and a time for each row. With 120 mirrors, and a leader 1% busy with the shared pull, one second of slow hubs, of a slow leader or of a frozen hub then stopped all rounds for good.

## What was tried

Each cell is the time until rounds are normal again after that second. The runs lasted 7 to 10 s.

| | All hubs slow, at 0.5% | At 1% | A leader slow, at 1% | A hub frozen, at 1% |
|---|---|---|---|---|
| Before | | Never | Never | Never |
| Eight single parts in a call, eight questions with followers of their own, and a node may pass three hubs by | Never | Never | 1 s | 5 s |
| A node may pass one by | 1 s | Never | 1 s | 2 s |
| **And slow followers are spared** | 1 s | Not yet, but falling | 1 s | 2 s |
| The same without the limits of eight | 1 s | Not, at 1.7 s a round | Never | 3 s |

With three, a node could pass all of three hubs by, and pull for itself. Holding a question for 2 s while its own part was under way helped a slow leader and hurt slow hubs, and was left out.

The root would be for a leader to read once for all of a call's single parts. That was only reasoned about. Without it, a cluster in which all mirrors miss at once still cannot catch up if reading for each alone takes more than a core.

## What 300 machines showed

At 12M, hubs missed 1,100 to 1,500 times a second in place of 11,000 to 17,000. Writes went on, and no read failed. But [lookups took 16 s](runs-300-nodes.md#the-third-run), since the heaviest leaders were saturated by their writes.

The first version had three faults.

| Seen | Change |
|---|---|
| While a zone was down, hubs asked followers 1,700 times a second and missed 7,600 times. No follower can vouch then, since that takes both, and each question that had asked one then needed its own part from the late leader | A follower that fails is spared too, and its questions go back to the shared pull. In the simulation, 560 single parts became 24 |
| By reading: one slow follower made a hub patient with all its leaders, and on these hosts one always is | Followers are spared for each leader apart |
| Behind a leader that took over 100 ms for each call, some rounds took 1.5 s, probably waiting for their turn | 16 single parts in a call |

With these, [a lost zone on 126 machines](runs-300-nodes.md#three-builds-on-the-same-126-machines) cost 21,000 misses in the minute around it, where the earlier build had 545,000. In the simulation, slow hubs at 1% now leave rounds at about 2 s, and do not end in 5 s.
A hub that is no reader also keeps four times as many bytes, since by reckoning it held only 1.4 s of rows at 12M. That was not measured by itself, and 12M was not run again after the three changes.
