# Small steps on the row path

**Problem.** Three things stood out of [a flat profile](row-path-third-pass.md). The log [lingered](log-rounds.md) only from 2,000 writes a second on a node, and fully from
10,000, so the same job on 6 to 24 nodes paid a round for nearly every write. Three quarters of the garbage was primitive arrays. And a few frames did needless work for each row or batch.

## Lingering at middling rates

A round costs about 255 µs on its three nodes. With λ writes a second, a wait of W leaves at most 1/W rounds, so it saves much once λW reaches 2: 500 writes a second at 4 ms.
It costs each write about 3 ms. That is nothing to a producer that writes by its clock, and most of the rate of one that awaits each answer. `PacedSenders` counts both kinds.

| Option | Verdict |
|---|---|
| Start the old ramp at 500 writes a second | Reasoned: one writer that awaits its answers makes that many, and would slow itself down |
| Limit the wait to a sixteenth of the senders' mean period | Reasoned: a mean hides the one hurried writer in a crowd, and writes without a producer look like a crowd because they go to any partition |
| Only try it, and stop if the rate falls | Reasoned: 125 writes in a period vary by 9%, and load that is still rising passes any trial |
| **Linger fully when producers that wrote nothing for 60 ms send 500 small writes a second, and no sender has made 12 closer writes in a row** | Built, and then removed: see below. Writes over 32 KiB do not count, so `large` and `bulk` never linger by it. All writes without a producer count as one sender's. The trial stays as a guard against threads that await many producers in turn: it costs them 250 ms of lingering in 20 s |

The ramp and the rule for large clusters are unchanged, so no load lingers less than before. One hurried writer takes the saving away from its node.

`bench/measure halyard:18 --scale 0.1 --warmup 14 --set node.real_time=false`, which is 1,500 writes a second on a node, alternately on a 32-core machine.
Its host was busy, and unevenly: the third line is how long its cores waited for the host's, over each run of this and the two loads below.

| Three runs each | Before | After |
|---|---|---|
| Log and sync threads, cores | 1.89; 1.67; 1.76 | 0.94; 0.65; 0.88 |
| Rows for each CPU-second | 33,600; 39,900; 32,100 | 33,400; 51,000; 35,800 |
| Waiting for the host, s | 78; 75; 262 | 502; 137; 514 |
| Ack p50, ms | 3.0; 2.3; 5.2 | 9.3; 4.2; 7.0 |
| Write-to-answer p99, ms | 68; 39; 46 | 115; 37; 134 |
| `large`, ack p99, ms | 25; 17; 32 | 24; 50; 70 |
| Four closed-loop writers, thousand rows a second | 64; 76; 22 | 40; 27; cut off by the time limit |

The log's CPU halved in every pair. The total is better by 28% in the calmest pair, and inside the old range in the other two. Those two also missed the write-to-answer limit.
The last two lines are worse after the change, but vary threefold on the same commit, so these runs cannot show that those loads are unharmed.
So a build that printed each period's decision ran them again, on a shared machine. The new rule lingered in no period of `large`, of 4 closed-loop writers or of 32, and in 439 of 471 of `halyard` at a tenth.

### Timed again, and removed

The same command with `halyard:20 --warmup 45`, on an idle 32-core machine. A first pair, with 869 and 657 s of waiting for the host, was cut off at 100 s and gave no figures.

| Two runs each | Before | After |
|---|---|---|
| Waiting for the host, s | 110; 0.4 | 5.5; 0.2 |
| Rows for each CPU-second | 35,400; 43,400 | 68,400; 85,900 |
| Log and sync threads, cores | 1.89; 1.91 | 0.64; 0.49 |
| Ack p50, ms | 2.3; 1.2 | 3.9; 3.5 |
| Ack p99, ms | 10.4; 5.1 | 7.9; 6.7 |
| Write-to-answer p99, ms | 24; 17 | 20; 13 |

So the rule halves the CPU there, with every limit held and no wrong answer. But the trial does not protect a pool of threads.
In this load each thread adds a row to one of 1,920 producers, awaits `flush`, and takes the next. The builds took turns on a busy shared machine, with 0.4.0's client, after 12 s or more of warm-up.

| Writes a second, three runs each | 0.4.0 | With the rule | With it removed |
|---|---|---|---|
| 16 threads, 6 s | 6,724; 6,567; 8,206 | 4,661; 5,299; 3,166 | 9,179; 6,000; 5,467 |
| 32 threads, the later of two spans of 8 s | 10,219; 10,419; 8,282 | 8,768; 9,175; 5,947 | 12,200; 10,927; 11,062 |
| 32 threads, the earlier span | 7,637; 11,061; 6,893 | 8,620; 11,546; 7,987 | 10,822; 8,847; 9,448 |

In the first two lines every run with the rule is slower than every run with it removed. On cold nodes, an earlier series gave 32 threads 2,004, 3,862 and 3,849 a second with the rule, and 7,600, 4,284 and 8,638 on 0.4.0. The third line shows no difference, and nor did that noisier series with 4 or 8 threads. With pauses of 5 to 20 ms, that series was within 13% of 0.4.0, and mostly below it.
With 16 threads, the build without the rule was also below 0.4.0 in two runs of three, which is not explained.

The likely cause, from the code: the trial is made once, so load that is still rising passes it and then lingers for good. It also lets a loss of up to a third pass, and each node tries alone, while a thread's rate depends on all three.
The rule is in "Linger at middling rates when producers write by their own clocks". The main load lingers without it, and `log.min_linger_micros=4000` asks for the same wait, though that setting was not timed here.
A next try should not guess from the gaps between a producer's writes. It could count the writes in flight on each connection, or let the client say that a caller is waiting.

## Garbage and small frames

One profile before and one after, with async-profiler: 35 s of `halyard-burst --scale 0.2 --set log.min_linger_micros=20000` on a shared machine.
All the changes were in the second, and each line counts only the stacks that its change touches. Merges fall differently in each run, which shows most in the third line.

| Change | Garbage, MB | CPU samples |
|---|---|---|
| `SortedRollup` sizes its arrays once, makes only the states that a measure uses, and reuses large runs | 4,228 to 1,671 | 446 to 405 |
| Pulls decode into the same arrays, of at most 2 MiB for each loop | 1,945 to 366 | 304 to 166 |
| A short seal no longer drops a long seal's workspace | 2,457 to 1,612 | Not separable |
| `Days` counts and places rows in 512 slots | 296 to 2 | 121 to 17 |
| `hasHad` tries the newest schema before it makes a stream | | 90 to 2 |
| `Layout` cuts pages by arithmetic when no value is long | | 31 to 2 |
| The whole node | 16,826 to 11,273 | Those lines save 400 of 19,190, or 2% |

Rows for each CPU-second were 248,000 before and 241,000 after, which is within the noise of that machine. So those runs show no gain in the total.

Then all the steps were timed together on an idle 32-core machine, with `bench/measure halyard-burst:20 --warmup 12 --set node.real_time=false`. A first pair was cut off at 76 s and gave no figures.

| Two runs each | Before | After |
|---|---|---|
| Rows for each CPU-second | 317,800; 309,800 | 341,200; 320,500 |
| Small merges, cores | 0.74; 0.78 | 0.45; 0.49 |
| Collector's `GC Thread`s, cores | 0.15; 0.17 | 0.12; 0.12 |
| Ack p99, ms | 84; 71 | 34; 75 |
| Write-to-answer p99, ms | 121; 147 | 53; 145 |
| CPU-seconds of the whole run, with start, generator and audit | 941; 958 | 975; 949 |

That is 3 to 7% more rows for each CPU-second while measuring, and nothing over the whole run, from only two pairs. Three of the four runs missed the write-to-answer limit on these barely warm nodes, both of those before the change among them. No answer was wrong.

**Reuse without a budget.** A view's slices never reused their arrays, since any run over 16 MiB was dropped and every slice is larger. Holding a reservation through a whole merge would
keep seals waiting, and a soft reference would keep the heap full for each view. A weak one holds nothing that was not garbage already, and the next slice nearly always comes before the next collection.

**Wrong guesses.**

- `hasHad` was thought to pay for its hash. That was a tenth of it, and the rest was a stream over a reversed list. So the hash is not kept.
- `Bytes.clear` does not show. The growth charged to `Bytes` was that of a rollup's wide sums.
- `NodeCatalog.hasGoneBack` has 0.4% of the samples, and looked like a lock. It is one volatile read, so it probably waits for a cache line. It was left.
- Recent fixes had added little to a batch: the histograms have 0.05% of the samples, and tokens with their histories 0.2%. `ReplacedColumns` returns at once for a table that was never altered.
  For an altered one it built a set and a stream for each batch, and now compares the field IDs in order first. That is not timed, and nor is a load of lookups alone.

**Not built.** `ChunkEncoder.endPart` is 5% of the garbage. Its copies are the chunks themselves, which wait for their row group, so sparing them takes a pool of slabs, for under 0.1% of the CPU.

## What is left

Seals and merges have 9% of the samples, and no frame of theirs has over 1.1% (`PageValues.gather`). Views have 2%, and the collector 1%. The large shares are sockets and the log (31%),
the compiler (23% after a minute), and virtual threads, mostly calls to the store (12%). The most garbage now comes from the copy of each batch (10%) and the cache's reads for other nodes (9%).
