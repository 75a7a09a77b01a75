# polars missed rows under a filter on negative decimals

**Found by** a tester (a model), who checked [the fix for wide decimals](polars-skipped-wide-decimals.md).

**Cause.** Iceberg stores a bound in the fewest bytes of two's complement. polars 1.44 pads it with zeros, takes it for a large number, and skips the file.

| Option | Verdict |
|---|---|
| No bounds for such a file, with or without counts | Tried on tables that pyiceberg wrote. Beyond 18 digits polars then skips the file under every comparison |
| A bound so low that it needs all 16 bytes | Fits only 36 digits or more, and Spark answers `min` from it |
| **The exact value, with its sign extended to 16 bytes** | Chosen. It is longer than the specification asks, but any decoder of two's complement gives the same number |

**Earlier releases' manifests** kept their short bounds at first. The committer now looks for them, and writes each again with the same files. For that, entries in memory have the stored form too, or every new manifest would look old.
It costs each new committer one reading of the manifests of a table with decimals.

**What is left.** Columns beyond the 32nd have no bounds at all, so by the first row of the table polars should skip a wide decimal there.

**Test.** `test_polars_finds_negative_decimals`, which reads with pyiceberg too, and `OutdatedFilesTest.aManifestWithShortNegativeDecimalsIsWrittenAgainOnce`.
