# Concurrent lookups of a key with many rows ended nodes

**Found by** an independent tester (a model), on reads.

**How it showed.** 150 clients that looked up one key with 6 MiB of rows ended nodes with `OutOfMemoryError`, from mirrors and on the general path.

**Cause.** Lookups were bounded by count. A mirror copied the rows for every remote read, up to 1,024 reads waited to be finished, and each sized its arrays for the most rows that its bytes could hold.

**Fix.** A mirror's round gives at most 16 MiB to large reads, those that wait to be finished are counted in bytes, and arrays are sized by the real rows.
The rest take the general path, which now [waits for memory](168-concurrent-selects-end-nodes.md).

**Cost.** A burst of large reads leaves the mirrors sooner.

**Test.** `ScanMemoryTest` covers the general path. The mirrors' two limits have no test of their own, and were checked only by the tester's script.
