# After a restart in an outage, quiet producers counted as heavy

**Found by** an independent tester (a model), on crowds and overload.

**How it showed.** A flood was refused and gave up, and its leader was restarted. At 84% of the budget, producers with a 250th of its bytes could not write one row.

**Cause.** A new leader worked out a producer's share only when that producer wrote again. Without the flood, the quiet ones were compared with one another.

**Fix.** When a leader begins to serve, it reads a few records at even distances in the backlog's bytes (`BacklogAuthors`), and recalls the shares of those who wrote them.
Going through the producers on the heap would have missed those on shelves, and the writers without a name.

**Cost.** A takeover reads one record of each partition with a backlog, and about 256 more for a full budget. It is an estimate: a flood with less than a 64th of its partition's backlog can be missed.

**Test.** `FairSharesTest.aFloodThatHasGivenUpStaysTheHeaviestThroughARestartOfAll` failed without the fix, with and without a name.
