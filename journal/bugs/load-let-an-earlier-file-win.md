# `load` let an earlier file undo a later one

**Found by** two independent testers (models), one on file loading and one as a plain user.

**How it showed.** `load meters register.csv changes.csv`, into a table with a primary key, one partition and no version, kept 19 of 100 changes and exited with 0.

**Cause.** Four files were sent at once, whatever the table. The small second file was written before most of the first.

| Option | Verdict |
|---|---|
| One file at a time if the table has a primary key | The client's route does not say so, and a key with only the write right cannot ask |
| Always one at a time | Slows every load of many files |
| **A file waits for the earlier files of its own partition** | Chosen. Between partitions, time never decided: the higher partition wins |

A file that failed while it was sent also made the command leave without the files that were still under way. It now waits for them, and reports each. That has no test of its own.

**Cost.** Files of one partition are still checked side by side, but sent in turn.

**Test.** `WholeFilesTest.ofTwoFilesWithOneKeyTheLaterWins`. The old code fails it only with four processors or more.
