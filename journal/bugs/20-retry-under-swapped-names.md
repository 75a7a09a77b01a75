# Other rows under a used sequence could pass for a retry after columns swapped names

**Found by** a developer (a model), for batches without a stamp, and by a reader of the journal (a model), for tables with many versions. Neither was shown on running nodes. **Partly fixed.**

**How it showed.** In a unit test: with `a` and `b` swapped, `{a: 3, b: 2}` under the sequence of `{a: 2, b: 3}` was called a duplicate and dropped, where it should get `SEQUENCE_REUSED`.

**Cause.** A retry is compared under each version of the schema, and a one-byte stamp in the checksum says which version counts. All versions from 256 on shared the last stamp.

**Fix.** From version 256 on, the whole version follows the batch's columns, where only the checksum reads it. Version 1, whose stamp was the 0 of batches without one, takes the last stamp,
and the Java client stamps the batches of `add` and `newBatch`.
At first it left out the whole version. An independent tester (a model) saw by reading that this undid the fix in every restored backup, whose versions follow the clock.
The last stamp alone no longer counts under those versions, since no earlier release has made one.

**What is left.** A batch without a stamp still matches under other versions: any from before 0.3.0, one of that release's Java client or of version 1, or one that a program has built from its own list of columns.
In a table that has been altered 255 times or more, so does one that has the last stamp alone: one of version 1, or one that 0.3.0 wrote.
To tell those two apart, nearly every write to a table that was never altered would need the eight bytes and the copy.
The stored checksum of `{a: 2, b: 3}` after the swap is that of `{a: 3, b: 2}` before it, and nothing records which was sent. Refusing both would double the rows of a true retry,
which is far likelier than a client that reuses a sequence for exactly mirrored rows.

**Cost.** Eight bytes and one copy for each HTTP or Java write to a table with 256 versions or more, or of a restored backup; the eight count toward a batch's limit. A retry of 0.3.0's batch of version 1 takes one more call to the leader.

**Tests.** `NamedRowsTest`, with the rest as an expected failure.
