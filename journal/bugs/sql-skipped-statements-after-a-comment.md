# `sql` skipped the statements after a comment that a carriage return ends

**Found by** an independent tester (a model), on the clients and SQL answers.

**How it showed.** A script with such line ends wrote one row of three, and exited with 0.

**Cause.** The splitter ended a comment only at a line feed.

**Fix.** It ends at either, as on the node.

**Cost.** None.

**Test.** `ScriptTest.quotedSemicolonsEndNothing`.
