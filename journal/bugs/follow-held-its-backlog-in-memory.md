# `follow` held a table's whole backlog in memory

**Found by** an independent tester (a model), as a lead from reading the clients.

**How it showed.** A command with 48 MB of heap ran out of it on a 50 MB answer. No heap holds an answer of over 2 GB in one string.

**Cause.** Each answer was read as a string and as a tree.

**Fix.** It goes to a temporary file, and is printed from there once it is whole.

**Cost.** The temporary folder needs room for one answer.

**Tests.** `BrokenStreamsTest.followPrintsMoreRowsThanItsMemoryHolds`.
