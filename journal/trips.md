# The cut and the rows in one call

**Problem.** A read without a [mirror](mirrors.md) asked every leader twice, and blocked a thread for the statement, one for the scan and one on each node. That is the way of
`halyard`'s sensor lookups on three nodes, of its aggregates and searches everywhere, and of all reads until their mirrors have loaded. In a profile of lookups, reading rows was
about a sixth of the read's threads. The rest had no peak: choosing the cut, admission, the scan's rounds, Smile, and waking threads.

## The floor

| For one lookup on three nodes | Reasoned cost |
|---|---|
| Two round trips, at about 25 µs for each of six wake-ups, shared by ten waiting reads | 15 µs |
| Binding, and making the answer | 15 µs |
| Probing each node's index of hot rows | 15 µs |
| Ten candidate pages of 4,096 rows, as the nodes counted, at 3 µs to read one and 5 to find the key | 80 µs |

That is about 125 µs. The last row grows with the files, and only a mirror or another layout removes it.

## Options

| Option | Verdict |
|---|---|
| Let reads ride on the question for the cut, and start the scan with what they cover | Reasoned only. It keeps every retry in one place, but also all the threads and timers, and a slow read would make its leader look late |
| Let each leader choose its own files | Reasoned only. A merged file has many leaders' rows, so all would have to agree on one version anyway |
| **The coordinator names a basis, each leader reads from there to what it proves, and any trouble goes to the general path** | Chosen. One mechanism serves scans and pieces, and has no retries of its own |
| Let followers stand in within a trip | Not built. A late leader nearly always has files that the read needs too |
| Read on the socket's thread | Not built. It saves two wake-ups for each node, but a page fault or a long backlog would stop all trips |

The general path learns which statements suit, so no thread plans for trips. Counting a search's hits had still finished in DuckDB, and now does not.

## Measured

Single runs on an idle machine, of three nodes on six cores, with mirrors disabled in the source: `bench-reads native --readers 128 --warmup 18 --seconds 6`.

| | Lookups a second | CPU for one, µs | Round trips for one | p99, ms |
|---|---|---|---|---|
| The general path | 956 | 4,320 | 3.7 | 482 |
| Trips | 5,767 | 591 | 0.19 | 51 |
| Trips, decoding only a key's rows | 4,783 | 759 | 0.19 | 63 |

The cores were saturated and the compiler had had 18 s, so these are the costs of half-compiled code. The general path has been measured at 1.2 ms with other readers and data.

**The third row is worse than the second, and we do not know why.** The change was kept on the strength of a loop over one file of 200,000 rows, on a shared machine:

| One key in one file, best µs | Whole pages | Only the key's rows, and headers read by hand |
|---|---|---|
| A whole number, three columns | 42 | 20 |
| Text | 225 | 110 |
| A hundred columns | 942 | 497 |

`halyard --warmup 20 --seconds 40` on eight cores, with mirrors, had one run each way. Trips answered 6,751 of 12,125 statements, and 185 were wasted.

| Medians, ms | Write to answer | Raw aggregate | Search | Round trips in all | Server cores |
|---|---|---|---|---|---|
| Without trips | 43 | 43 | 40 | 33,570 | 6.94 |
| With trips and the narrower decoding | 21 | 26 | 20 | 17,792 | 6.87 |

So at 200 reads a second the gain is in time, and hardly in CPU. Such reads seldom meet in a trip, and their code stays cold. The trips' own thread took 1.7 ms for each, where we had expected
a tenth of that, and a local profile of it was flat.

By the code, a node now gets one message for an aggregate or a search, and wakes three threads: the socket's, a reader, and the socket's again. It was two messages and four. A search visits
only the table's leaders and the owners of its pieces, apart from relays. Neither was counted on a large cluster.

## Other shapes

In `halyard-burst --preload fault_notes=10000000 --warmup 32 --seconds 25`, on 18 cores and a RAM disk, a search from its note's write took 26 ms at the median and **119 at p99**, of which acks had 123.
An index of that size is searched by several threads on each node, so it takes the general path. `bench/time-searches` counted a rare word in 8 ms, and the commonest phrase in 94. Ranking took up to 173.

| Median of seven, during that burst's warm-up | ms |
|---|---|
| `SELECT * FROM view LIMIT 3` | 56 |
| A total over the meters' view; over their rows | 44; 45 |
| The last minute of 20 sensors | 75 |
| A sensor's latest row | 9 |

The total over rows was repeated, so kept rollups served it.

## Not built

- Scans and pieces still each have their own paging, holding back and retries. Trips took their commonest callers, but need them for everything else.
- A statement that DuckDB must finish, such as one with `avg`, still asks twice.
- A trip's messages grow with partitions, at 20 bytes each, and its work with the files in its span of time.

Trips have since become [the general path's first round](two-read-paths.md), in which followers do stand in.
