# A statement with a sequence ran twice in an upgrade

**Found by** an independent tester (a model), on the clients.

**How it showed.** With one of three nodes upgraded from 0.5.0, 20 Java INSERTs with `once` and `onTable` gave 40 rows.

**Cause.** A node of 0.5.0 ignores the sequence in a native request. `SHOW TARGET OF` was the only check of the feature level, and `onTable` skipped it.

**Fix.** The client always asks. With an ID it asks about a statement that needs no table, since the name may have gone. Python needs no change, because HTTP refuses an unknown option.

**Cost.** One more round trip for a statement with `onTable`.

**Test.** `QueryTest.aStatementWithASequenceIsNotSentWhileANodeCouldIgnoreThat`.
