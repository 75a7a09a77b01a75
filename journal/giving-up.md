# Producers that give up, at twice the peak

**Problem.** With `gateways` at twice its peak, producers that give up after 5 s got [28% of the peak written](other-shapes.md#at-twice-the-peak). The target is 80%.

**Result.** With 3,000 producers on one core **it is still missed**: the final code wrote 71% on a warm cluster and 34% on a barely warm one, where no gain shows. With 500 producers for the core, as the workload has on its six, it holds.

Three nodes shared one core, and the generator had three. Other work kept the machine's load average near 100, and a closed loop gave 65,000 to 83,000 rows a second. Every figure is from a single run, and every checked answer was right.

## Where the writes waited

| Cause | How we knew |
|---|---|
| About 40,000 writes stood in the leaders' fair queues, since each producer sent its whole window before any answer | `write_queue_bytes` was 23 MB. The collector took a fifth of the core, from a sixteenth |
| A sender's turn was 16 KiB, or 27 tiny writes. With 1,000 senders a round took 3 s. A producer's writes were served in a lump, so its delay did not tell it that it sent too many | Stalls of 6 to 8 s, and the code |
| The queue refused after 5 s, when the producer had left. The writes behind a refused one still went through the log, only to be gaps | 60,000 refusals in 35 s. Refusing was 70% of the sequencer's samples |
| A batch at its deadline was nearly always in flight, or was even sent then. That cost a status call, a fence and a seal, and the producer came back with a whole window | 23,000 forwarded status calls, and commits every second |

The generator keeps 32 batches for each producer. 3,000 such queues take 4 s to drain at the peak, so a loss of a fifth makes everybody give up, which costs more than a fifth. That is why the runs differ so much.

## What was tried

These ran in turn on one warm cluster, for 25 s at 170,000 rows a second. Its peak was 77,000. The cluster got warmer from row to row.

| Writes in a turn | Awaits its last answer | First window | Also | Rows a second | Forwarded status calls | Longest stall, s |
|---|---|---|---|---|---|---|
| 27 | No | 32 | This is the earlier design | 37,800 | 15,700 | 6.5 |
| 4 | Yes | 2 | An answer after 310 ms is always late | 59,900 | 11,900 | 2.8 |
| 27 | Yes | 2 | The same | 60,200 | 12,000 | 8.8 |
| 4 | No | 2 | The same | 52,600 | 18,000 | 2.3 |
| 4 | Yes | 1 | One after 100 ms is always late. Two runs | 92,300; 86,100 | 5,000; 6,700 | 1.1; 1.5 |
| 1 | Yes | 1 | | 71,000 | 8,400 | 1.6 |
| 1 | Yes | 32 | | 65,100 | 11,100 | 2.2 |

So short turns cut the stalls, awaiting the last answer saves a third of the status calls, and a small first window adds a little. The switches are in "Try deadlines in writes, and a limit on lateness for the window".

| Change | Verdict |
|---|---|
| In a crowd, a sender has one small write a turn. The least cost of a write grows with the number of senders, so a few senders still share by bytes | Kept |
| A producer sends nothing that is overdue, and gives its last attempt a second before it makes a status call. Its `TIMEOUT` has a hint | Kept |
| A producer whose ID was open before starts with one batch | Kept |
| Every producer starts with one batch | Dropped. At `accepted`, a new producer's second batch then waits for the first to be replicated. And a real flood meets windows that have grown already |
| An answer that takes over a fiftieth of the delivery timeout is always late | **The best here, and dropped.** By reasoning, a distant leader or slow disks would hold a producer with a short timeout to one batch for ever. Only the leader can tell a queue from a slow way, and an acknowledgment has no field for it |
| A write names the time that its batch has left, and the queue refuses at half of that | Dropped. It was our first guess. With four writes a turn and the limit of 310 ms it gave 45,000 to 62,000, against 59,900 without, on a colder cluster. The refusals' hints outlast the batch, so the producer gives up all the same |

## The final code

| Run | Peak | Offered | Written | Of the peak | Afterwards, ack p99 in each 5 s at a third of the peak or a little more |
|---|---|---|---|---|---|
| The earlier design, after 40 s of load | 67,600 | 160,000 | 31,400 | 46%, and 36% after the first 10 s | |
| Final, after 75 s of load | 64,600 | 170,000 | 45,700 | **71%** | 153 and 44 ms |
| Final, after 55 s of load | 75,500 | 151,000 | 25,500 | **34%** | 478 and 146 ms |
| Final, with `--scale 0.17` | 52,100 | 104,000 | 71,600 | 137% | Not run |

In the last, no batch waited long enough to be refused or given up, and the generator dropped the excess. The earlier design was not run at that scale, and may hold too.

Both runs with 3,000 producers began at 39,000, where those with a first window of one began at 75,000. So the likely cause is the flood's first second, in which every producer sends 32 batches.
The next thing to try is that a producer sends no more while its oldest batch is late, and not only once that is answered. A flag in the acknowledgment for a write that has queued would allow the best row above.

## The other three workloads

Each ran with its reads and `--give-up 5`, for 20 to 30 s. The nodes' SQL processes were not held to the nodes' cores. The load that followed had a new table, and began once the flood's audit had ended.

| Workload | Peak | At twice that | A third of the peak afterwards |
|---|---|---|---|
| `wide --scale 0.3`, one core | 198,000 rows a second, in a closed loop | **Held.** 121% was written, and no read failed. The producers' own timeouts shed the rest | Every limit held, from about 30 s after the flood. The audit and the start took that long |
| `panels`, two cores | `--scale 1.4`: 169,000 rows and 224 reads a second | 180% of the rows and 95% of the reads were answered, but those took up to 30 s. 6,850 reads failed, and those that were printed had `OVERLOADED`. Six durable writes timed out, which left **2,805 answers unchecked** | Every limit held, from about 10 s after |
| `texts --scale 0.17`, one core | 7,700 rows a second, in a closed loop | **Missed.** 78% was written. The index fell 27 s behind, and 43 of 48 searches failed | Write-to-answer's p99 was 214 ms, and the rest held. The audit had first waited for the index, **far longer than 15 s** |

`texts` fails its searches at the closed loop's rate too. The log takes rows faster than the index can, and nothing slows writes for an index that is behind. That is by design, so the recovery takes as long as the index's backlog.

## After 0.6.0

**It holds now.** Three nodes shared one core, with `gateways --no-reads` and its 3,000 producers. They had warmed up on five cores. The peak is the last 15 s of a closed loop, and the flood ran for 45 s with `--give-up 5`.
The four ran side by side on cores of their own, once each. Every audit was right.

| Build | Peak | Written at twice that | Status calls a second | Rows given up | Ack p99 in each 5 s | Ack or hint, at most |
|---|---|---|---|---|---|---|
| 0.6.0 | 90,700 | 32,600, **36%** | 906 | 1,393,000 | 3.8 to 6.8 s | Not measured |
| [Now](bugs/giving-up-cost-more-than-writing.md) | 96,500 | 118,500, **123%** | 20 | 263,000 | 3.3 to 4.7 s | 2.0 s |
| With `ROUND_ITEMS` at 4,096, for several writes a turn | 76,500 | 100,700, 132% | 20 | 55,000 | 3.1 to 5.4 s | 1.9 s |
| That, and `DELIVERY_DIVISOR` at 5 | 107,300 | 133,500, 124% | 0 | 0 | 2.3 to 3.1 s | 1.8 s |

A flood passes the closed loop's peak because writes then travel in lumps. The changes were measured only together, and with the day's new thread priorities.
The last two rows differ from the second by less than their peaks do from each other, so the constants stayed. The last may be better, but it keeps more batches in doubt at their deadline.

At a third of the peak afterwards, the ack p99 of each 5 s was 21 to 340 ms, and 28 to 157 ms in 0.6.0.
The log now takes tiny writes faster than that core seals them. Durable lag rose to 44 s, against 17 s, and the backlog's budget of 512 MiB then began to refuse.
