# Packed batches

**Problem.** In the burst, three logs took 154 bytes for each row, and [the disk stalled](seal-once.md#the-stall-is-the-disks-write-cache) once they outgrew its write cache.
[Compressing batches](compressed-batches.md) had failed, because a lookup had to widen whole columns. So the encoding had to let a reader take one row in place.

## The encoding

A column is its least value and each row's distance from it, in as many bits as the greatest needs. [The formats page](../docs/internals/wire.md#batch-version-2) has the bytes. A throw-away patch had shown the gain. These choices differ from it:

| Choice | Instead of | Why |
|---|---|---|
| A float is a whole number *divided* by a power of ten | A product with 0.1, 0.01 and so on | A quotient is rounded once, so 23 under one decimal and 230 under two give the same bits. A seal can then bring batches with different exponents to one. It costs about a nanosecond a value |
| A time's step is the greatest common divisor | A table of five steps | Any grid is found. The test and the division are one multiplication by the step's inverse modulo 2^64 |
| The greatest distance is stored as one more value | Eight more bytes for each column | Those would be 4% of a batch of 125 sensor rows |
| Two passes in blocks of 512 rows: survey, then write | Scratch arrays as long as the batch, in each thread | A batch may have eight million rows. Now only the result is allocated, and a batch that would not shrink is not copied |
| Each column is packed or raw by itself, with DOUBLE and decimals | All or nothing | One text or one float of full precision does not spoil the rest |
| Padding to an eighth of the raw size | None | Constant rows would take no bytes, and admission, pins and seals go by bytes |

The log's segments keep format 5. An earlier build does not start on a folder that names level 7, and is not registered once the cluster has it, so a new number would have guarded nothing.

## Bytes and time

These come from the shapes of `SealMeasurements`, on a busy machine. The batch is in the cache, as it is when it has just been read from a socket.

| Shape | Bytes a row: raw; packed | ns a row to pack |
|---|---|---|
| Sensors: 125 rows, 12 columns | 57.8; 20.1 | 68 to 73 |
| Backfill: 5,000 rows, 7 columns | 36.3; 9.7 | 20 to 22 |
| `large` | 36.3; 10.7 | 18 |
| 100 rows, 99 columns | 419; 183 | 548 |

That is 3 to 6 ns a value. The patch took 57 ns for sensors, with products and one pass.

Batches under 32 rows, as in `gateways`, return at the first test. Those with under a quarter of their bytes in numbers, as in `texts`, return after a look at their header. So neither is helped or hurt.
In `wide`, a batch of 4.3 MB takes 4 ms to pack. At a fifth of its rate, one pair of runs on four shared cores took 1.25 cores before and 0.88 after, with [sealing once](sealing-once.md).
The median acknowledgment was 25 ms before, and 38 and 21 ms after, the last at twice the rate. Those runs cannot show a difference of 4 ms.

## Who packs

At first only leaders packed, on the socket's thread, and a packed batch from outside was refused. That was 0.9% of a node's samples in a small burst, and 4.4% in `wide`.
Now the Java client packs each attempt, and leaders pack only what comes over HTTP, PostgreSQL or from earlier clients. **That work has moved to the client, and has not gone.**
What has gone is two thirds of the bytes that a leader receives, checksums twice and copies. The client keeps the raw batch, since a restore can lower the level.

The plan was that leaders check only the columns' heads. But reads skip batches by their bounds, and a seal sizes its records by them, so a distance beyond the stated greatest would give wrong answers and spoil other rows.
So `PackedCheck` reads every distance, unless the greatest fills its width. Its fuzz test requires that whatever passes would also pass unpacked.

A client states the checksum of its raw batch. The leader cannot verify that without unpacking, and need not: it only decides whether that producer's own retry counts as the same batch.

## Checking a hot record once

Queries verified each record's checksum once a second, by a table of 16,384 recent checks. A burst has 45,000 records a second, so most were forgotten, and checksums were three quarters of the cost of a pin.
A segment now has a bit for each record, which is dropped every 10 s and when the segment is unloaded. Seals still verify every record. The gain was not timed by itself.

## Rounds by the cluster's rate

Rounds of 8 ms began at 10,000 seldom writes a second on one node, so the same load on twelve nodes ran unlingered rounds. The threshold now falls with the number of nodes.
It applies only to senders that write less than once in 120 ms. Scaling the other rule too would have slowed one writer that awaits each answer.

Below that rate a round still runs for nearly every write. At an eighth of the burst, the log's threads took 0.54 to 0.82 cores, and most when the machine had time for the most rounds.
Lingering there would trade 4 ms for CPU that such a node has to spare, so it was left.

## What is left

- One NaN or negative zero leaves its column raw in that batch. A list of exceptions, as in ALP, would keep the rest packed.
- Batches of a few rows cost their heads: 64 bytes of record and 12 for each column. Only joining batches would help them.
- Booleans and text stay raw.
