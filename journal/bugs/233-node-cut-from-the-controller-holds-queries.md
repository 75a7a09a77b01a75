# A node that lost only the controller's leader held every query to its timeout

**Found by** a new independent tester (a model), on the core.

**How it showed.** Fifteen seconds after that one link broke, a query on the node waited its whole 30 s and then named the node itself as the leader that it could not reach.

**Cause.** Its leaderships had moved, which it could not hear, and the store kept renewing its lease. A query gave up early only if no other node had answered at all.

**Fix.** In `LeaderRouter`, so that it holds for writes, status calls and waits too. When items have been refused for 2 s on end, the node asks the controller for news. If that fails for 6 s,
the request gets `UNAVAILABLE`. The node's `/health` still says that it serves.

**Cost.** While the controller has no leader for over 6 s, a request to a partition without a leader fails after 8 s instead of at its deadline.

**What is left.** Such a node still refuses requests for partitions that have moved, though other nodes could tell it where. Sending the controller's news by a detour was not tried.

**Test.** `LeaderRouterTest`, whose `expectedFailureOfARequestOnANodeThatCannotHearOfAnotherLeader` shows both the early answer and the refusal.
