# Python and `sql` did not say that an INSERT had read stale partitions

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** With two of five nodes killed, a `stale_ok` INSERT ... SELECT counted 86 of 120 rows, and `behind` was empty.

**Cause.** Both looked for `behind` only in a query's answer.

**Fix.** They read it from a write's answer too.

**Cost.** None.

**Tests.** `test_an_insert_lists_the_partitions_that_it_read_at_an_older_position`; `BrokenStreamsTest.anInsertNamesThePartitionsThatItReadAtAnOlderPosition`.
