# `erased` did not wait for a query that also read a system table

**Found by** an independent tester (a model), on rights and erasure.

**How it showed.** A cursor gave 19,999 purged rows after the stage was reached.

**Cause.** One list said both which tables a statement reads and who may see it. It was left empty to hide such a statement. By the same means the statement escaped its key's `concurrent_queries`.

**Fix.** The tables are always noted. Only `system.queries` leaves them out.

**Cost.** None.

**Test.** `PurgeTest.anEarlierQueryHoldsItBackByNameThoughItReadsASystemTableToo`.
