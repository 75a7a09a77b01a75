# Two seams for packed batches

## Problem

The log should store batches in a smaller encoding than writers send. Two things stood in the way.
A retry was recognized by `ColumnBatch.checksum()`, which could as well be called on a stored batch. And twelve files outside `core.batch`
computed offsets into a batch, so each would have needed a second form.
The last try, in [compressed-batches.md](compressed-batches.md), widened whole columns and took lookups from 0.07 to 0.58 cores.

Neither change here alters a stored or sent byte.

## Identity

`BatchIdentity` is the row count and checksum of a batch as its writer made it. `QueuedLogs.append` takes it, and `LogNode.append` stores the
request's batch but judges retries by the identity alone. This costs one small object for each write that has a producer.
`BatchIdentityTest` stores other bytes than were sent, and retries after a failover and a restart. It fails if the checksum is taken from the stored batch.

A packed batch could instead carry the checksum in its header. But the log's record has that field already, and followers and the catalog read it there.

## Bulk reads

`ColumnVector` was a record, so its segment and offset were public. It is now a class that hides them, and the compiler keeps the seam.
Callers copy ranges of rows into their own arrays or memory. Reads of single rows stay, so a lookup need not widen a column.
Reading ahead, and the parts that a piece's checksums cover, moved into `ColumnBatch`.

An interface with a class for each encoding was not tried. It would put a virtual call in each read, and could keep the compiler from
removing the vector's allocation. A field and a branch can do the same job.

## Cost

The machine was shared and busy. Three alternating runs of `HotReadMeasurements` differed by up to 135% for the same build, and suggested that
scans of 8-row batches had slowed (69 to 114 ns against 66 to 75). So old and new then ran at the same time on the same cores. Each column has the runs in order.

| Thread CPU, ns a row | Old | New |
|---|---|---|
| Lookup without an index, batches of 8 rows | 21, 24, 28, 25 | 24, 24, 26, 19 |
| The same, 125 rows | 5.2, 3.5, 3.6, 5.3 | 5.1, 3.4, 3.7, 4.2 |
| The same, 5,000 rows | 2.5, 2.2, 2.6, 2.3 | 2.4, 1.4, 2.7, 1.4 |
| Scan that keeps half the rows, 8 rows | 94, 96, 89, 113 | 95, 93, 88, 122 |
| The same, 125 rows | 67, 46, 70, 42 | 65, 46, 70, 58 |
| The same, 5,000 rows | 51, 49, 60, 39 | 55, 51, 61, 47 |
| `SealMeasurements SENSORS`, median of the last three seals | 194, 204, 241 | 168, 193, 204 |
| `SealMeasurements TINY`, the same | 244, 242, 260, 270, 297, 259 | 263, 250, 275, 275, 280, 275 |

| `EngineMeasurements`, ms of both processes' CPU | Old | New |
|---|---|---|
| Hot numbers | 97, 59, 68 | 74, 73, 70 |
| Hot text | 172, 166, 234 | 177, 208, 201 |

Lookups are no slower, and allocate the same: 10.3, 1.0 and 0.4 bytes a row. Elsewhere these runs cannot show a change of less than about a tenth.
Seals of tiny batches were slower in five pairs of six, by 3% on average, so that may be real.

Scans allocated 56 more bytes a row in some runs of either build: three of seven old ones and four of seven new ones, all on one shared core.
The compiler probably failed to remove an object there. That explains the old build's lead in the fourth pair.

Pieces (`RowCopier`) and a whole cluster were not measured.

## What packing still needs

- In `core.batch`: the encoding, and a branch in `ColumnVector`'s reads, `ColumnBuilder.addRows` and `ColumnBatch.spanOf`. `slice` may return a copy.
- `BatchIdentity.of` should refuse a packed batch. Today only its comment forbids taking it from a stored one.
- `QueuedLogs.append` must put the packed batch in the request, once the feature level allows it.
- `sizeBytes()` means both stored and widened size. Heap budgets need the second: see `TaskRun`, `InputFeed`, `InputScan`, `TableSealer` and `BacklogCopies`.
- `ColumnBatch.bytes()` is still public, for whole batches. Check that no hot batch goes uncopied to a client or into a piece (`PageCodec`, `Records`, `PieceWriter`).
