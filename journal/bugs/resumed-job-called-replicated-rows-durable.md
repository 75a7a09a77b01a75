# A resumed job called replicated rows durable

**Found by** an independent tester (a model), on the clients.

**How it showed.** A Java import at `DURABLE` sent all its batches and failed, since the store was down. Its second run skipped them all, and `flush`, `close` and a wait for `durable` succeeded in the same outage.

**Cause.** `nextSequence` counts replicated batches, and a producer that had sent nothing gave an empty token.

**Fix.** Such a producer's `flush` gives the token of the ID's latest batch, and waits for its level. So does `close` at `DURABLE`. Waiting when the ID is opened would have kept producers from starting in an outage.
A Python producer has no level of its own, so its `flush` takes one, and the billing example uses that.

**Cost.** One status call for a `flush` before the first batch.

**Tests.** `ProducerTest.aResumedProducerThatSendsNothingVouchesForTheBatchesThatItSkipped`, and `test_a_restarted_job_can_wait_until_the_writes_that_it_skips_are_durable`.
