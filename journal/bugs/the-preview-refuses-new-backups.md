# The preview refuses this release's backups

**Found by** an independent tester (a model), on the fix that keeps 0.4.0 from restoring a backup without its keys and DELETEs.

**How it showed.** After going back to `5a5a387d`, `restore` and `backup` both said that they cannot read format 3.

**Cause.** 0.4.0 and that build accept the same format number, so a number that stops one stops the other. The fix also changed that number in the frozen file of feature level 5, against [the rule](../../docs/internals/levels.md).

**It stands, as that fix's cost.** Deleted rows that come back in silence are worse than a refusal. The changelog says to keep an earlier backup.
