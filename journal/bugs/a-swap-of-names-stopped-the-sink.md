# A swap of names stopped the sink

**Found by** an independent tester (a model), on the connectors.

**How it showed.** Between two renames the task failed with "There is no table", and stayed so. With `create.tables` it made its own table, and the second rename failed.

**Cause.** One failed lookup was final, also for a table that the task had just written to.

**Fix.** A partition that has had a table waits a minute for the name. Nothing tells a swap from a table that has gone for good, so this is a matter of time.
A refused ALTER now counts only against the table that it was meant for. The tester suspected that an ALTER between the renames makes a record bad, but that gets `NOT_FOUND`, which is tried again (only read).

My first guard against copies also stopped the task at an empty table. This tester's script swaps those in, and they get the whole topic as before.

**Cost.** After a DROP, `create.tables` makes the new table a minute later.

**Test.** `SinkTaskTest.aTaskWaitsAMinuteForItsTablesNameToComeBack`.
