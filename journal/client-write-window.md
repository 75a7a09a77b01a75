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
