# Closing the Java client dropped the rows of a producer that was closing

**Found by** an independent tester (a model), on the clients.

**How it showed.** A worker was in its producer's `close()` when another thread closed the client, as a shutdown hook does. The client's `close()` returned normally with 32 of 2,000 rows written. The other futures, and the worker, waited for ever.

**Cause.** `Producer.close` set a flag and then waited, and any later call returned on seeing the flag. The client took that for the end, and stopped its threads without failing their batches.
An interrupted `close()`, or one that threw in a callback, left the same flag.

**Fix.** The flag is now a future, which every call waits for until one has seen its outcome. A client that must stop all the same, because its own `close()` is interrupted, first fails each batch as `UNKNOWN` or `NOT_WRITTEN`.
Throwing the failure from every later `close()` was the other choice. A program that has handled it would then fail again at the end of its `try`.

**Cost.** None.

**Tests.** `ProducerTest.closingTheClientWaitsForAProducerWhoseOwnCloseWasInterrupted` and `aClientThatCannotWaitGivesEveryBatchAnOutcome`.
