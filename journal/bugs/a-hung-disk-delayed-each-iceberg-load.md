# One hung disk delayed each Iceberg load on the other nodes

**Found by** an independent tester (a model), on the hand-over from a wrong store.

**How it showed.** While one node's disk hung, reads included, each `loadTable` on a sound node took 10 s, and so did each new table's first `durable` write.

**Cause.** Both ask every running node [how far the table has got](commits-went-on-in-an-old-copy.md), and a node opened a file for each answer.

**Fix.** A node reads those files once, when it starts. What it has seen since is in its memory.

**Cost.** A start reads 24 bytes for each table.

**Test.** `OldCopyTest.aNodeSaysWhatItHasSeenWithoutReadingItsDiskAgain`.
