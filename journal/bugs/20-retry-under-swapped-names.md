# Other rows under a used sequence could pass for a retry after columns swapped names

**Found by** a developer (a model), for batches without a stamp, and by a reader of the journal (a model), for tables with many versions. Neither was shown on running nodes. **Fixed**, in two steps.

**How it showed.** In a unit test: with `a` and `b` swapped, `{a: 3, b: 2}` under the sequence of `{a: 2, b: 3}` was called a duplicate and dropped, where it should get `SEQUENCE_REUSED`.

**Cause.** A retry is compared under each version of the schema, and a one-byte stamp in the checksum says which version counts. All versions from 256 on shared the last stamp.

**Fix.** From version 256 on, the whole version follows the batch's columns, where only the checksum reads it. Version 1, whose stamp was the 0 of batches without one, takes the last stamp,
and the Java client stamps the batches of `add` and `newBatch`.
At first it left out the whole version. An independent tester (a model) saw by reading that this undid the fix in every restored backup, whose versions follow the clock.
The last stamp alone no longer counts under those versions, since no earlier release has made one.

**What that left.** A batch without a stamp still matches under other versions: any from before 0.3.0, one of that release's Java client or of version 1, or one that a program has built from its own list of columns.
In a table that has been altered 255 times or more, so does one that has the last stamp alone: one of version 1, or one that 0.3.0 wrote.
To tell those two apart, nearly every write to a table that was never altered would need the eight bytes and the copy.
The stored checksum of `{a: 2, b: 3}` after the swap is that of `{a: 3, b: 2}` before it, and nothing records which was sent. Refusing both would double the rows of a true retry,
which is far likelier than a client that reuses a sequence for exactly mirrored rows.

**Cost.** Eight bytes and one copy for each HTTP or Java write to a table with 256 versions or more, or of a restored backup; the eight count toward a batch's limit. A retry of 0.3.0's batch of version 1 takes one more call to the leader.

## The second step

Every new batch has its whole version. Version 1 gets the trailer too, and `Producer.send` stamps a copy of a batch that a program built from its own columns, as `load` does.
`BatchBuilder` leaves room for the trailer, so Java's own batches pay eight bytes and no copy. An HTTP write to a table that was never altered pays the copy.
Stamping inside `load`'s conversion would have saved its copy, but changed the digests by which it knows a file that 0.4.0 loaded.

For older batches there is a third answer. The comparison lists the versions that can have made the stored checksum. If one of them has another name for a field of the body, and the body's name has ever meant another field, the answer is `SEQUENCE_REUSED` with outcome `unknown`.
So a true retry is no longer told `not_written`, nor other rows `duplicate`. A plain rename, or a drop and an add, leaves retries as they were.

That rule found one more case, with stamps. A body that matches under the latest names counted as a retry of any version, since its sender may have followed a rename. After a swap that is just what mirrored rows look like, so they too get `unknown`.

Stamping on the leader, from the client's fingerprint, would have covered 0.4.0's own-column batches as well. But it changes the checksum of a retry across the upgrade.

**Tests.** `NamedRowsTest`, and `RetriesTest.mirroredRowsNeverPassForARetryAfterColumnsSwapNames`.
