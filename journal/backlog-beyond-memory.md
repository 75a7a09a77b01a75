# A backlog that is larger than memory

## Problem

The first 20-minute outage with room for its whole backlog [failed in minute nine](outages-on-separate-machines.md): two key lookups a second read
hundreds of gigabytes of log, and starved writes and the controller. The log holds rows in the order of arrival, so once the key index had used its
memory, a lookup had to read the rest. Apart from that, the index of records took 20 bytes of heap each, which ended an outage of `halyard` on three
4 GiB nodes after six minutes, however large the disks.

## Keeping it cheap to query

Only the last was built.

| Option | Verdict |
|---|---|
| Time bounds for each stretch of log | Helps a lookup of the last minute, and nothing else. A backfill has every time in every batch |
| A key filter for each stretch, on disk | A busy meter is in a sixth of all batches (estimated from the skew), so its lookups would still read whole 100 kB records by the thousand |
| Seal ahead to local files, and upload those later | Encodes each row once, and drains at the speed of the network. But one refused seal takes all later ones with it, which a failover causes, and queries would lose their files just then. The query's correctness would also rest on the sealer's state |
| **Sorted local copies, for queries only** | Chosen. They are keyed by position, so no protocol knows of them, and they serve every kind of query through the code that reads sealed files |

The price is that rows are encoded twice in an outage, when sealing is mostly idle anyway, and that the copies add to the disk: 15% in the run below.
So the backlog is no more compact than before. Followers would have to give up their records for that, and with them the ability to take over at once.

Copying begins only for tables that are being read. Otherwise a cluster whose sealing lags for want of CPU would spend as much again on copies. The first
queries of a table that nobody read for 20 minutes therefore scan the log, in steps that can be cancelled, until the copies have caught up.

I first took copies for immutable, since a position never names two rows. But a range from an old epoch into a new one spans the positions that were
lost between them, and after the loss of more disks than a quorum can bear, a copy would have brought those rows back. Hence the check once in each epoch.

## The index of records

| Option | Verdict |
|---|---|
| Delta coding on the heap | A third of the bytes by estimate. Memory would still be the limit |
| A sparse index, with back pointers in the records | Changes every record, and finding where two logs part would follow pointers on disk |
| Pages in a scratch file | Needs its own space, trimming and checksums, and a restart would have to write it again on a disk that may be full |
| **Pages as entries of the log itself** | Chosen. A page lies after its records, so trimming frees it at the right time with no code, it has a checksum, and replay adopts it as it passes |

Pages are written only beyond a million records, so a healthy node writes none. Twenty minutes of `halyard` on three nodes are 55 million records: 1.1 GB
of heap before, and about 35 MB now. That is arithmetic; the paging is tested in simulation and against a model, and has not run at that size.

## Result

The same outage then passed on 48 machines ([figures](runs-outages.md#a-budget-with-room)), with backlogs of up to twice their memory and lookups as fast as before it.
That run showed four things that no small one had:

- For 80 s after the kill, lookups took over 10 s, though the two new leaders had their copies after 30 s. My guess is hedging: a slow task also goes to a follower, which has
  no copies, reads its whole backlog and becomes slow in turn. Long backlogs are no longer hedged. On three small nodes the slow spell
  after a kill then lasted 10 s, but no replica had to be made again there, so that does not confirm the guess.
- With half of all requests throttled, nodes called the store down 2,288 times in ten minutes. Five refusals in a row are common at that rate, so it now takes fifteen.
- Letting uploads take turns did not make much drain: about 4% of the rows, where the bandwidth allowed a third, and 12,000 requests still timed out. I did not find out which.
  Merges were using the same link, and now pause while a node's uploads are late. Neither change has been run at this size.
- The drain took 739 s, while the nodes used about 15 of their 94 cores. The one-core stores are the likely limit: by the 450th second, one had sent 14 GB, mostly to compaction, and received 24.

## Headroom

Ten seconds into an outage, headroom was three times too high, because the last 30 s of drain still counted. A shorter window would swing with every seal.
The meter now notices that a lump is overdue, by the longest wait that it saw lately, and forgets the earlier ones. A node whose leaders all seal in step
can still be wrong for up to one interval between seals: at 10 s, the worst of 48 nodes said 5.9 times its true figure, and at 15 s none was too high.
