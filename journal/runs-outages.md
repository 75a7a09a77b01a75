# Runs: store outages and overload, up to release 0.2.0


The machines and their caveats are those of [the other runs](runs-separate-machines.md#the-machines). The load was `bench bulk
--warmup 20 --give-up 10`: 4M rows/s of plain batches into one table, with two key lookups a second and no views. For 20
minutes the stores passed 22.5 MB/s in all, a third of what that rate needs, and had these faults besides:

```json
{"latency_ms": 1000, "latency_p99_ms": 5000, "throttle": 0.5}
```

## A budget with room

48 nodes of 2 cores and 8 GiB had 21 GiB of budget each, on eight one-core stores. One node was killed for good at minute 10.

![Rate, backlog, latency and refusals through an outage with room](outage-room.png)

| | Result |
|---|---|
| Audit | All 6,240M rows were acknowledged and there once. All 3,120 lookups were right |
| Refusals | None |
| Ack p99 | 20 ms in the outage, against 25 ms in the minute before it (medians of 5 s intervals). Over the whole run it was 41 ms. In the two minutes after the kill the median was 52 ms, and the worst interval 338 ms |
| The kill | Stalled writes for 0.87 s |
| Write to answer, p99 | 113 ms in the outage against 199 ms before it, measured likewise, but 10 to 17 s for 80 s after the kill |
| Backlog | 560 GB on all replicas and 82 GB of copies. Nodes had 9 to 17 GB each, in at most 2.6 GiB resident |
| Headroom | The least of any node's, plus the time gone by, was 1,730 s at 10 s, 1,781 s at 30 s and 1,806 s at 300 s. No refusal came to compare it with |
| Drain | 739 s, with the load still on for the first 270 s and the audit running from 450 s |

The generator waits three minutes for the last rows to be durable, so it reported that limit as missed, and those for
`write_to_answer` and the growth of durable lag.

## A budget that fills

![Rate, backlog and refusals through an outage that fills the budget](outage-fills.png)

Ten nodes of 4 cores had 12 GiB of budget each. One was killed at minute 10 and started 30 s later. Around minute 16 the
stores were down altogether for two minutes, and another node was killed and started. This run is from before release 0.1.0,
and almost nothing drained during its outage.

| | Result |
|---|---|
| Audit | All 2,464M acknowledged rows were there once, and none of the 1,769M that were given up. Every read was right |
| Before the first refusal | Ack p99 was 37 ms, against 74 ms before the outage (medians of 5 s intervals; the earlier ones had cold code) |
| Headroom | The first refusal came at 160 s. From 30 s into the outage, headroom foretold 158 to 165 s. Before that it was up to three times too high, since that build counted an overdue drain |
| Refusals | 61,000 in all for 240 producers, which wait out their hints |
| Restart with 11 GiB of backlog and no store | It answered `/health` after 4 s and had its backlog again within 30 s, in 2.6 GiB resident against 3.9 GiB before |
| Drain | 114 GB on all replicas in 86 s, with 4M rows/s still offered |
| 20 quiet producers on another table | **6.5% of their rows were refused or held back** |

The quiet producers lost because leaders forgot heavy users when partitions moved. With that mended, a smaller run (10
one-core nodes, 1 GiB each, 1M rows/s, 200 s and one kill) took all of their rows, with an ack p99 of 64 ms. The fullest
node still reached 94% of its budget.

## Headroom, a failover and a restart

Three one-core nodes with 5 GiB of budget each took 400,000 rows/s while the store was down for 320 s. One was killed at 190 s and started at 280 s.

| | Result |
|---|---|
| Audit | All 132M acknowledged rows were there once, and none of the 21M that were given up. No lookup was wrong |
| Headroom | From 7 s on it foretold 262 to 266 s. The first refusal came between 261 and 266 s |
| Lookups after the kill | Up to 8 s for 10 s, and then as before |
| The restart | It had its 4.3 GB of backlog within 27 s, in 0.8 GiB resident against 1.1 GiB before |
| Lookups after the restart | **34 timed out** while the node had no copies and no idle CPU |
| Drain | 107 s, with the load still on for the first 20 s |

## Three times the peak

Three one-core nodes took `bench bulk --rate 0 --warmup 50 --seconds 50 --no-reads`, and then three times that rate for 135 s with
`--give-up 5`. `bench quiet --warmup 10 --seconds 100` ran beside it from another machine. All audits were right.

| | Result | Target |
|---|---|---|
| Rows a second | 1,064,000, which is 94% of the peak of 1,134,000 | 90% |
| Resident memory | At most 1.6 GiB, against 1.4 GiB at the peak | Flat |
| The quiet producers' acknowledgments | p50 47 ms, **p99 168 ms** | p99 100 ms |

`OutageTest` in `cli` runs a small outage with a full backlog, a kill and an audit in every build.
