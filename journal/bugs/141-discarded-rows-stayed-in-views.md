# After `discard-logs`, views and searches disagreed with their table for good

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** In the scene of [the sealed discarded rows](101-discarded-rows-were-sealed.md), one query gave 1 row for a table and 7 for its view.
Some of the wrong pieces were saved, so a restart did not mend it.

**Cause.** The same missing order, with another reader: a view dropped its chain at the new incarnation, and filled the gap at once from the old logs.

**Fix.** The same one. No part of a node sees two incarnations, so a guard in each reader is not needed. Pieces that an earlier release has saved wrongly
are not found by this fix: drop and create the view or index.

**Cost.** None beyond that fix's.

**Tests.** `SurvivorsTest` compares a table, its view and its index on every node after such a restore. The order itself is shown by
`RestoreTest.aRunThatOutlivesARestoreHearsNothingOfItAndOnlyANewOneJoins`.
