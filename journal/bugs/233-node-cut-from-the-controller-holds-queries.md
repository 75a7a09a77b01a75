# A node that lost only the controller's leader held every query to its timeout

**Found by** a new independent tester (a model), on the core.

**How it showed.** Fifteen seconds after that one link broke, a query on the node waited its whole 30 s and then named the node itself as the leader that it could not reach.

**Cause.** Its leaderships had moved, which it could not hear, and the store kept renewing its lease. A query gave up early only if no other node had answered at all.

**Fix.** In `LeaderRouter`, so that it holds for writes, status calls and waits too. When items have been refused for 2 s on end, the node asks the controller for news. If that fails for 6 s,
the request gets `UNAVAILABLE`. The node's `/health` still says that it serves.

**Cost.** While the controller has no leader for over 6 s, a request to a partition without a leader fails after 8 s instead of at its deadline.

**A second fix.** Such a node still refused requests for partitions that had moved. Now a node that no sync has reached for 3 s asks the voters' nodes for their news twice a second (`Hearsay`),
and gets it only for its own cluster and incarnation. That question and requests to the controller take detours. The node stays `down` and leads nothing, and its lease comes from the store as before.
Syncs take no detours, since heartbeats would then queue behind a third node's bulk traffic. On three running nodes with that link cut for 27 s no request failed, but key lookups took 10 s, probably because trips take no detours.

**Tests.** `LeaderRouterTest` shows the early answer on a node that reaches nobody, and `HearsayTest` the news.
