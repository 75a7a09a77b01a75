# A resent Java batch landed in other columns

**Found by** an independent tester (a model), on the clients.

**How it showed.** A table was dropped and made again with one more column in the middle. The program looked it up again and sent the batch that had failed. Its values moved one column to the left.

**Cause.** A batch has field IDs and no names. The write carried the fingerprint of the producer's columns, so it vouched for a batch from any table or lookup. That defeated the guard for a restored backup too.

**Fix.** A batch remembers its builder's columns, beside its bytes. Unless the producer has all of those, the write carries their fingerprint, and the node refuses columns that the table never had.
Comparing names in the client would have been shorter, but cannot tell a renamed column from another table's. The node knows the table's history, and takes the first.

**Cost.** One reference for each batch in memory. No format changes. A batch that a program has saved as bytes has no names, and still goes by its producer's.

**Tests.** `AlteredColumnsTest.aBatchOfAnEarlierTableOfTheSameNameIsRefused`, and `aChangeThatHarmsNoValueStopsNoProducer` for the rename.
