# One node commits to an up-to-date copy of the store

**Found by** an independent tester (a model), on the hand-over from a wrong store.

**How it showed.** One node's gateway led to a copy of an idle cluster's store for a few seconds. Rows acknowledged as `durable` were only in the copy, and 5 and 3 of 25 were gone after a loss of all disks. `CREATE TABLE` and `ADD COLUMN` succeeded and left tables that refused writes.

**Cause.** A committer checked uploads and the pointer only in its own store, and a current copy passes every such check. The controller's leader did the same with the record and a new table's pointer.

**Fix.** Before it replaces a pointer, a writer asks the running voters whether their store has the root that it has just uploaded (`StorePoll`). It goes on only if more nodes see it than do not.
The question comes before the PUT, since a pointer in the copy would be followed by that node's own readers. After the PUT the writer looks for the root again, in case the PUT alone went to the copy.
The controller's leader asks in the same way about the record before a definition or key takes effect. A node that is refused [hands over](a-node-on-an-old-copy-never-hands-over.md).

**Cost.** A commit takes four round trips to the store, not three, and one more GET on the committer and on each other voter. A definition takes one more, and `CREATE TABLE` three.
While the others' answers are needed for a majority, a silent voter delays a table's first commit by 2 s, and the next only after a pause of over 10 s. At first it delayed each one, which a run with all voters paused showed. If two nodes are left and one reaches an up-to-date copy, neither commits, since nothing says which is right.

**What is left.** If no other node can look, as when all are down or their store is, the writer goes on alone. It cannot tell that from having the right store among nodes that have died or lost their way to it,
where rows must become durable. If most voters reach the copy, it counts as the cluster's store.

**Test.** `CurrentCopyTest`, whose expected failure shows what is left, `StorePollTest` and `CopiedStoreTest`.
