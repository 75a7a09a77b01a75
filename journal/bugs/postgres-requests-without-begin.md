# A request without BEGIN was not one transaction

**Found by** an independent tester (a model), on the clients, and a developer (a model), by reading.

**How it showed.** In an autocommit pgJDBC batch, a DELETE before a failing INSERT stayed, and was counted as failed. After `SET TRANSACTION ISOLATION LEVEL`, each read of the request had its own cut.

**Cause.** The driver counts all entries since its last Sync as failed, and a DELETE ran at once. Only a block has one cut.

**Fix.** A DELETE or ERASE waits for the Sync, or for a statement that could see it, and the answers behind it wait too. If a later entry is refused, it never runs. Setting a level above READ COMMITTED opens a block that ends with the request.

A DELETE still stays if a later DELETE fails, or an INSERT that reads its table, or the write at the Sync. That takes DELETEs that can be undone. Refusing such batches would break those that succeed today.

**Cost.** Up to 256 KiB of messages wait on a connection. A request with such a level has a block's limits, so it cannot DELETE.

**Test.** `PostgresBlocksTest.aDeleteOfABatchThatIsCountedAsFailedHasDeletedNothing`, its neighbour `expectedFailureADeleteBeforeAFailingDeleteStaysButIsCountedAsFailed`, and `test_an_isolation_level_without_begin_gives_its_request_one_cut`.
