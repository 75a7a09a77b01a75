# Four workloads that differ from `halyard`

**Problem.** Every speed decision so far was made on `halyard`. An independent tester (a model) ran five other workloads on 0.5.0, and none held its limits. So four were written down, with their limits, before any tuning.

| Workload | What it denies the product |
|---|---|
| `gateways` | Batches to spread costs over, and keys that stay with one producer |
| `wide` | Few columns and small messages |
| `texts` | Small rows, and an index that has little to do |
| `panels` | A few statements that repeat, and lookups that fit a mirror |

**Many statements, all checked.** Statements that differ only in constants would share one plan. A `Panel` is a key or a group, one of three steps of time, one of five filters and one of three forms, which makes 90.
A ledger of expected answers for each would have cost 90 passes over every batch, and split the read's rate 90 ways. Instead the panel is part of the subject, so there is one ledger, and only the sampled keys and groups pay.

The test of that found an old fault: a scheduled lookup of a later shard asked about the first shard's keys.

## First figures

These are from `81973e01`, in three runs of 45 s after 15 s of warm-up. The four ran side by side on one idle 32-core EPYC machine. Each had three nodes on six cores, and two cores for its generator and store.
**They shared one disk**, so acknowledgments are worse than they would be alone. `panels` had no preloaded history, so its scans were warm.

```sh
bench/measure gateways:45 --warmup 15 --node-cores 0-5 --load-cores 6-7 --set node.real_time=false
```

| Workload | Cores | Rows for each CPU-second | Ack p99 (limit) | Write-to-answer p99 (limit) | Other misses, at p99 |
|---|---|---|---|---|---|
| `gateways` | 3.9 to 4.4 | 18,700 to 19,600 | 4.2, 13 and 36 s (100 ms) | 3.6, 9.7 and 34 s (100 ms) | Aggregates 1.2 s; panels 1.2 to 2.0 s |
| `wide` | 3.3 to 4.2 | 46,000 to 59,000 | 262, 314 and 1,453 ms (250) | 292, 332 and 1,506 ms (300) | |
| `texts`, two runs | 3.1 to 3.5 | 1,040 to 1,160 | 256 ms (100) | 253 to 270 ms (100) | |
| `panels` | 6.0 | 16,500 to 17,300 | 0.4 to 3.1 s (100 ms) | 1.2, 24 and 26 s (100 ms) | Panels 27 to 29 s; lookups 18 to 25 s |

No answer was wrong, and no workload held its limits in any run. The first run's figures for `texts` were cut from the output by warnings.

- `panels` saturates its cores, and reads then queue for nearly their whole 30 s instead of being refused. That is the collapse that the tester saw.
- `gateways` falls behind with a quarter of its cores idle. One thread may be the limit, or the generator's two cores may be. That was not traced.

## The causes

After packing and one rule for reads, single runs of `d3c9937d` still missed everything. These are the p99 of acknowledgments and of write-to-answer:
`gateways` 17.9 and 15.2 s, `wide` 427 and 452 ms, `texts` 113 and 143 ms, and `panels` 126 and 275 ms. None of the four saturated its cores.

| Cause | How we knew | Change | Its own gain, in single runs |
|---|---|---|---|
| **The generator had one sending thread on two cores** | That thread took 0.92 of a core and never waited for one, while the nodes' write queues were empty | At least two | With it, `gateways` no longer falls behind. The next row alone had left p99 at 6 to 21 s |
| The generator woke for every batch, and each producer for its own alarm | A quarter of its samples were sleeping and waking | It wakes at most every 0.5 ms, which counts against the cluster. The client's alarms share a grid, and a lone call goes straight to its socket | From 62 µs a batch to 44, at 0.4 and 0.5 of the load |
| G1 aimed for pauses of 200 ms | The collector's log | 25 ms, and no marking for classes | The longest pause went from 405 ms to 116 in `panels`, 104 to 56 in `texts`, 89 to 39 in `wide` and 116 to 65 in `gateways`. Their sum halved in `texts`, and doubled in `gateways`. One pair of `halyard-burst` had 934 ms of pauses against 625, and a write-to-answer p99 of 56 ms against 47, on a fresh machine |
| Pauses were the first to touch the pages that they copied to | A pause of 168 ms had 110 ms of system time. These virtual machines take 2.3 ms for each new megabyte | `HeapToucher`, once a node is busy | System time in a pause fell from 20 to 110 ms to under 10, once it had run |
| A round for nearly every write | The log and sockets took a third of `panels` | [Lingering by trial](linger-by-trial.md) | About 0.3 cores of the log's threads in `panels` |
| A device's site was taken for a column that finds many rows | DuckDB was given every hot row. The site follows the key, so it fills the few pages that a lookup reads | Pages that their bounds rule out count too | In `SoughtScanTest`, from 21,000 hot rows to under 3,000. The median panel of `gateways` went from about 120 ms to 50, together with the other changes |

**Wrong guesses.** We had written that the log's thread bounds `gateways`, at 100 µs a batch. That figure was mostly the cost of rounds at a lower rate. At the full rate the three logs together take 13 µs
without reads, and 21 with a disk and reads. We then suspected the write window, which was wide open. A short time slice for the threads of requests, switched every 5 s, showed nothing beside the compiler's noise.
The JVM's `AlwaysPreTouch` also removed the system time, but took `up` from 8.6 s to 11.6, and would make every idle node large.

**The floor for a tiny batch** is one receive and one send on the leader, which the kernel does in about 11 µs on loopback, and perhaps 3 µs for three appends. In `gateways` it takes 22 µs in the sockets' threads and 25 in the log and its syncs.
The profile of the rest is as flat as [before](cache-misses.md), and it was not changed. So `small` gains little from this work.

## Figures now

The same command ran on an idle 32-core EPYC machine, three workloads at a time on cores of their own. All answers were right, and no read was refused for good.

| p99 of acknowledgments / write-to-answer, ms | Limit | A fresh machine | Its second run | Its third | Cores |
|---|---|---|---|---|---|
| `gateways` | 100 / 100 | **497 / 514** | 96 / **103** | 47 / 56 | 2.9 to 3.3 |
| `panels` | 100 / 100 | 60 / **212** | 21 / 61 | 23 / 59 | 2.9 to 3.5 |
| `texts` | 100 / 100 | 24 / 49 | | 11 / 29 | 2.4 to 3.1 |
| `wide` | 250 / 300 | | 74 / 105 | | 1.9 |

In the second run `wide` had the disk to itself, and the other two had their files in RAM and real-time priority. These runs came before `HeapToucher`. In the first, the longest pauses were mostly system time.

With `HeapToucher`, another fresh machine gave these. **`texts` and `wide` hold, and `gateways` and `panels` do not.**

| The same | First run | Second | Third | Cores |
|---|---|---|---|---|
| `gateways` | **178 / 199** | **223 / 224** | | 3.1 to 3.2 |
| `panels` | 42 / **155** | 31 / **111** | | 3.4 to 3.6 |
| `texts` | 29 / 99 | 12 / 27 | | 2.8 to 3.0 |
| `wide` | | | 32 / 40 | 1.5 |

On the fresh machines the longest pause fell from 100 to 72 ms in `gateways`, 163 to 85 in `panels` and 222 to 118 in `texts`. But the second runs were no better than before, so its gain in p99 is not proved.

- `panels` misses only in its first 10 s, while the compiler works. Every later stretch of 5 s was under 90 ms.
- `gateways` has spikes throughout, which its views do not share: their p99 was 32 to 40 ms. The generator's two cores were 1.5 busy in the run that held, and 1.6 to 2.0 in the four that missed.
  So the generator is the suspect. A run with more cores for it would tell, and was not made.

Beside `wide`, `small` ran once with its files in RAM. It took 1.96 CPU-seconds for a million rows, with the compiler, where the target is 0.65. Acknowledgments had a p99 of 27 ms, where the target is 12.

## At twice the peak

Three nodes on one core took `gateways` without reads. A closed loop reached 87,000 rows a second. These are single runs.

| Offered | Written, rows a second | Afterwards |
|---|---|---|
| 250,000, and producers wait | 80,000 to 93,000 | The backlog drained at that rate |
| 180,000, and producers give up after 5 s | 81,000 and 75,000 in the first 10 s, and then **23,000 to 26,000** | A third of the peak had a p99 of 113 ms in the next 5 s, and then 28 |

The second misses the aim of 80%. A producer that gives up asks for its batch's status and is opened again, and it sends nothing meanwhile. Those calls, their fences' seals and compiling them took about two fifths of the core.
[Its causes, and floods of the other three workloads,](giving-up.md) came later.

## Other shapes

Each ran once for 20 s, on three warm nodes that shared four cores of a busy machine with the load. The first six were checked as the benchmark checks, and no answer was wrong.

| Shape | Outcome |
|---|---|
| 500 durable producers beside 100 others | Held |
| Rows of any day of the last year, in 20,000 groups | Held |
| A log: serial keys, 30,000 short texts a second, and searches | Held after its first 5 s |
| A primary key, with three rows a batch | Held after its first 5 s. The log and sockets took 63% of the CPU, which led to [the trial](linger-by-trial.md) |
| 50 tables with a view each | **Missed**, just after they were made: write-to-answer took 0.3 to 3 s. Not traced |
| 128 keys at 200,000 rows a second | No result: the generator samples every key, and saturated |
| 3,000 single rows a second over HTTP | 590 µs of CPU each, with 9 switches of threads |
| The same by prepared INSERTs | 900 µs and 20 switches |

The JDK's timers wake their thread both to set an alarm and to cancel it. Local calls now get an alarm only if they last (`LateAlarms`), and the PostgreSQL port awaits a request without a timeout.
That saved a tenth of an INSERT's CPU, and with lingering it now takes 660 µs. HTTP and peak lookups were not timed again.

## Left

- A cold cluster takes 5 to 12 s for a write in its first 10 s under `gateways` or `panels`, and the compiler still has 0.3 to 0.9 cores a minute later.
- A mirror has an array for each key. With a million keys, its node pauses for 30 to 50 ms every second. Keys with a row or two could share arrays.
- A single INSERT moves to a platform thread and back, and then to the peers' thread.
- A scan of tiny hot batches takes about 250 ns for each, a third of it in the first touch of its record.

## What the fixes of wrong answers cost `halyard`

The same runs timed `b9299c39` and `81973e01` alternately, alone on the machine, with `bench/measure halyard:10,halyard-burst:25 --warmup 10 --set node.real_time=false`.

| Rows for each CPU-second | `b9299c39` | `81973e01` |
|---|---|---|
| `halyard` | 153,000, 167,000 and 179,000 | 140,000, 165,000 and 181,000 |
| Its burst | 343,000, 439,000 and 435,000 | 442,000, 419,000 and 464,000 |

No cost shows. The host took CPU from the first pair. Write-to-answer missed its limit in three of the earlier build's six runs, and in one of the later build's.

## `gateways` with eight cores for the generator

With `--load-cores 6-13` in place of two cores, `0fb68c275` held every limit in both of two runs. The p99 was 16 and 17 ms for acknowledgments, and 37 and 38 for write-to-answer, on 2.9 and 3.2 cores. So the last misses were the generator's.
