# The changes between two cuts came out otherwise after an ERASE

**Found by** an independent tester (a model), on erasure, and by one read in 1.2 million calls of `check --nodes 5 --tight`.

**How it showed.** Cut A, a DELETE of two rows, cut B, and an ERASE of one of them. `since` A `at` B with `changes` gave -200 before the ERASE and -100 after it, and no error.

**Cause.** A read `at` a cut expires if an ERASE's footprint meets the positions that it reads. With `since`, those were taken to be the positions between the cuts. But a row with the sign -1 lies before `since`.
The check against retention took the same range, though there each scan checks again.

**Fix.** `SinceCuts.reach` gives both checks all positions up to the cut if a DELETE lies between the cuts, or if the table has a primary key and new rows.
The second case looks needless, since an ERASE takes every version of a key and so the new row too. But a row can be written between an ERASE's boundary and its coming in force, and then only the row that it replaced goes.

**Cost.** Such a read now also expires for an erased row that it would not have given. `without_erased` reads it.

**Test.** `RepeatedChangesTest.theyExpireOnceARowThatTheyTookBackIsErased`.
