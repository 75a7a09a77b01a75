# Nothing checked an ERASE's rewrite

**Found by** a reviewer (a model), by reading.

**How it showed.** Only with a planted fault. With a wrong filter the rewrite skipped a file, the ERASE reached `erased`, and its row came back.

**Cause.** Reads stopped testing for the rows on the rewrite's word alone.

**Fix.** The committer first scans the footprint's positions, without the ERASE's filters. If it finds a row, it reports that in `system.failures`, and has every file tested.

**Cost.** One scan for each ERASE that took a row, mostly of three columns.

**Test.** `StoredPositionsTest.anEraseIsNotRemovedWhileAFileHasItsRows`.
