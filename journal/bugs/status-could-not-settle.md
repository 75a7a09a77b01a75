# A status call could not settle a write after many takeovers, or after a restore

**Found by** independent testers (models), on running nodes. The promise is that a status call settles any uncertain write.

**How it showed.** Both gave `FENCED` with outcome `unknown`, for good.

1. An ID was opened and used 40 more times, and the batch left the log. [Only 34 tenures were kept](103-status-of-another-holders-batch.md).
2. A restore lost a holder's fence, and the next holder got the same generation and used the sequence. Without a `holder` the answer was even `written`.

## The restore

A tenure now names its incarnation, and a restore begins a new one even under the same generation. An attempt that names an incarnation lands in no other, so a batch of a later one is not the caller's.
Records needed no new field: all those in a WAL are of the incarnation in its segments' headers.

| Option | Why not |
|---|---|
| Say `not_written` if the tenure has another holder | A program that stores its generation and draws a new holder on restart would hear that of its own batch, and double it. A plain writer has no holder at all |
| Note only the incarnation in which a generation began | A plain writer goes on under its old generation after the restore |
| Let generations leap at a restore | They have 30 bits, and a plain writer still has 0 |

**A wrong guess.** At first every producer had a tenure, generation 0 too, for one rule without exceptions. That is 26 bytes more on about 60 for each idle producer, and seed 229 of `SimulationTest` failed its bound on a trimmed log.
Generation 0 now has none until the cluster has been restored.

## The takeovers

Every tenure that wrote a batch is kept. The leader copies closed ones to pages of 32, each stored as a producer under a name that no client can spell. Shelves, snapshots, catching up, seals, checkpoints and backups then carry pages with no new code, and an idle page takes no heap.

| Option | Why not |
|---|---|
| No limit on a producer's list | A job that opens its ID each minute adds 500,000 a year, 24 MB of heap, and each join, shelf and snapshot copies them all |
| Spill where lists are joined | That happens in five places, and a page hashes to another shelf than its producer |
| Let each replica derive pages from the records | Applying a record must not read the disk, so it does not know the previous generation, or how many there were |
| Keep old tenures only in the store | A status call must work in an outage |

The count of pages is stored nowhere, which leaves the producer's format alone. Doubling and bisecting finds a page in about 2 log2(pages) shelf reads, or 30 for a million takeovers. Only a takeover of an ID with over 32 tenures, or a status call about a merged one, pays that.

**Cost.** 25 bytes of disk on each replica for each takeover that writes, for good. Log format 5 and state format 3; earlier ones are read as they are. A snapshot must fit one message, so one replica's producers on the heap fall from 28,672 to 23,552.

## Two clusters from one copy of the store

**Found by** an independent tester (a model), after the above. Each restore adds one to the record's incarnation, so two from one plain copy both had number 2, and both gave out the same generations.
The second took a write that named the first's, and said `written` to the first's holder of a batch that was another's. Restores of a backup are numbered by the clock, and did not meet.

A restored cluster now names its incarnation to clients with 21 bits of its history's ID (`NamedIncarnation`). Clients only hand the number back, so those of 0.4.0 gain too.

| Option | Why not |
|---|---|
| A random leap of the incarnation itself | It would pass the clock, by which a restored backup gets above all its forerunners and shuts their nodes out |
| A history ID in each write and status call | A new field on both ports, which released clients do not send |
| `unknown` whenever the generation is another holder's | A program that stores its generation and draws a new holder could no longer settle its own batch |

## A failed call said `not_written`

The same tester's record had 4,613 failed status calls with the outcome `not_written`, about batches that were in the table. A node that is starting or lacks its lease gives that to every request, and means the request.
Since a call at level `durable` can fail with `written` or `unknown` of the batch, callers have reason to read it as the batch's. HTTP and the Java client now give `unknown` there. Python's `settle` already did.

## Limits and tests

**What is left.** What releases up to 0.4.0 merged or never stored cannot be recovered. A caller that names no incarnation cannot be told from the holder that got its generation again after a restore.

**Tests.** `HoldersTest`: five scenes, and its seeded runs now fail on any `unknown`. `RetriesTest` has the failed call. `StoredProducerTest` and `StateCodecTest` read the old formats.
