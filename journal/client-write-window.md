# The client's write window

## Problem

A producer must pipeline, or its rate is one batch for each round trip. But sequences are consecutive, so when one batch
is refused, the ones behind it fail with `SEQUENCE_GAP`, and after a failover any of them may or may not be there. Answers
to old attempts keep arriving while new ones are out.

## Options

All were reasoned about; only the chosen one was built.

| Option | Why not |
|---|---|
| One batch in flight | 250 batches a second at 4 ms an acknowledgment, however good the cluster |
| Retry each batch on its own | A gap error does not say whose fault it is, so retries overtake each other and make more gaps |
| Drop a refused batch and renumber the rest | An old attempt of batch k+1 may still land after the same rows went out again as k. That doubles them |
| **Go back to the oldest** | Chosen. Only the oldest batch's failure is acted on, and a new round resends from there |

After a failure one batch goes alone, and each success lets one more go. Thousands of producers that wait for a new leader
then cost it one request each per try, not 32.

## Decisions that follow

- **A failed batch stops the producer.** Going on would leave a hole, and at `accepted` the caller has already been told
  that the batch was fine. Stopping makes the table hold a prefix, and a prefix can be resumed.
- **Opening a producer always fences its ID.** The first design had "start at sequence N". With it, a producer that restarts
  at 0, loses its first answer and retries gets `ALREADY_WRITTEN` on what looks like a known retry, and loses its rows
  silently. Without that option a producer owns its sequences from the start. It costs two status calls: one that named no
  generation would be simpler, but a late copy of it would fence the producer that made it.
- **`ALREADY_WRITTEN` is success only if the next sequence is one that this producer could have reached.**
- **Durable is a replicated write and then a wait.** Holding the write open would fill the 32 places with batches that are
  already safe, and would make a slow store look like a silent leader.
- **A silent leader is questioned, not timed out.** A short timeout would resend to a leader that is merely slow, just when
  it can least afford it. After 200 ms of silence the producer asks for the route instead. That is one call for the whole
  table, at most 25 a second, and it goes to another node. Batches are resent only when the leader has changed.
- **A producer lives on its connection's event loop.** A call from the loop is written at once while one from another thread
  is queued, so a producer that sent from both would reorder its own batches.

## What the simulation found

The protocol does no I/O, so it runs against a model partition with lost, late and refused messages and eight failovers a
run, for 400 seeds. It found one bug, at seed 4. A producer that gave up reported batch 44 as unknown and batch 45 as
replicated, since the answer for 45 had arrived. `flush` looks only at the last batch, so it would have succeeded after a
failure. Now every batch after a failed one fails too.

## Stalls measured

The longest time that any producer waited, with three nodes on one 32-core machine that was heavily overloaded by other work
(load 15 to 120). One run each.

| Fault | Producers | Partitions | Stall |
|---|---|---|---|
| `kill -9` | 504 | 114 | 0.64 s |
| `SIGSTOP` | 502 | 114 | 1.35 s |
| `kill -9` | 360 | 2,272 | 0.70 s |
| `kill -9` | 10,020 | 2,272 | 1.63 s, and 2.00 s in another run |

The last row misses the aim of 1 s, and the third shows that the number of partitions is not the cause. Against a fake server with
a fixed outage of 0.6 s, 10,020 producers in one process stalled for 2.3 and 4.4 s, with a profiler attached. The profile shows the
four write threads busy throughout, closing and opening 3,300 sockets and then catching up, with no one hot spot. So much of the
excess is the generator's, and it has not been measured with cores to spare.

## Under a surge

**Problem.** On 15 one-core nodes at 2.4M rows a second, [acknowledgments took a minute](bugs/producers-waited-in-silence.md). The log's thread was runnable 95% of the time, and had 12% of its core. So every write was late, however few were open,
and both the client and the leader answered that by sending less. Their rounds became tiny, and cost more for each row.

### The client

| Option | Verdict |
|---|---|
| A flag in the acknowledgment, for a write that has queued | Not built. It needs level 8 and a change to a public record, and most leaders did have a queue |
| Merge waiting batches into one record | Not built, though it would save the most. Each `send` has a sequence that callers resume by, so a record would have to span sequences, in the log, the producers' state and status calls |
| Fail new batches once the producer is behind | No. 0.6.0 promises that a producer resends through overload, and a program that looks only at `close` would stop |
| **Yield early only where more batches do harm** | Chosen. That is with over 1 MiB in flight, after a refusal, or near a short deadline. Others yield at 1 s |
| **Send a backlog half a window at a time, and keep `add`'s batch open behind it** | Chosen |
| **Give a hint from the age of the oldest batch** | Chosen. `retryAfter()` was already the documented way, and the Kafka sink obeys it |

Python's producer waits for each write, and raises the node's error with its hint, so it needed no change.

### The leader

`WriteWindow` compared a period's quickest write with the quickest ever, plus 10 ms. It now also excuses twice the spread that writes have while few are open, up to 250 ms.
These are from a model of a log that takes 1,000 writes a second, with a flood in front of it.

| Rule | A turn every 5 to 60 ms | Every 20 to 180 ms | The way grows from 2 to 80 ms | Slowest write on a log of 100 a second |
|---|---|---|---|---|
| 0.6.0 | 343 | 92 | 974 | 90 ms |
| Excuse the spread above the quickest ever | 895 | 636 | **720**, as the excuse fades | 370 ms |
| That, and no second cut until the first shows | 884 | 734 | 787 | **4,200 ms** |
| **Excuse the spread, and let the quickest follow while few are open** | 866 | 649 | 964 | 280 ms |

Another form counted each fall of the quickest as spread. The end of a drained queue then looked like seconds of it, and a steady way of 80 ms carried 710.

### The scene

Single runs. The first with these changes had the model's second rule, and none of the day's other changes.

| Build | Ring | Rows a second in the surge | The usual load's worst ack p99 of 5 s |
|---|---|---|---|
| 0.6.0, in the tester's two runs | Stands still | 2.1M; 1.7M on a busy host | 12 s; 37 s |
| Both windows changed | Stands still | **All 2.4M** | **0.8 s** |

The two windows were not measured apart. In a later run, in which a view's lag had writes refused, acknowledgments took up to 23 s, and every caller of the usual load had its answer or a hint within 1.3 s.

### Cold nodes, and one killed

The surge began at the fifth second and lasted 75 s, with default settings. The busiest leader was killed halfway. These are single runs with all of the day's changes so far, and the times are the usual load's. No answer was wrong, and no write failed.

| Build | Rows a second | Worst ack p99 of 5 s | Ack or hint, at most | Reads failed | Last 5 s in which reads took seconds |
|---|---|---|---|---|---|
| "Join a stage's overdue steps while they are small" | 2.0M | 28 s | 1.3 s | 41 of 2,502 | Ended 45 s after the surge |
| "Record cheap moves on six real nodes" | 2.2M | 21 s | 1.3 s | **0** | Ended 10 s after it |

In the first, full nodes were taken for slow ones, which made 1,700 epochs during the recovery, and lagging views had some producers refused for 20 s. In the second, lookups still passed their limit of 100 ms in three later stretches of 5 s.
The usual load has bulk producers too, and the benchmark does not time the small ones apart. A second checker's quiet HTTP writes took up to 3.6 s in the second run.
