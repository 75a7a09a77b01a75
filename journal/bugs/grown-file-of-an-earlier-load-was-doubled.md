# A file that had grown since 0.5.0 loaded it was doubled

**Found by** an independent tester (a model), on `load`. The manual had called it a fault of the earlier release.

**Cause.** Releases up to 0.5.0 left no marker of a file's name, and other content has another producer ID.

**Fix.** The earlier ID is the digest of one of the file's beginnings, so `Beginnings` asks about each line. That is slow, so it comes last.
A table that had never had a row when this release first loaded into it needs no check. In another, the file's first row is looked up, and the lines are asked about only if it is there or the lookup fails.

The ruling went by the table's feature level. That would have missed an old command that writes to a new cluster, which is what the tester's script does.

**Left open.** A file that was edited or renamed since then is not recognised. Nor is one whose first 1,000 rows were all removed, or one of over 100 rows without the read right ([why](load-took-a-rebuilt-table-for-a-copy.md)).

**Cost.** One small query for each new text file of over 100 rows, in a table that had rows before. It gives up after 5 s.

**Test.** `RepeatedLoadTest.aFileThatHasGrownSinceALoadThatLeftNoMarkerIsRecognised`.
