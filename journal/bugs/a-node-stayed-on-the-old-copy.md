# After a move of the store, a node with the old settings joined, and durable rows were lost

**Found by** an independent tester (a model), on the operator's tools and the store.

**How it showed.** The store was copied while the cluster was stopped, and one node of three kept the old prefix. It served, and 12 of 13 rows that it made durable were only in the old copy.

**Cause.** A node with unchanged settings needed no new proof. But its proof was that most voters had its store, and they had moved on to a copy with the same cluster ID.

**Fix.** A proof lasts only while most voters have the store addresses that it was made with. A node asks them at its start and whenever a voter has restarted, which needs no store. If they differ it proves
its store again, and stays out, or stops, if that fails. Comparing addresses alone would refuse nodes that know one store by different names, so the folder keeps those that the proof saw.

A node that was left running was at first stopped only after that proof, and not at all while its old store was down, so it could still commit there. Now it commits nothing from the moment
that it hears of a voter's restart until the voters agree or it has its proof. Silent voters do not count against it, since commits need no quorum. Stopping it at once was rejected: a rolling change of `store.url` would restart every node.

**Cost.** Commits pause for that call, or for the proof. A small call to each voter at a node's start, and from every node when a voter has restarted. The folder's `membership` has a new field. If the node is a voter, the others wait for it, as for any that is missing.

**Test.** `IdentityTest.nodesThatAreLeftOnTheOldCopyOfAStoreStayOutWhetherTheyRestartOrRunOn` and `nodesThatKnowOneStoreByDifferentNamesRestartInAnOutage`, `aNodeThatRunsOnWithItsOldStoreDownDoubtsItOnceTheVotersHaveMoved`, and `OldCopyTest.aNodeThatDoubtsItsStoreCommitsNothing`.
