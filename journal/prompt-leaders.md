# A full leader must still answer reads

**Problem.** [On 300 machines](where-the-time-goes.md), lookups stalled for seconds whenever one log node had no idle time, and took 54 ms where 11 is the limit.

## The questions for many machines

One machine has no tunnels, no robbed hosts and not 60 leaders with two cores each. 126 machines are the fewest on which 60 log nodes do not also scan.

1. Where do the 54 ms go: to the leaders, their followers or the hubs?
2. Do other priorities of a node's threads shorten the tail, also while a machine is full?
3. Do the hubs' rules for followers help or harm?
4. What do idle nodes spend their CPU on?

## Method

One run of `halyard-burst` lasted 510 s, with `cluster.log_nodes=60`, on the build "Compare the hubs' rules by the clock". All nodes changed their threads' priorities every 10 s, and their hubs' rules every 30 s.
For half of the run, twelve busy loops ran for 2.5 s on two random machines in every 10 s. The figures are the nodes' own times for 190 short reads a second, from the 40th second on. Hosts took 11% of the log nodes' time. Every answer was right.

## Priorities

In every way, the log's thread is real-time.

| Niceness of the other threads of requests; of the compiler | Mean, ms | Over 100 ms | Over 300 ms | The same with busy loops |
|---|---|---|---|---|
| -5; -10, as it was | 89 | 15.9% | 3.2% | 91; 22.5%; 4.2% |
| **-19; -10** | 55 | 9.3% | 0.5% | 51; 7.6%; 0.3% |
| -19 with a slice of 0.2 ms; -5, and it and all background threads as `SCHED_BATCH` | 51 | 7.6% | 0.2% | 62; 10.4%; 1.0% |

Each cell has seven or eight intervals. The last two rows cannot be told apart, so the simpler was built. Writes took 8.4 to 8.8 ms in all of them.

The script gave -19 whatever a thread used. The node gives it to the lightest of those threads, up to 40% of its cores together, since [a busy one has starved sealing before](fair-cpu.md). That limit was reasoned, and not timed. [It is now 20%](priority-inversion.md#shares-on-a-full-node).

## Followers

| The hub asks a late leader's followers | Asks a second | Over 30 ms | Over 50 ms | Over 100 ms |
|---|---|---|---|---|
| As it was: after 10 ms, with a part for each question | 550 | 83% | 50% | 16.6% |
| The same, and a slow follower is spared for 0.1 s in place of 2 | 600 | 83% | 49% | 12.9% |
| Only with the shared part | 340 | 72% | 39% | 10.5% |
| After 80 ms | 17 | 66% | 34% | 9.8% |

Each row has 11 or 12 intervals, with all three priorities. **On these machines, asking followers early made reads slower.** I had expected the opposite, and that sparing them for 2 s had caused the long stalls.

A leader needs 0.5 ms for a pull, and its answer is back after 4.7 on average. But 7% of answers take over 10 ms, 1.7% over 20 and 0.2% over 50, nearly all of it outside the node, in the hosts and tunnels. A follower needs 39 ms.
So with a patience of 10 ms, nearly every round over 60 leaders asks some follower, whose answer comes later than the leader's would have, and the hubs' extra work slows the other calls.

A fixed 80 ms would make every read wait that long for a paused leader, also in a quiet cluster. So `LeaderPatience` adds up to 30 ms to the patience, as much as keeps all but one call in 200 within it. A leader whose last call was late gets no extra, and does not raise it for the others.
In the simulation, with a tenth of the calls up to 25 ms late, questions to followers fell from 349 to under 121 in 5 s, and the scenes with a frozen or slow leader keep their limits. This rule was not among those that ran above.

## Idle nodes

A profile of three nodes without a role was mostly their merges, and otherwise flat. With `-XX:-ZProactive` on half of the nodes, collections of the old generation fell from 0.5% of a core to almost nothing. That would be about one core on 300 nodes, and was not taken, since idle heaps then fill up.
