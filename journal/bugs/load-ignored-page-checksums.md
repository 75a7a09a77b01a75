# `load` took a Parquet page whose checksum failed

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** One flipped bit was stored as another number, with exit code 0.

**Cause.** DuckDB does not verify pages' checksums.

**Fix.** `load` verifies them whenever it opens a file.

**Cost.** A file with checksums is read once more in each pass.

**Tests.** `FaithfulLoadTest.aParquetPageMustMatchItsChecksum`.
