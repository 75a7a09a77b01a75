# A refused INSERT's text was shown to the readers of its target

**Found by** an independent tester (a model), on limits and guards.

**How it showed.** `INSERT INTO t SELECT ... FROM secret WHERE ...` was refused, and `system.queries` showed it to a key that could read only `t`.

**Cause.** A statement is shown to those who may read all its tables. The target was noted first, and the sources only once they were allowed.

**Fix.** The target is noted together with the sources. A second tester saw that system tables did not count either, so a statement that
reads one now notes no tables.

**Cost.** An INSERT that fails before its sources are known lists no tables, and only admins see it, as with a SELECT.

**Test.** `KeysTest.aRefusedInsertIsNotShownToThoseWhoMayReadOnlyItsTarget`. It fails without the fix.
