# Finding a key in the hot tier, and grouping without DuckDB

**Problem.** Batches are routed by producer, so any leader may have any key, among 100,000 or more tiny batches. Figures are for 2M
rows on one thread of a shared, busy machine.

| For one lookup | 5,000-row batches | 125-row | 10-row |
|---|---|---|---|
| DuckDB over all batches | 10.5 ms | 29 ms | 36 ms |
| A Java filter over all batches | 1.8 ms | 12 ms | 37 ms |
| **An index from key to batch: finding the batches** | 1 µs | 5 µs | 31 µs |
| Building it, for each row, once | 4 ns, 5 B | 7 ns, 2 B | 16 ns, 7.6 B |

We expected the Java filter to be ten times faster than DuckDB. With tiny batches both only wait for cache misses.

A Bloom filter for each partition was only reasoned about. A tenth of the meter rows come from strangers, so a busy meter is in
nearly every partition, and its lookups would scan everything. The index is built by lookups and not by writes, so it costs nothing
until someone asks. It holds positions and not memory, so eviction and failover cannot make it wrong.

The rows found go to the coordinator as they are. A fragment would add at least 0.6 ms of DuckDB on each node to save a few kilobytes.

**Recent aggregates.** Ten queries a second over the last 10 s read 75M rows/s, and DuckDB grouped them by second at about 55M rows/s.
So plain counts and sums run on the same Java columns:

| Million rows a second | DuckDB | Java, hashing each row | Java, indexing close keys directly |
|---|---|---|---|
| Files | 57 to 63 | 57 to 88 (another run, when DuckDB did 34 to 49) | 136 to 147 |
| Hot, 5,000-row batches | 73 | 94 (66) | 176 |
| Hot, 125-row batches | 52 | 51 (42) | 70 |
| Hot, 10-row batches | 44 | 22 (22) | 28 |

We had guessed at five times DuckDB's speed, and got 2.4 on files and nothing on tiny batches. Each row was still aggregated about 50
times as the window passed over it, until [partial results were kept](plain-queries-in-java.md).
