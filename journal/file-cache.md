# A file cache that trusts nothing it did not just write

## The problem

DuckDB reads Parquet from local files. A hole or a damaged block inside a column chunk can give a wrong answer with no
error. Yet a node opens cached files thousands of times a second, and cannot fsync or checksum on each open.

## Options

Only the last was built. The others were reasoned about.

| Option | Why not |
|---|---|
| Whole files only | A lookup in old history would fetch hundreds of MB to read one column chunk |
| Track the exact ranges asked for | Overlapping requests need range arithmetic for checksums and for shared fetches |
| Fsync each fetch, and trust the files after a restart | It competes with the log for the disk, and does nothing against damage |
| Empty the cache at start | A restart during an outage would lose recent history |
| Fixed blocks with checksums, verified once for each run | Chosen |

Blocks reduce presence, trust and shared fetches to operations on bit sets. At 128 KiB a footer costs at most two
blocks, and the checksums of 1 GB take 64 KB. One `stat` on each open notices a deleted or overwritten file.

On a busy shared machine, a hit took 3.4 microseconds. A cold 24 MiB object came in at 400 to 700 MB/s over loopback, for
4 to 6 CPU-s per GB. Most native samples were writes into the page cache.

## A mistake

The first version reserved room before it fetched, which is the obvious way to stay within a budget. In an outage, one
query on old history would then have evicted the recent files, which are the only ones that can still be read, and
fetched nothing. Room is now made after the download, and a test holds that.

When leases alone fill the budget, a reader waits 2 s and is refused. Waiting longer would deadlock two readers that each
hold half, and going over the budget would take disk from the log.
