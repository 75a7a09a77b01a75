# What real outages showed that the small ones did not

The simulations and loopback tests of a store outage all passed. Twenty minutes at 4M rows/s on separate machines showed three
faults, each of which needs size or time. The figures of the final runs are in `docs/overload.md`.

## Proving refused rows absent

The load generator retried every batch until it was written, and a batch that failed voided the run. Against a full budget
it would have stopped offering its rate, and an audit with no refused rows says nothing about them. With `--give-up`, a batch
that is reported as not written is subtracted from the expected totals, so finding it is a wrong answer. Adding batches to the
totals only when acknowledged would be simpler, but puts work for every row on the network threads (reasoned, not tried).

The weak point is a batch whose status call fails too. It still voids the run, and did so in the 35-node run. Settling it
from the reopened producer's next sequence would have kept that audit.

## Uploads that never arrived

I sized the first run for a third of the rows draining, since the stores passed 22.5 MB/s. After five minutes **nothing** had
drained. 35 nodes with four seals of 27 MB each shared that bandwidth, so one upload needed about 170 s. Its timeout was 32 s,
doubling, and each timeout threw away what had been sent. The store was busy all the time with bytes that were discarded.

| Option | Verdict |
|---|---|
| Smaller parts | Reasoned only. It moves the threshold, and costs requests on a healthy store |
| Fewer uploads at once | Reasoned only. The window's floor of 8 is above the four that a node sends, and the nodes cannot see one another's |
| Count the timeout from the last byte sent | Not enough alone, by estimate: socket buffers hide some 4 MB, which take 25 s at that pace |
| The same, plus the time taken so far | Chosen |

I stopped that run and began it again with the change. With the same faults the backlog then began to drain after 160 s. It grew by 385 MB/s instead of 485 for the next three
minutes, and after that nearly at the full rate again. Commits were timing out too, behind the same narrow link. So this is
a partial cure, and the sizing guide counts on no drain.

## A flood that was forgotten

Equal heavy producers should stop at 80% of a budget. On loopback they reached 91% after one restart and 98% after a second. On ten
machines they passed 100%, and two of 20 quiet producers were shut out for minutes. A producer's usage lived in its partition's
leadership and began at zero in each, so after any move a flood looked light.

Reading producers' names from the backlog at a takeover would be exact, but it would touch the disk on the log's thread during a
failover. A new leader instead estimates from the index: the sizes of a producer's 32 remembered batches, scaled to the backlog.
In the simulation six moves took the backlog to 95% before, and it now stays under 88%. Two leaks remain. Writers without a name are
recalled only where a partition has no named ones, and a table is compared with its own share on other nodes, so it looks
lighter on a node that leads less of it.

## Lookups in a backlog larger than memory

Nine minutes in, with 10 GB of backlog on machines of 8 GiB, lookups began to time out, and the controller
went through 100 terms in five minutes. I first suspected moves of replicas after the kill, but the trouble began 40 s before it.
On one node the scan threads had read 360 GB from the disk against the log's 5 GB, about 160 threads were waiting for the disk,
and the sampled ones were all verifying records that they had pinned, some for six minutes.

My second guess was that the checksum was the cause. The code says otherwise: once the key index has used its budget, the newest rows
stay unindexed, and every lookup pins and reads all of them. I did not confirm that the budget ran out at that moment. The cure is in
[a backlog that is larger than memory](backlog-beyond-memory.md).
