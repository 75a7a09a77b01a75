# The Java client kept the leaders of a later version

**Found by** an independent tester (a model), by reading the clients.

**How it showed.** Against a fake cluster whose version fell, a producer wrote to a former leader until its delivery timeout. The tester's two real restores did not show it, since a restore takes its version from the clock. Going back to the store from before a restore, or to a copy of one, has no such order.

**Cause.** A route with a lower version was always taken for that of a node which had missed a failover.

**Fix.** After two seconds in which every answer is older, the next one counts. A later version still replaces it at once.

**Cost.** A client that reaches only nodes which are behind may try a former leader, which refuses.

**Test.** `ProducerTest.aProducerFindsItsLeaderAfterTheClustersVersionHasFallen`.
