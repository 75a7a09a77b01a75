# A status call waited for the store though its fence was durable

**Found by** a developer (a model), reading the status calls.

**How it showed.** In a simulated outage, a durable fence was called replicated after a failover, or once its producer had written again. A call that needs a durable fence is then refused.

**Cause.** The leader judged a fence by its producer's last record, and a new leader by the last record that it had inherited.

**Fix.** It notes the record that raised the generation. If that is from before its time, it looks through the inherited records that are not durable, and the fence is durable if none is the producer's. Storing the record's number with each producer would have changed three formats.

**Cost.** That look, within the budget of searches for old batches, and only for calls that would otherwise wait. 16 bytes for each active producer on a leader.

**What is left.** If the producer wrote again in the outage and the leader then changed, the call still waits. Such a record may itself have raised the generation.

**Test.** `HoldersTest.aFenceKeepsItsLevelInAnOutage`.
