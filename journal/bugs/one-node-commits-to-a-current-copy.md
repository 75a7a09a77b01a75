# One node commits to an up-to-date copy of the store

**Found by** an independent tester (a model), on the hand-over from a wrong store.

**How it showed.** One node's gateway led to a copy of an idle cluster's store for a few seconds. Rows acknowledged as `durable` were only in the copy, and 5 and 3 of 25 were gone after a loss of all disks. `CREATE TABLE` and `ADD COLUMN` succeeded and left tables that refused writes.

**Cause.** A committer checked uploads and the pointer only in its own store, and a current copy passes every such check. The controller's leader did the same with the record and a new table's pointer.

**Fix.** Before it replaces a pointer, a writer asks the running voters whether their store has the root that it has just uploaded (`StorePoll`). It goes on only if more nodes see it than do not.
The question comes before the PUT, since a pointer in the copy would be followed by that node's own readers. After the PUT the writer looks for the root again, in case the PUT alone went to the copy.
The controller's leader asks in the same way about the record before a definition or key takes effect. A node that is refused [hands over](a-node-on-an-old-copy-never-hands-over.md).

At first a voter that also lacked the previous root had no say, so that one on an old copy could not stop a lone sound node. An independent tester (a model) showed that one commit which slipped into the copy
during an outage then silenced the voters for all later ones. Such a voter then counted but lost a tie, which [had the same hole](shortcuts-let-commits-into-a-copy.md). It now counts in full.

**Cost.** A commit takes four round trips to the store, not three, and one more GET on the committer and on each other voter. A definition takes one more, and `CREATE TABLE` three.
While the others' answers are needed for a majority, a silent voter can delay each commit by 2 s or more. An independent tester (a model) saw waits of 2 to 4 s with all voters paused, and of 6 s with two voters 3 s from the store. If those voters answer but their way to the store is slow, each commit waits for them, up to 5 s: going on without them would let a quick copy beat a slow store. If two nodes are left and one reaches a copy, neither commits, since nothing says which is right.

**What is left.** If no other node can look, as when all are down or their store is, the writer goes on alone. It cannot tell that from having the right store among nodes that have died or lost their way to it,
where rows must become durable. If most voters reach the copy, [it counts as the cluster's store](most-voters-on-one-copy.md).

A gateway that sends only some requests to the copy can pass every look and still take the PUT there. Asking the voters about the pointer after the PUT would not close that, since the node's
own next read can take the version from the copy. It was not built.

**Test.** `CurrentCopyTest`, whose `expectedFailure` methods show what is left, and `CopiedStoreTest`. That is a known issue without a fix: two stores with the same bytes under one name cannot be told apart.
