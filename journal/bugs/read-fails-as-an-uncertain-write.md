# A SELECT could fail with SQLSTATE 40003

**Found by** an independent tester (a model).

**How it showed.** A read failed with the state and the detail of a write whose rows may be there.

**Cause.** A call between nodes that breaks off has the outcome `unknown`, whatever it was for, and the PostgreSQL port went by that alone.

**Fix.** Reads, descriptions, and the waits before a write go through `Errors.whileReading`, which says that nothing was written.

**Cost.** None.

**Test.** `ErrorsTest` covers that rule. The failure was not made to happen on a cluster.
