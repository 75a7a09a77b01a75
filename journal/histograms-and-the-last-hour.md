# Histograms, and the last hour in the console

`/metrics` had only counters and gauges, so an operator could get a mean from two of them but no p99, and no figure for lag at all without a SQL query.

| Question | Options | Chosen |
|---|---|---|
| How much of Prometheus's client | All 114 registrations on its registry; or only its `Histogram` and its text writer | The second. Parts hold plain `LongAdder`s, which the system tables and tests read, and its counters add nothing to those. Our own writer is gone, so whole numbers are now written as `7.0` |
| Classic or native histograms | Native ones have finer buckets, but need the protobuf format, and take a lock when they rescale | Classic, with 25 bounds that include each of the workloads' limits but 30 s of lag |
| Where writes are timed | In each port, which includes decoding; or once in the gateway | The gateway. It costs two clock reads and a callback for a batch that takes about 84 µs |
| Lag | Asking the whole cluster for each table, as `system.watermarks` does, is N² messages if every node samples | Each leader reads its own figures every 5 s |
| The last hour | In the browser, which shows nothing from before it was opened; in a table, which stops in the outage that one wants to see; or a ring on each node | A ring of 360 steps |
| Merging nodes' p99 | Sending buckets gives the true p99, at 25 times the bytes. Taking the worst node's is an upper bound | The worst node's, and the title says so. One slow node then shows, which a cluster-wide p99 can hide at 300 nodes |

Steps are aligned by age and not by time, so no clocks are compared. A node that restarts loses its hour, and one that was paused has its older steps shifted by the pause.

**A lag of nothing, in the worst outage.** With two of three nodes paused and a row waiting, the third reported a lag of 0 for every stage: its leases had run out, and the greatest lag
of no partitions was 0. It now reports NaN, and the console a gap, if it can prove none of its leaderships. NaN for any one missing partition would hide a real lag at every change of leader.
