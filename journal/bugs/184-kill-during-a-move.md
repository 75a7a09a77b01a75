# One kill while a replica moved stopped the partition until that node returned

**Found by** an independent tester (a model), on crowds and large clusters.

**How it showed.** A follower was drained, and the leader was killed while the newcomer copied the backlog. No other node failed, yet the partition took no write until the dead one was back.

**Cause.** The new set is active once the two replicas that stay have its start record, and the outgoing one then drops its log. A recovery needs two replicas that *count*, and the newcomer did not count
until it had caught up. That rule is for restarted nodes, which may have lost what they once acknowledged.

**Fix.** A newcomer has lost nothing. If a run has seen the partition without itself in it, all that it has acknowledged since is in its log, however short that is. So it counts in a recovery from the start,
unless it has given up a whole log meanwhile. Any two of the three still meet the two that committed a record.
The other way was to copy the backlog before the swap. That needs a new kind of replica in the controller, and a move that cannot end in an outage would hold up the others.

**Cost.** None. After such a kill the partition serves once the newcomer has the backlog. A newcomer that restarts during its copy is a second fault, as before.

**Test.** `NewcomerTest`; the seeded simulations move replicas among all their other faults.
