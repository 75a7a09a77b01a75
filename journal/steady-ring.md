# A large cluster under a sudden load

## The questions for many machines

One machine has no tunnels, no robbed hosts and no leaders with two cores each. Half of the burst on 30 log nodes loads each as 300 machines do, and 72 nodes are the fewest on which those do not also scan.

1. When a read takes seconds, in the first minute, later, or after a zone's loss, what did it wait for?
2. How often does a host stop a machine, and for how long? That bounds what any design can reach there.
3. What do log nodes and idle ones compute, and what do they compile after their warm-up? Does a compiler that does not speculate compile less?

A second run of that size asks what the changes gain. It switches the rounds' length, the hubs' tick and the background threads' priority by the clock, since hosts differ more than these do.

Two more runs need all 60 leaders, and so 126 nodes. The last asks whether five minutes hold every limit from a cold start, and what a planned restart, a lost zone and its return cost.
Its machines then run eight nodes each, since one machine cannot hold 1,000: do they form a cluster, answer rightly, and go on without 100?
