# Short reads from mirrors

**Problem.** A batch goes to its producer's partition, so any leader may hold any key. Each lookup asked every leader twice, for a cut and for rows,
and passed through the machinery of a large scan: 1.2 ms of CPU on three nodes, and more with every node. PostgreSQL answers 69,000 a second on the six
cores where we answered 3,800.

## The floor

| For one lookup of about 15 rows | Reasoned cost |
|---|---|
| Its share of a read and a write on a socket, with tens of requests in each | 2 µs |
| Decoding the request, and encoding the answer with a cut of 750 bytes | 1 µs |
| One probe of a hash table and one array: three cache misses | 0.3 µs |
| Making the result's columns | 0.5 µs |
| Its share of a round: two messages to each other node, about 100 µs in all, among 50 reads | 2 µs |

That is about 6 µs. The writes beside them, 60,000 rows a second, take about half a core on their own. Freshness cannot be had for less than one message from every leader after the
read has come, so the only way to make it cheap is to share that message.

## Options

| Option | Outcome |
|---|---|
| One trip, in which each leader gives its cut and looks the key up | Reasoned only. Each leader still probes for each read, and rows that are durable lie in files, at 25 to 230 µs a file |
| Cache the keys that have been asked for, and keep those up | Reasoned only. A miss costs the general path, so 240,000 keys would take a minute or more to come in, and a p99 is made of misses. It would also have flattered `halyard`, which asks only about a sample of its keys |
| **Hold all recent rows of the columns that a statement reads, and pull what is new** | Chosen. No key misses, and a leader's work follows the rows and the rounds, not the reads |
| Push rows in fixed rounds | Not built. A push proves nothing about a read that came after it was sent, unless clocks agree or a nonce goes round, which is a pull. It also works when nobody reads |
| Every busy node asks every leader | Built (`b05f0c4`), and replaced in `74671e0e`: see below |
| Two owners ask the leaders, and busy nodes follow an owner as its *branches* | Built (`74671e0e`), and replaced in turn by [hubs](hubs.md) |

The price is memory. Five minutes of `halyard`'s sensors are 4.7 GB even at 13 bytes a row, so three nodes of 4 GiB cannot mirror them, and those lookups stay on the
general path. A mirror finds that out from 300 ms of new rows, before it scans anything. Views always fit, since their rows merge.

## What each step gave

These are profiles' by-products: three nodes on four cores of a machine with a load of 80 to 110, 256 readers, and the rate once the compiler had settled or 40 s had passed.
They show the order of things. The figures from an idle machine are in [the manual](../docs/performance.md).

| Step | Lookups a second | Largest costs |
|---|---|---|
| Mirrors, behind the released codec and the general path's binding | 17,000, still rising | The compiler 47%; Smile 6%; binding 7%, half of it parsing one time four times |
| Parse a time by place, leave out the filter that the mirror has applied, loops for streams; and the [binary codec](cheap-interfaces.md) | 139,000 on 2.9 cores | Sockets 20%; finishing 12%; binding 6%; finding the key 5% |

The second row's changes were not timed apart. At about 20 µs a lookup with the writes included, it is three times the floor, and the profile is flat.

On an idle machine the whole change took 2,900 lookups a second to 189,000, on 4.3 of the six cores, and 271,000 with 1,024 readers. So at 256 readers the limit is their round trip and not the CPU.
HTTP costs 2.7 times as much as the native protocol and PostgreSQL 4.4 times, against a target of 1.5. Both carry one read for each packet and connection, where the native client packs tens into one.

## All pairs were too many

We first reasoned that rounds between all pairs could simply be paced, 0.3 ms apart for each node, so that they would take the same share of a node at any size. The share was
indeed level, and far too high: on 48 two-core machines at only 700 reads a second each, a machine was half busy, with 16,000 packets a second at 35 µs. And when 48 nodes each loaded
a mirror by the general path, reads had a p99 of 2.9 s for half a minute and a healthy node was declared down.

A branch needs its root's entries in the root's own order, since a view's partial rows cannot be cut at another position. We looked for a way to let a branch change roots, by keeping entries
apart for each batch, and dropped it: it would undo the merging that makes views small. A branch whose root is late sends its *reads* to the twin, which needs no common state. Its first
load comes from the root as well, a few of 256 parts in each round, and later entries are applied only to the parts that it has. So no snapshot is needed.

On nine nodes of one machine, pausing an owner that also led partitions, for 300 ms in every 2 s, left the open-loop p99 at 13 to 17 ms, as it was without pauses.

## Mistakes

- **A data race, found only on 300 machines.** `thenApplyAsync(value -> value, loop).thenCompose(f)` runs `f` on the caller if the loop has already finished. Direct pulls come on the loop, so nothing showed. Relayed
  ones come on another thread and shared a buffer, and six mirrors got corrupt entries.
- **A follower's schema proves nothing.** A leader refuses a pull under an older schema than its own, and we let followers apply the same test. But a follower can hold rows of a widened column before it hears of the
  `ALTER`, and a mirror would have kept four of their eight bytes. That was found by reading the code. Log messages now carry the sender's version of the cluster's state, and a follower that is behind does not vouch.
- **Hedging fed overload.** Asking followers at twice the usual time made 3.6 such questions in each round on 48 busy machines, and 38 on 99. It is now three times, and far later when many leaders are late.
- **Replacing owners at once stopped all reads.** After the loss of a zone of 300 nodes, about 44 new owners each loaded a shard by a scan on every node, and reads failed for over 37 s. That cause is likely, not proved.
  Letting a twin serve alone was the first answer, and [copies](mirrors-under-overload.md) are the present one.
- We expected new and cold nodes to be the easy case. With 256 readers at once they answered 99 a second for 8 s, because all parsed and planned the same statement. One now plans while the others wait.

## Not built

- A mirror of an aggregate over recent rows, as an unnamed view. It would replace the kept rollups of the general path.
- A mirror that outgrows its budget is dropped whole, where it could shed its oldest rows.
- A hot key of a table that is too large for a node's own mirror is served by just its shard's two owners.
