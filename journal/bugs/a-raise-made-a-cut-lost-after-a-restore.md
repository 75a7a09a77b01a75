# A raise made a cut lost after a restore

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A cut was read after a raise that made a view again. Once the backup from before the raise was restored, it got `POSITION_LOST`, though no row or statement was lost.

**Cause.** The raise makes a schema version, and a restored cluster takes any version that it lacks for a lost statement's. Opening a table to edits makes one too, even if the first edit then fails.

**Fix.** A cut without edits names the version before the opening. That does not work for a raise, whose version tells `since` that a view has its new values. So a raise to level 8 puts its version 2^20 beyond the last statement's, and a restored cluster takes just that number for a raise.
An earlier entry rejected such numbers because not every node might follow the rule. Here only the controller makes the version, and only at a level that no earlier build knows.

**Cost.** A raise that 0.6.0 has made keeps the fault. A cut after exactly 2^20 lost statements would be taken for one after a raise.

**Test.** `TokenCheckTest.aCutFromAfterARaiseHoldsAndHidesNoLostStatement` and `openingATableToEditsChangesNoCutThatHasNone`.
