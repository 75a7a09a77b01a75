# An idle table's view or index was not made again after a piece was lost

**Found by** a full test run on a busy machine, in which `DerivedLifecycleTest` gave up waiting for a manifest. Repeated, that test failed 4 times in under 60.

**How it showed.** After the manifest had started from nothing, one node's partitions stayed unsaved until the table's next seal or the next read. That read had to scan their rows. No answer was wrong.

**Cause.** A node stops asking for the manifest once all durable rows are saved. Only the committer and the node that reported the loss heard that they no longer were.

**Fix.** When a commit takes the boundary back, the committer tells every running node to ask. The message may be lost, and then the next read or seal does it, as before.
Asking without end was rejected, since every idle node would keep a connection to every committer.

**Cost.** One message to each node for each such loss.

**Test.** `DerivedLifecycleTest.everyNodeMakesItsPiecesAgainWhenOneIsLostFromAnIdleTable`.
