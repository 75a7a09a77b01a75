# Committing to Iceberg in two round trips

**Problem.** A durable acknowledgment should take under 1 s at p99 on a store with a 50 ms median and a 200 ms p99, and
commits must cost the same on a table of 4 million files as on an empty one. An early experiment with Iceberg's own
`fastAppend` took 7 requests in sequence, added a repeated file twice, and made a table unreadable when a 412 from its own
retried PUT was taken for a failure.

All figures below come from a shared 32-core machine with a load average between 5 and 60. They are from
`CatalogMeasurements`: synthetic files, and a store in the same process with an added delay.

## Choice

Our own *root* file is the version. Iceberg's metadata and manifest list are rendered from it and never read back.
iceberg-core writes and reads the manifests. Everything is encoded in memory and uploaded at once, and then the pointer
moves.

Only reasoned about:

- *Iceberg's commit path behind a caching, parallel FileIO.* Its builder reassigns field IDs, its retry loop has its own
  idea of failure, and positions would need a side channel anyway.
- *The root inside the pointer.* It saves no round trip, as the uploads are parallel, and every `pinCurrent` would fetch
  tens of kilobytes.
- *Asking the committer for the current version.* It cannot know that it has not been replaced without a lease. One GET of
  the pointer is simpler and always right.

| | Empty table | 4,000,400 files (2.1 PB, 730 manifests) |
|---|---|---|
| Commit, store at 50 ms | 103.9 ms | 106.7 ms |
| Commit, store at 0 ms | 2.0 ms | 5.4 ms |
| Plan one day (5,480 files), uncached, store at 50 ms | | 101 ms median; the slowest of 50 took 337 ms |
| The same, cached | | 0.33 ms |
| Plan 340 recent files | | 0.02 ms |
| Stream every entry, in a 1.5 GB heap that also held the store | | 13 s |

So the cost in CPU is not flat: the manifest list and the root name every manifest. Iceberg requires that of the list.

Over 100,000 commits with all upkeep running, a commit took 1.4 to 1.6 ms in each ten thousand after the first (2.2 ms).
The metadata stayed at 1.85 KB, the manifest list at 2.3 to 2.6 KB, and the store at 3,300 to 4,600 objects with a grace
of 1 s. The root varied between 8 and 47 KB, because at 400 commits a second the chain of deltas outruns a checkpointer
that looks once a second.

## Planning on a huge table, and news on a large cluster

The slowest uncached day took 337 ms, against a target of 200. Half of the median was Iceberg's reader, which builds five maps for
each file. Reading the same Avro field by field brought the median to 83 ms and the slowest of 50, the first, to 161 ms. Streaming
every entry went from 13 s to 9.7 s, of which 6 s are the store's delay with six manifests in flight.

So a plan over many manifests now goes to the query nodes, each manifest always to the same one. Besides the parallel fetches, their
caches add up: 300 nodes hold all 730 manifests, where one holds about eight. This is tested on three nodes and was not timed.

News used to carry every entry of each rewritten manifest of up to 1,024 files, and a larger one was fetched from the store by every
node. A backfill keeps over a thousand files beside today's, so each merge of today's would have made 300 nodes fetch it, in the path of their lookups.
News now carries new entries once, and 8 bytes for each of the others. Thirty nodes in one process, sealing the 20 files a second
that 300 would, shared 6 commits a second of 170 ms, kept 12 to 18 tiny files in the table, and fetched no manifest.

## How long to hold a seal for others

Three nodes, 10 durable writes a second at random, 90 s each:

| `seal.min_gap` | Median | p99 | Files a second |
|---|---|---|---|
| 0 | 331 ms | 775 ms | 9.9 |
| 250 ms | 386 ms | 725 ms | 8.0 |
| 400 ms | 451 ms | 838 ms | 7.1 |
| 600 ms | 505 ms | 1,033 ms | 6.7 |

The guess was that 250 ms would nearly halve the files. It saves a fifth: at 3 writes a second for each node, few arrive
close enough to share. The gap matters as a ceiling while commits are slow, four files a second for each node however many writers wait, and
250 ms leaves room under 1 s.

## What went wrong

- Iceberg compresses manifests at deflate level 9. Building the huge table took over 5 minutes, with the stack in
  `Deflater` in two samples of three. At level 1 the whole measurement took about 2 minutes.
- Iceberg's Java reader accepted our manifest lists, and pyiceberg did not: without an `avro.codec` header it assumes
  gzip. It also fails on 4-byte bounds of a column that has become BIGINT. Both showed only with the real outside reader.
- A definition committed from another node needs four round trips, and a busy committer moves the pointer every two, so it
  would starve (reasoned, not seen). Definitions go through the committer when there is one. Restores and drops change
  only the pointer, which is quick enough to get in between.
