# A durable fence waited for other producers' rows

**Found by** an independent tester (a model), on the fix of [a write that landed after `not_written`](a-write-landed-after-not-written.md).

**How it showed.** On a slow store, beside another producer, a status call was refused for a minute, though its fence had long been durable. And a call that had said `not_written` got `UNAVAILABLE` when it was repeated in an outage.

**Cause.** The log called every fence replicated, and the gateway then waited for the partition's present end, so each repeat had a new target. In an outage it refused without looking whether the attempts were fenced already.

**Fix.** The leader compares the producer's own last record with the durable mark. The early refusal is only for a call that would make a new fence.

**Cost.** One number for each led partition.

**What is left.** A producer's stored state does not name its last record. For one that the leader no longer tracks, the latest record of all such producers stands in, and after a failover the end of the inherited log.
The call also waits for the producer's own later batches, and one without a `generation` makes a new fence each time. These only delay an answer.

**Test.** `RetriesTest.aDurableFenceDoesNotWaitForOtherProducersRows`.
