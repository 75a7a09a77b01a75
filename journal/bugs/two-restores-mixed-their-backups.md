# Two restores to one prefix mixed their backups

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Restores of Monday's and Tuesday's backups were started together. Monday's exited 0, and its cluster had three of Tuesday's tables.

**Cause.** Each looked once whether the prefix was empty, and then replaced any pointer that it found, as a rerun must.

**Fix.** A restore first claims the prefix by a conditional PUT of `cluster/origin`, which it used to write last.

**Cost.** After a failed restore, the prefix takes only that backup until it is emptied.

**Test.** `BackupsTest.ofTwoRestoresThatFindAPrefixEmptyOnlyOneWritesToIt`.
