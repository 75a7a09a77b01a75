# What the fixes of 0.4.0 cost

Release 0.3.0 (`d5ec5152`) and `a8d670e2`, which had most of the fixes, ran alternately three times on an otherwise idle virtual machine with 32 AMD EPYC cores:

```sh
bench/measure halyard:10,halyard-burst:25 --warmup 10 --set node.real_time=false
```

| Measure, in the order of the runs | 0.3.0 | With the fixes |
|---|---|---|
| `halyard`, thousands of rows for each server CPU-second | 145, 194, 191 | 160, 178, 186 |
| Write-to-answer p99, ms | 141, 33, 32 | 35, 32, 34 |
| `halyard-burst`, thousands of rows for each server CPU-second | 392, 459, 452 | 325, 416, 404 |
| Write-to-answer p99, ms | 61, 45, 40 | 239, 47, 53 |
| Raw aggregate p99, ms | 119, 88, 67 | 211, 145, 192 |
| View read p99, ms | 38, 30, 23 | 335, 26, 29 |

Every run held its rate, and no answer was wrong or unchecked. In the first pair the host was busy: the machine's cores waited 40 and 74 s for it, against 3 or 4 s later.

Two later commits were timed in the same way, on a host that was busy in most runs:

| Measure, in the order of the runs | 0.3.0 | Shortly before `0d7372d5` | 0.3.0 | `032e8d61` |
|---|---|---|---|---|
| `halyard`, thousands of rows for each server CPU-second | 133, 179, 182 | 163, 160, 166 | 144, 167, 164 | 160, 149, 159 |
| `halyard-burst`, the same | 409, 429, 443 | 400, 347, 375 | 395, 411, 402 | 350, 352, 402 |
| Its write-to-answer p99, ms, against a limit of 100 | 127, 47, 41 | 59, 229, 112 | 90, 64, 79 | 172, 101, 44 |

Again every run held its rate with no wrong answer. In the last column's first two runs the cores waited 84 and 52 s for the host, and in the third 2 s; beside it, 23 to 39 s.

The next timing came after commits had begun to look for their objects:

| Measure, in the order of the runs | 0.3.0 | `2bba4699` |
|---|---|---|
| Seconds that the cores waited for the host | 38, 3, 77 | 28, 102, 91 |
| `halyard`, thousands of rows for each server CPU-second | 150, 186, 157 | 153, 183, 151 |
| Its durable ack, p50 and p99, ms | 475 and 713, 472 and 713, 480 and 822 | 684 and 1,009, 655 and 973, 708 and 1,096 |
| `halyard-burst`, thousands of rows for each server CPU-second | 373, 451, 400 | 363, 330, 351 |
| Its write-to-answer p99, ms | 160, 59, 58 | 122, 307, 126 |
| Its view read p99, ms | 166, 35, 31 | 174, 1,212, 128 |
| Its durable ack p99, ms | 1,002, 782, 901 | 1,295, 1,325, 1,161 |

No answer was wrong or unchecked. The second run of the fixes also missed the limit for view reads, and 0.3.0's first missed that for write-to-answer in `halyard` too.

A later timing had a quieter host:

| Measure, in the order of the runs | 0.3.0 | `fc2044ef` |
|---|---|---|
| Seconds that the cores waited for the host | 67, 4, 13 | 7, 7, 4 |
| `halyard`, thousands of rows for each server CPU-second | 155, 188, 174 | 170, 163, 172 |
| `halyard-burst`, the same | 388, 428, 446 | 382, 407, 414 |
| Its write-to-answer p99, ms | 347, 40, 45 | 79, 78, 51 |
| Its view read p99, ms | 340, 24, 23 | 78, 45, 30 |
| Its durable ack p99, ms | 1,512, 809, 877 | 1,201, 1,166, 1,086 |

No answer was wrong or unchecked, and only 0.3.0's first run missed a limit.

The last came after commits had begun to ask the voters:

| Measure, in the order of the runs | 0.3.0 | `782cb105` |
|---|---|---|
| Seconds that the cores waited for the host | 31, 47, 10 | 25, 7, 36 |
| `halyard`, thousands of rows for each server CPU-second | 150, 171, 181 | 162, 181, 149 |
| Its durable ack p50, ms | 504, 483, 470 | 752, 783, 796 |
| `halyard-burst`, thousands of rows for each server CPU-second | 404, 370, 423 | 370, 394, 366 |
| Its write-to-answer p99, ms | 63, 454, 61 | 68, 81, 175 |
| Its durable ack p99, ms | 904, 1,086, 825 | 1,378, 1,219, 1,948 |

No answer was wrong or unchecked. 0.3.0's first run also missed write-to-answer in `halyard`.

So a durable acknowledgment takes about 0.3 s longer, and the burst 5% to 12% more CPU for a row at the median. It missed its limit for write-to-answer in nine of eighteen runs, against four of eighteen. Its raw aggregates' tail is up to twice as long. The cost was not traced to single fixes. The likely ones are the checksum of each log record that
is read back, smaller sort slices, and scans that wait for memory. These runs are short, and do not replace those of 170 s behind the manual's figures.

## The fixes after 0.4.0

Commit 999b92ba has the fixes of 0.4.0's known bugs, admission of reads, histograms, and [the smaller garbage](row-path-small-steps.md). It was timed against 0.4.0 alternately, on a 32-core machine of its own:

`bench/measure halyard:20,halyard-burst:60 --warmup 25 --set node.real_time=false`

| | 0.4.0 | 999b92ba |
|---|---|---|
| Seconds that the machine's CPUs waited for their host | 181; 109; 11 | 271; 2; 19 |
| `halyard`, thousand rows for each CPU-second | 182; 227; 213 | 239; 205; 208 |
| `halyard`, write-to-answer p99, ms | 173; 28; 31 | 27; 31; 32 |
| Burst, thousand rows for each CPU-second | 334; 400; 414 | 393; 454; 439 |
| Burst, write-to-answer p99, ms (limit 100) | 302; 127; 133 | 192; 63; 61 |
| Burst, durable ack p99, ms | 2,088; 1,308; 1,323 | 1,310; 1,218; 1,289 |

No answer was wrong. The steady load is unchanged. The burst's median is 10% better, but the ranges overlap, and the one calm pair differs by 6%. So the fixes cost nothing that shows, and a gain is likely but not proved.
These runs are too short to show the rewrites that a burst leaves for later.
