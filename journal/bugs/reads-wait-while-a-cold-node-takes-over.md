# Reads wait while a cold node takes its leaderships back

**Found by** a developer (a model), in `bench/stalls slow-store`. **It is open.**

**How it showed.** Lookups failed "apart from any fault": 60 to 160 s after a node's process was started, with a third or a fifth of a core and no warm-up. They began within seconds of its joining or going on duty, and lasted 7 to 20 s.
Most errors that name a partition name those that were moving to it.

**Cause.** The controller hands leaderships back each second. A read of the table needs every partition, and nobody stands in for a leader that has not recovered yet. A cold, starved node takes seconds for each step.
On the worst cores it was then marked slow, lost them, and was tried again. This was traced by the logs and metrics, and not inside the node.

**Fix.** None.

**What failed.** The balancer was made to give a node nothing while one of its partitions was not active. That changed nothing in the controller's simulation: a move on the same replicas is active from the start, and its end is never reported.
A report would need a new field, and even the first two partitions would hold every read. The old leader would have to answer until the new one can.

**Cost.** None.

**Test.** `LogPartTest.expectedFailureNobodyStandsInForALeaderThatIsSlowToTakeOver`.
