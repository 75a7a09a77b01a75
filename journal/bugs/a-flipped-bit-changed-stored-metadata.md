# A flipped bit changed the cluster record, a pointer or a view's manifest unseen

**Found by** a developer (a model), by reading. It has been shown only in tests.

**How it showed.** With one bit of `cluster/record.json` or a `pointer` flipped, the object was read as another: with another field ID or epoch ceiling, or an incarnation that shuts the cluster out.
A view's manifest could get another boundary or other bounds, and one that could not be parsed was never replaced.

**Cause.** They had no checksum, unlike the side files and a backup's index.

**Fix.** The record and pointers start with the seal that the index has, which keeps them plain JSON for outside readers. A mismatch is named like any other damage.
A manifest ends with a checksum, and a damaged one counts as lost, so its pieces are made again. An object without a seal passes, since earlier releases wrote none.

**Cost.** 21 bytes each, and 5 for a manifest. Whoever edits a record or pointer by hand must remove `crc32c`.

**Tests.** `RecordFormatTest.noFlippedBitGivesAnotherRecord`, `DamagedTableTest.noFlippedBitGivesAnotherPointer`, `ManifestTest.noFlippedBitGivesAnotherManifest`
and `DerivedLifecycleTest.rebuildsWhenTheStoreLosesItsManifest`.
