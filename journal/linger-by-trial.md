# Lingering at middling rates, by trial

**Problem.** A round of replication costs about 255 µs on its three nodes, and below 2,000 writes a second a node ran one for nearly every write.
That was the largest cost in most workloads other than ours.

| Batches a second, three nodes | Cores of the log, its syncs and clients' sockets | Of all cores | µs a batch |
|---|---|---|---|
| 900 | 0.60 | 48% | 670 |
| 2,500 (`panels`, on a disk) | 1.45 | 33% | 580 |
| 6,700 | 1.55 | 63% | 230 |
| 32,500 (`gateways`, without reads), which lingers | 0.86 | 73% | 26 |

[An earlier rule](row-path-small-steps.md#lingering-at-middling-rates) halved the CPU at such rates. It was removed because it slowed a pool of threads that take turns with many producers and await each answer.

| Option | Verdict |
|---|---|
| The client says that a caller is waiting | Reasoned. The write has left before its caller blocks, and a loop of callbacks never blocks. Other interfaces cannot say it |
| Go by each connection's gaps | Reasoned. A forwarded write has lost its connection, and one busy device looks like a waiting thread |
| See whether writes dry up late in a round | Reasoned. A thread's next write follows an answer from any node, so its time is spread over the round |
| Send to the third replica later | Reasoned. It saves a third at most, and gives up the hedge against a slow disk |
| **Keep trying the opposite, on all nodes at once** | Built (`LingerTrial`) |

The earlier rule had a trial too, but made it once, on each node alone, and let a third of the rate go. This one never ends, takes its slots of 128 ms from the time of day, and tolerates a tenth at first and a fifth later.
A node that lingers does without for a 16th of the time. One whose writers are slowed tries again ever more seldom, down to a 64th.

## Measured

These are single runs of three nodes on four cores of a busy machine, with logs in RAM.

| | Before | After |
|---|---|---|
| 900 batches a second: cores of the log and its syncs | 0.48, 0.49 | 0.31 |
| Their threads' switches a second | 8,100, 7,800 | 4,600 |
| 16 threads that await each write, over 640 producers: writes a second | 11,700, 12,800 | 11,400, 12,800 |
| 4 such threads | 6,100 | 6,500 |

The first version began at 400 writes a second on a node, and so did nothing for the first line. It is the second figure under "Before".

It also asked for 32 producers. But writes without a producer count as one sender for each partition, so 300 PostgreSQL connections were never tried. Now any number will do, and a trial that halves
the rate ends at once. With 3,000 single-row INSERTs a second, the log and its syncs fell from 0.87 cores to 0.39, and the median rose from 2.2 ms to 3.8. The pool was not timed again after that.
In `LingerTest`'s model a lone waiting writer loses under 7% in its first 5 s.

On an idle machine with a disk, `panels` went from 0.70 cores in the log's threads to between 0.40 and 0.49.

## Left

- Only the total rate is compared. One waiting writer beside a much larger crowd is slowed, as it always was above 10,000 writes a second.
- Writers that pause for 20 ms or more between their awaited writes lose up to a fifth.
- The median acknowledgment takes about 2.5 ms longer.
