# The token of a DELETE outlived the restore that undid it

**Found by** two independent testers (models), on the operator's tools and procedures.

**How it showed.** Back up, DELETE or ERASE, and restore. A read `after` the statement's token had the removed rows, and a wait for `durable` was reached.
A follower of changes that had taken the DELETE's rows with -1 read on without an error, and its sum stayed at 207 where the table had 507.

**Cause.** A DELETE moves no position: only the cut's schema version stands for it. `at`, `erased` and `published` each checked that version against the fork, in two copies of the rule. `after`, `since`, `follow`, other waits and progress did not.

**Fix.** `TokenCheck.admit` judges versions as well as positions, every use calls it, and both copies are gone. It also refuses a version that the table never had, which catches tokens without a history.
A short read now compares the token's version with that of its answer, where it relied on the lease.

**The same mistake elsewhere.** A table that was purged after the backup is back, and its token reached `erased`. Nothing in such a token names the PURGE.
So `erased` refuses an earlier history's token of a table that exists, unless the token names an ERASE. One that does name an ERASE is judged as to that ERASE alone.

**Cost.** A cut from after a lost ALTER, or after a lost step of an ERASE, is refused too, though no row differs. `at` says `POSITION_LOST` where it said `INVALID_TOKEN`.

**Test.** `TokenUsesTest` puts every use against a DELETE, an ERASE and an ALTER on each side of a restore, with new epochs between.
