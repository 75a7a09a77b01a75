# A long pgJDBC batch was told too few statements that took effect

**Found by** an independent tester (a model), on the clients and SQL answers.

**How it showed.** Of 1,000 INSERTs under autocommit, 700 were written. The error's detail said 190, and the update counts 510.

**Cause.** pgJDBC sends a Sync of its own after about 255 statements, and the node counts from the last. That Sync is the same five bytes as the one that ends a batch, so no node can count from the batch's start.

**Fix.** The detail and the manual say that the count adds to those that the driver reports as done. The sum is exact.

**Cost.** A program must add the two, or put its batch in a block.

**Test.** `PostgresBlocksTest.aLongBatchHasWrittenWhatItsDriverAndItsErrorCount`.
