# What the fourth pass over the row path gained

**Problem.** [The redesigns](row-path-redesigns.md) gained 12% in the burst, missed its write-to-answer limit in every run, and slowed billing's totals and tiny batches.
This entry times the work since then as a whole, against the same release.

**Method.** 0.4.0 and 4d136dd5 took turns, three runs each, on a 32-core machine that ran nothing else. Each used its own load generator. Later commits and later merges are not counted.
No answer was wrong or unchecked.

```sh
bench/measure halyard:20,halyard-burst:60 --warmup 25 --set node.real_time=false
bench/measure tiny.json --rate 0 --no-reads --warmup 16 --seconds 8 --set node.real_time=false
```

`tiny.json` is `{"extends":"small","tables":[{"name":"meter_readings","streams":[{"name":"meters","batch_rows":3}]}]}`.
The host was calm only in 0.4.0's first run and in 4d136dd5's third. Billing's totals are asked once in ten seconds, so their figures rest on a few answers.

| | 0.4.0 | 4d136dd5 |
|---|---|---|
| Seconds that the machine's CPUs waited for their host, in the first command | 3; 302; 295 | 78; 427; 2 |
| `halyard`, thousand rows for each CPU-second | 212; 207; 205 | 235; 216; 261 |
| Its ack p50, ms | 7.0; 7.6; 7.7 | 10.5; 11.7; 10.0 |
| Its ack p99 | 21; 23; 26 | 21; 36; 20 |
| Its write-to-answer p50 | 14; 15; 16 | 19; 21; 18 |
| Its write-to-answer p99 | 38; 33; 41 | 32; 58; 30 |
| Its durable ack p50 | 754; 745; 778 | 630; 678; 580 |
| Its durable ack p99 | 1,193; 1,159; 1,181 | 946; 1,136; 930 |
| Its `billing_totals` p50 | 37; 61; 65 | 97; 65; 56 |
| Its slowest `billing_totals` | 98; 121; 72 | 102; 199; 119 |
| Its limits missed | none; none; none | none; none; none |
| Burst, thousand rows for each CPU-second | 355; 350; 354 | 457; 410; 534 |
| Its seconds for 60 s of rows | 60.1; 60.1; 60.4 | 63.7; 62.6; 60.0 |
| Its ack p50, ms | 12; 18; 16 | 14; 22; 12 |
| Its ack p99 | 283; 493; 341 | 905; 828; 38 |
| Its longest stall of acks | 560; 944; 858 | 1,246; 1,078; 171 |
| Its write-to-answer p50 | 24; 31; 28 | 24; 36; 21 |
| Its write-to-answer p99 (limit 100) | 396; 657; 512 | 1,436; 1,109; 56 |
| Its durable ack p50 | 971; 955; 942 | 700; 757; 628 |
| Its durable ack p99 | 1,911; 1,957; 1,870 | 3,033; 2,341; 1,013 |
| Its `billing_totals` p50 | 149; 233; 148 | 105; 146; 109 |
| Its slowest `billing_totals` | 186; 426; 302 | 168; 306; 161 |
| Its limits missed | write-to-answer in all three | write-to-answer; write-to-answer; none |
| The largest node's peak in both workloads, MiB | 3,255; 3,284; 3,250 | 3,503; 3,827; 3,301 |
| GB written to the disk in both | 89; 90; 89 | 92; 92; 93 |
| Seconds waited for the host, in the second command | 0; 59; 5 | 41; 4; 1 |
| Three rows in a batch, thousand rows a second at the peak | 397; 331; 349 | 285; 375; 380 |
| The same, thousand rows for each CPU-second | 71; 52; 56 | 53; 73; 79 |
| Its ack p50, ms | 7.1; 8.3; 8.1 | 9.8; 7.4; 7.4 |
| Its ack p99 (all over `small`'s limit of 12) | 14; 21; 17 | 21; 15; 14 |
| Its largest node's peak, MiB | 2,050; 1,880; 1,908 | 1,796; 1,755; 1,798 |

The burst gains 29% in rows for each CPU-second at the median, and 50% between the two calm runs. `halyard` gains 13% and 23%.
But 0.4.0's burst gave 381,000 in the earlier entry and 354,000 here, so figures from different days differ by several percent.

**The burst held every limit in only one run of three,** the calm one. In the other two it fell 3 to 4 s behind, and its write-to-answer p99 was worse than in any run of 0.4.0,
though two of those waited longer for their host than the first of these. The cause is not known: the disk was not watched, and three runs cannot tell a worse build from a worse minute.

`halyard`'s median ack is 3 ms slower, which matches the price of [longer rounds](cache-misses.md). Peak memory is 8% higher at the median, and 1% between the calm runs.

Billing's totals in the burst are now faster than 0.4.0's, where they took twice as long. Tiny batches follow the host more than the build: between the calm runs their peak is 4% lower, with 12% more rows for each CPU-second.

## A longer burst, with and without less inlining

710295fe then took turns with itself plus `-XX:InlineSmallCode=1000 -XX:FreqInlineSize=150`, on the same kind of machine. No answer was wrong.
A local cluster's nodes get their flags from `NodeSize`, so a first try that set them only in `bin/tidewater` never reached the nodes.

```sh
bench/measure halyard-burst:60 --warmup 90 --progress --set node.real_time=false
bin/tidewater bench-reads native native --warmup 8 --seconds 15   # a fresh cluster on six cores; the second line counts
```

| | As it is | Less inlining |
|---|---|---|
| Seconds waited for the host, in the burst | 177; 8; 431 | 1; 11; 42 |
| Thousand rows for each CPU-second | 364; 466; 413 | 520; 479; 474 |
| The nodes' cores | 10.8; 8.5; 9.7 | 7.6; 8.3; 8.4 |
| Of those, C2 | 0.65; 0.61; 0.59 | 0.30; 0.32; 0.33 |
| Write-to-answer p50, ms | 664; 76; 139 | 28; 207; 143 |
| Its p99 (limit 100) | 2,920; 1,382; 1,901 | 1,407; 1,453; 2,769 |
| Other limits missed | durable ack and view; none; none | none; none; none |
| Thousand lookups a second | 126; 126; 130 | 122; 138; 120 |
| The nodes' cores meanwhile, writes included | 3.90; 3.93; 3.90 | 3.94; 3.99; 3.94 |

The medians differ by 16%, but the host was much busier for the plain build. In the one pair with like hosts the flags gain 3%, which is no more than the compiler's 0.3 cores.
C2 was still at work in the measured minute, so this says nothing of fully warm nodes. Lookups differ by less than their spread. The flags were not adopted.

**Every run missed the write-to-answer limit, also on a calm host, and the slow steps follow the disk.** In good steps of 5 s a write took under 1 ms and discards about 0.2 s.
In bad ones a write took 15 to 40 ms, discards took 2 to 7 s, and the disk mostly wrote 500 to 850 MB/s, where the burst needs about 870. The three nodes and the store share that disk.
Whether discards cause this or only wait in the same queue was not tested, and 0.4.0 was not run for this long.
