# Retention stopped while a table with a primary key was dropped

**Found by** an independent tester (a model), on the core.

**How it showed.** The manual said that a dropped table's retention applies. With a primary key, expired rows stayed, and UNDROP showed them for a moment.

**Cause.** With a key, a floor must reach the ends of all logs, or a replaced row could outlive its rival. `FloorKeeper` got those ends from the table's watermarks, and waited until they were durable. Both calls know only live tables.

**Fix.** Leaving that step out is not sound: a dropped table keeps rows that are not durable, and an UNDROP can come at any step. So the committer has a call of its own for it, `Cuts.makeAllDurable`, which takes dropped tables too. Leaders already answered for them, so no message has changed.

**Cost.** None that was measured.

**Test.** `UndropTest.retentionGoesOnWhileATableIsDropped`, which replaces an expected failure.
