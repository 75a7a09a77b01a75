# A table's admin could create a table

**Found by.** An independent tester (a model), on bad input and guards.

**How it showed.** A key with admin on one table repeated CREATE TABLE of its name while dropping it, and made a new table.

**Cause.** The right was asked for the name, which the old table satisfied, and a newer state then said that the name was free.

**Fix.** Once the name is found free, CREATE TABLE and RENAME TO ask for admin on the cluster.

**Cost.** None.

**Test.** `SqlRefusalsTest.aRightOnANameThatHasJustBecomeFreeDoesNotGiveThatName`. It fails without the fix.
