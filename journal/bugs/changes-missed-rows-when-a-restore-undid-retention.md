# Changes missed rows when a restore undid a retention

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A retention was set by mistake after a backup, and took 40 of 100 rows. After the restore, `since` a cut from between the two never gave those rows, and took back rows that neither cut had.

**Cause.** An undone statement is found by the cut's schema version, and a change of retention makes none. `since` took it for granted that the later cut has every floor of the earlier one.

**Fix.** `ReadExpiry` compares the earlier cut's floors with those in force. If it has one that they lack, the read gets `POSITION_LOST`. It gets `CUT_EXPIRED` instead if the table's retention is going to remove those rows again, as after any restore, since the cut holds once it has.

**Cost.** None for a fresh cut. With `at` or `follow`, the read asks for the floors in force. `at` and `after` still take such a cut, and give the right rows.

**Test.** `SinceExpiryTest.aCutWithAFloorThatTheTableLacksIsLost`.
