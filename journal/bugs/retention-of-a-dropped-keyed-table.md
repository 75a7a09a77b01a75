# Retention stops while a table with a primary key is dropped (open)

**Found by** an independent tester (a model), on the core.

**How it showed.** The manual said that a dropped table's retention applies. With a primary key, expired rows stayed, and UNDROP showed them for a moment.

**Cause.** With a key, a floor must reach the ends of all logs, or a replaced row could outlive its rival. `FloorKeeper` gets those ends from the table's watermarks, and waits until they are durable. Both calls know only live tables.

**Why it is open.** Leaving that step out is not sound: a dropped table keeps rows that are not durable, and an UNDROP can come at any step. A sound fix opens both calls to dropped tables for the committer alone.
I did not attempt that. The rows go with the purge, or just after an UNDROP, and the manual now says so.

**Test.** `UndropTest.expectedFailureRetentionStopsWhileATableWithAPrimaryKeyIsDropped`.
