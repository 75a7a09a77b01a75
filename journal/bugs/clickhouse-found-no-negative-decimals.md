# ClickHouse found no negative decimals

**Found by** an independent tester (a model). ClickHouse 26.7 counted 0 of 44 rows with `amount < -10`.

**Cause.** Iceberg wants a decimal bound in its fewest bytes. polars 1.44 pads a short negative one with zeros, so we had padded it to 16 bytes ourselves. ClickHouse reads that as about -1.

**Fix.** No spelling suits both, so a file's column with a negative bound gets no statistics. The counts go too: polars skips a file that has a null count and no bounds, and `OutdatedFiles` would take it for an old file and rewrite it without end.
Manifests with either earlier spelling are written again in the background, without their files.

**Cost.** Other engines open such a file before they can skip it, by its footer. Our own pruning uses no decimal bounds, and loses only the null count.

**Tests.** `OutdatedFilesTest.aManifestWithNegativeDecimalBoundsIsWrittenAgainOnceWithoutThem` and `test_polars_finds_negative_decimals`.
