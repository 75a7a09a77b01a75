# In a large cluster, voters do nothing else

**Problem.** On 300 nodes, killing the controller's leader stalled writes for 1.4 s and reads for 5. In an overloaded cluster, a killed zone was declared down after 17 s.

I first believed what the report of that run said, that late answers had earned the dead nodes time. But a refused connection earns none. The voters' logs showed where the time went:

| From the kill of the leader, in seconds | Burst, two runs | Overloaded, with its zone |
|---|---|---|
| From standing to leading | 0.2, 0.2 | **10.6**, and two terms |
| From leading until the dead are recorded | 0.7, 0.95 | **5.4** |

The voters also held partitions and ran scans. The new leader had some hundred threads on two cores, dialled 300 nodes, and planned with cold code. The second term may have had another cause: a restarted voter's gate
raised its floor in every round, which was mended at the same time. Reads noticed at all because the dead leader had led partitions, and every read needs all of them.

| Change | Why |
|---|---|
| With 45 other nodes, voters hold no replica and get no share of reads | That is 1% of 300 nodes. The leader's death then stalls nothing, and an election has idle cores |
| Heartbeats and the controller get real-time priority | The log's and the readers' threads had it, so a busy node's heartbeat waited behind them. Nine healthy nodes were declared down in that overload. One of the five whose logs I read had a full heap, which this does not mend |
| Followers keep a connection to every node | An idle one costs nothing |
| A voter answers another's question on a platform thread | Virtual threads waited behind queries for longer than the 500 ms allowed |

With these, killing the leader of 300 nodes in the burst stalled writes for 0.3 s, in one run.

Real-time priority for Ratis's threads was only reasoned about. It starts them at the election, so they would have to inherit it, and so would any shared thread that one of them happened to start.

## Three smaller faults

- **A dead node kept its replicas for more than 70 s**, where 60 is set. The leader had been killed meanwhile, and its successor counted again from zero. Every voter now counts from when it applied the verdict.
- **A planned stop of the leader left none for up to 2.3 s.** It now names a successor. Ratis's forced election skips the pre-vote, so a successor that lacks an entry, or has
  restarted and may not vote, would depose the leader and then lose. So it accepts only with the leader's whole log and an open gate. On nine local nodes, the successor led 59 ms after it stood.
- **A starved node was declared down for 0.3 s, and refused a write.** Its peers had suspected it, which halved the timeout for one heartbeat. The log does not show how long it was silent.
  A suspect now also needs a whole timeout since its last answer, which a paused node has had by then anyway. The refusal was its own log's, which had missed its followers for a second. The node that
  forwards a write now waits that out, as it does a change of leader.
