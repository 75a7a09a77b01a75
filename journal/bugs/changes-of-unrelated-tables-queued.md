# With a node away, changes of unrelated tables waited for each other

**Found by** an independent tester (a model), in [a long record](../runs-release-checks.md) under faults.

**How it showed.** One client's `ALTER TABLE` had no success in 400 s, in attempts of 20 s each, while other clients changed other tables.

**Cause.** While a node is silent, a change is unsettled for 11 s, and no table was created or altered meanwhile. So the whole cluster made one change every 11 s, and whoever was second in the queue timed out and joined it again at the end.

**Fix.** An unsettled change notes its tables and the names that they had (`Meanings`), and holds back only edits of those. A new leader does not know them, and holds back all for one wait.

**What was guessed wrong.** We first blamed a lack of turns, but the controller's queue was in order already.

**What remains.** Changes of one table still go one at a time, and one that is overtaken is made again from the new definition, at the end of that table's queue.

**Cost.** None. No format or message has changed.

**Test.** `LeaseManagerTest.changesOfDifferentTablesWaitForASilentMemberSideBySide` failed without the fix. `aNamePassesOnOnlyOnceItsOldMeaningHasGone` and the invariant `A_NAME_HAS_ONE_MEANING` guard what the wait is for.
