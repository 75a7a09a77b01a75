# A write whose rows were lost on their way to the store had the outcome `written`

**Found by** an independent tester (a model), as a lead from reading the clients.

**How it showed.** By reading only. It needs a `durable` write whose node outlives the loss of its replicated rows. Python's producer would count the batch as written.

**Cause.** Every failure of the wait for the level was given that outcome.

**Fix.** `POSITION_LOST` has the outcome `not_written`, as in the Java client.

**Cost.** None.

**Tests.** `WriteGatewayTest.rowsThatAreLostOnTheirWayToTheStoreAreNotCalledWritten`.
