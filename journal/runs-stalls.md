# Runs: many producers, and a slow store

All ran on four cores of a shared machine, with the nodes, the store and the load together. No answer was wrong in any.

## A slow store

`bench/stalls slow-store`. A node crashes at 50% of the time and returns at 65%, and another is restarted at 80%. Each node has one core, which it shares with the runs beside it.
`narrow` passes 50 kB/s and throttles 30% of requests. `late` answers after 4 s at the median and 12 s at p99, and passes 100 kB/s.

The short runs went two at a time, and some beside a build.

| Build | Store | Seconds; budget, MiB | Longest time with no new durable row, s | Slowest lookup, s | Lookups refused with a hint; timed out |
|---|---|---|---|---|---|
| Before | `narrow` | 240; 400 | **240** | 6.1 | 8; 0 |
| Before | `late` | 240; 400 | **216** | 5.8 | 0; 0 |
| Before | `down` | 200; 1,100 | | **10** | 24; **1** |
| [First attempt](bugs/a-slow-store-carried-copies-and-large-files.md) | `narrow` | 240; 400 | **240** | 1.0 | 0; 0 |
| First attempt | `late` | 240; 400 | **198** | 5.3 | 8; 0 |
| Small seals take turns | `narrow` | 240; 400 | 74 | 8.1 | 7; 0 |
| Small seals take turns | `late` | 240; 400 | 73 | 4.1 | 0; 0 |
| Merges give way | `down` | 200; 1,100 | | 1.7 | 0; 0 |

The first four runs on `narrow` and `late` wrote 89,000 rows a second, and the next two 73,000. [Followers had copies](bugs/a-new-leader-had-no-copies-of-the-backlog.md) from the first attempt on.
