# Clients sent a cancelled `DROP TABLE` again

**Found by** an independent tester (a model), on the fixes to the clients.

**How it showed.** A DROP that waited for the controller was cancelled. The client was told `UNAVAILABLE` and `not_written`, sent it again, and dropped the table.

**Cause.** An error that had an outcome was never replaced by the reason for the statement's end. The fix for INSERT mended only INSERT, just after definitions had gained that outcome. Nor did a definition look for a cancel before it proposed its change.

**Fix.** Any statement that has been ended and wrote nothing fails with the reason for its end, in one place. A definition that has been ended proposes nothing. Its second question to the controller fails with an outcome too.

**Cost.** None. A cancel after the proposal still has an unknown outcome.

**Test.** `SqlRefusalsTest.aDefinitionThatIsStoppedWhileItAsksTheControllerSaysWhyAndHasNoEffect`.
