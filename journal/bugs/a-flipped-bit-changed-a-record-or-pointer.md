# A flipped bit changed the cluster record or a pointer unseen

**Found by** a developer (a model), by reading. It has been shown only in tests.

**How it showed.** With one bit of `cluster/record.json` or a `pointer` flipped, the object was read as another: with another field ID or epoch ceiling, or an incarnation that shuts the cluster out.

**Cause.** They had no checksum, unlike the side files and a backup's index.

**Fix.** Both start with the seal that the index has, which keeps them plain JSON for outside readers. A mismatch is named like any other damage. An object without a seal passes, since earlier releases wrote none.

**Cost.** 20 bytes each. Whoever edits one by hand must remove `crc32c`.

**Tests.** `RecordFormatTest.noFlippedBitGivesAnotherRecord` and `DamagedTableTest.noFlippedBitGivesAnotherPointer`.
