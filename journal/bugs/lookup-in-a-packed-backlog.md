# One lookup in a packed backlog ended two nodes

**Found by** an independent tester (a model), on the write path at its limits.

**How it showed.** With the store down, a table had 50 million narrow rows in 60 MiB of the log. One `IN` with 1,000 keys ended the leader, and then the next node. Three lookups of one key in three tables ended a smaller node.

**Cause.** `HotKeys` looked at its budget once in 256 batches, which can hold any number of rows. `KeyIndex.find` then made an object for each key in each span, outside any budget. Sought columns use the same code.

**Fix.** The index reserves each hash table before it makes it, and stops within a batch when it is refused. The other rows are scanned. A lookup marks spans in a set of bits, joins neighbours,
and gives up on a list of over 65,536 ranges.

Reading the code showed one more: the index copied 1,024 text keys at a time, however long, and kept that buffer uncounted. A span with over 1 MiB of keys is now read by every lookup, and the buffer counts.

**Cost.** Lookups in a backlog scan the rows whose keys average over 1 KiB. The write path is untouched.

**Test.** `LookupScanTest.theKeyIndexStopsWithinABatchAtItsBudget` and `KeyIndexTest` in `columns`. Those of the budget, the giant key and the number of ranges fail with their limits taken out.
`manyKeysInManySpansMakeOneRange` checks only the answer, which was right before too.
