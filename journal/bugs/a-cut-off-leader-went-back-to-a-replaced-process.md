# A cut-off leader went back to a replaced process

**Found by** a developer (a model), by reading. It was then shown in the log's simulation, not on real processes.

**How it showed.** A leader without news from the controller heard a follower's successor, and then, when the address went back, the replaced process. That one's acknowledgment made a row `replicated`. The successor, once it had caught up, could have made a quorum without the row.

**Cause.** The leader always heard the run that its own state showed, although the successor's messages had named a newer state.

**Fix.** A node remembers the last run that it has heard ahead of its state, and ignores any other whose state is no newer.

A leader that has never heard the successor may count the old process. It has not caught the successor up, so that does not count in a recovery.

**Cost.** One lookup for each message.

**Test.** `DisplacedRunTest.aLeaderWhoseStateIsOldDoesNotGoBackToItFromItsSuccessor` fails without the fix.
