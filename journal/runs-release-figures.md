# Five minutes of the burst, against 0.4.0

**Method.** 0.4.0 and 5f6644a5 took turns, three runs each, on a 32-core virtual machine that ran nothing else. Three nodes and the store shared its disk. Each build used its own load generator.
These are all the runs that were made. No answer was wrong or unchecked. Merges that are left for later are not counted, since 0.4.0 cannot measure them.

```sh
bench/measure halyard:20,halyard-burst:300 --warmup 20 --progress --set node.real_time=false
```

| Times in ms | 0.4.0 | 5f6644a5 |
|---|---|---|
| Seconds that the machine's CPUs waited for their host | 1,072; 8; 107 | 5; 7; 15 |
| **Burst, thousand rows for each CPU-second** | 358; 414; 341 | 500; 454; 377 |
| Million rows a second | 4.00; 4.01; 3.99 | 4.00; 4.00; 4.00 |
| Ack p50 | 50; 9.6; 19 | 14; 16; 23 |
| Ack p99 | 3,805; 208; 2,382 | 225; 389; 901 |
| Longest stall of acks | 1,996; 547; 3,177 | 654; 929; 2,154 |
| Write-to-answer p50 | 85; 19; 34 | 23; 26; 38 |
| **Write-to-answer p99** (limit 100) | 3,455; 295; 2,640 | 277; 521; 1,383 |
| Durable ack p50 | 1,144; 860; 972 | 662; 688; 754 |
| Durable ack p99 (target 1,000) | 4,891; 1,506; 3,785 | 1,410; 1,588; 2,376 |
| View p99 (limit 1,000) | 10,110; 210; 1,806 | 52; 334; 1,068 |
| Raw aggregate p99 (limit 1,000) | 14,120; 103; 224 | 66; 111; 156 |
| Search p99 (limit 2,000) | 3,424; 259; 2,224 | 248; 421; 727 |
| The slowest of billing's totals | 1,014; 913; 702 | 1,468; 568; 1,194 |
| Limits missed besides write-to-answer | view, aggregate, search; none; view, search | none; none; view |
| **`halyard` for 20 s, thousand rows for each CPU-second** | 163; 208; 173 | 258; 230; 212 |
| Its ack p50 | 13; 7.0; 8.7 | 10; 11; 11 |
| Its ack p99 | 104; 20; 32 | 21; 24; 30 |
| Its write-to-answer p50 | 25; 14; 18 | 18; 19; 21 |
| Its write-to-answer p99 | 148; 34; 53 | 32; 41; 46 |
| Its durable ack p99 | 1,145; 1,169; 1,380 | 877; 967; 988 |
| Its limits missed | write-to-answer; none; none | none; none; none |
| The largest node's peak, MiB | 3,572; 3,498; 3,514 | 3,383; 3,399; 3,758 |
| GB written to the disk | 294; 295; 292 | 317; 315; 320 |

**Both builds missed the burst's write-to-answer limit in every run,** and neither met the target for durable acks or came near 800,000 rows for each CPU-second.

The medians differ by 27% in the burst and 33% in `halyard`, but the host was busy in two of 0.4.0's runs, which flatters the new build.
Against 0.4.0's one calm run, the two runs beside it gain 21% and 10% in the burst, and the third loses 9%. Their tails are no better than that run's, and their median acks are 4 to 13 ms slower.
The new build's runs got steadily worse although they hardly waited for the host. The cause is not known.

Its worst steps still [follow the disk](disk-traffic.md): a write took 3 to 24 ms in them, and about 1 ms or less in most others. Its logs' files took 3 to 4 GB, and 5.2 at the end of the third run.
But that run was also over the limit in nearly every step in which the disk was quick.

It writes 8% more than 0.4.0, where [shorter runs](row-path-fourth-pass.md) of an earlier build wrote 3% more. A surge's earlier seals may cause more merging. Merged bytes were not counted.

## A kill in the burst

No fault had been tried on a log that surges. So one run of `bench/measure halyard-burst:45 --warmup 20 --kill-after 45` killed one of the three nodes for good, on a shared machine with a load average near 200.
All 11,625 answers and the audits were right. The nodes were seconds behind before the kill and took only 2.9M rows a second, so its times say nothing, and the logs will have surged only in some seconds.
