# ClickHouse found no negative decimals

**Found by** an independent tester (a model). ClickHouse 26.7 counted 0 of 44 rows with `amount < -10`.

**Cause.** Iceberg wants a decimal bound in its fewest bytes. polars 1.44 pads a short negative one with zeros, so we had padded it to 16 bytes ourselves. ClickHouse reads that as about -1.

| Bound | polars 1.44 reads | ClickHouse 26.7 reads |
|---|---|---|
| The fewest bytes | A positive number | The value |
| 16 bytes | The value | About -1 |
| None | 0 | No bound |

**What failed.** We first left out all statistics of such a column, in the belief that polars skips a file only if it has a null count without bounds. Two of our polars tests then lost their rows: it reads a missing decimal bound as 0.
With 9 and 20 digits they passed, so the test now has a second filter. No spelling suits both readers.

**Fix.** Bounds follow the spec. polars uses no bounds of a field whose type differs in any listed schema, so the metadata lists one more schema, which nothing uses, with each decimal as `binary`.
Manifests with padded bounds are written again in the background, without their files.

**Cost.** polars skips no file by a decimal's bounds. The extra schema can go once polars is mended. During an upgrade, a node of the earlier release serves metadata without it, so polars should use an upgraded node's catalog.

**Tests.** `OutdatedFilesTest.aManifestWithPaddedNegativeDecimalsIsWrittenAgainOnce` and `test_polars_finds_negative_decimals`.
