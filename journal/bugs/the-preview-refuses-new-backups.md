# The preview refused this release's backups

**Found by** an independent tester (a model), on the fix that [keeps 0.4.0 from restoring a backup](old-restore-brought-back-deleted-rows.md) without its keys and DELETEs.

**How it showed.** After going back to `5a5a387d`, `restore` and `backup` both said that they cannot read format 3.

**Cause.** 0.4.0 and that build accept the same format number, so a number that stops one stops the other. The fix also changed that number in the frozen file of feature level 5, against [the rule](../../docs/internals/levels.md).

**Fix.** We first let it stand as that fix's cost. But the two builds differ in which file names they take: only the later one knows `erasures/`. So the format is 2 again, and every index lists one empty file of such a name, for a table ID that no table has.
0.4.0 stops at it, before it writes a pointer or the record. `5a5a387d` restores a backup of level 5, and refuses one of level 6 by its level. `level-5.txt` has its first bytes again.

A field that only 0.4.0 fails to parse would have given a better message, but it has none that the later build lacks.

**Cost.** 0.4.0 says "A table has no object named ...", which does not name the cure. `5a5a387d` copies the empty file to the store, where it stays. Backups of format 3 still restore.

**Test.** `BackupsTest.aBackupSuitsEveryBuildOfLevel5AndHasAFileThatRelease040Refuses`. Both releases' own programs were run on such a backup too.
