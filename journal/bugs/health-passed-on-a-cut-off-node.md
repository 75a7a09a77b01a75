# `/health` passed on a node that the controller went on without

**Found by** an independent tester (a model), as a lead. A developer (a model) reproduced it.

**How it showed.** A node was cut off from the controller's leader, or from all voters. Every query and about half the writes, or all, failed on it for as long as the cut lasted. `/health` said 200, so a load balancer would keep it.

**Cause.** The store renews such a node's lease, and `/health` went by the lease alone. But its routes were out of date.

**Fix.** Failing whenever no leader is heard would take every node out of service when the controller loses its quorum, though healthy partitions go on. Asking other nodes fails for a node that reaches none.
So the cluster's record names the nodes that are down. A node that finds itself there, in a record newer than its state, answers 503 with the status `cut_off`. It reads the record for its lease anyway, and still tries each request.

**Cost.** One PUT of the record when a node goes down, and one when it returns. It takes about 6 s to show.

**Test.** `FailoverTest.aNodeLearnsFromTheStoreThatTheControllerGoesOnWithoutIt`.
