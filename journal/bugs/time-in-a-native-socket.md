# A native statement's time in its socket did not count

**Found by** a review of the design (a model), by reading.

**How it showed.** It was not seen in a run. After a pause, a node would give each waiting statement of the Java client its whole timeout, although the caller had gone.

**Cause.** Only HTTP asked the kernel how long a request had lain.

**Fix.** The native port asks too, at most ten times a second on a prompt connection, and uses HTTP's rule. Writes are left out on purpose: their producers still wait, and a refusal would only make them send again. A PostgreSQL client sends no deadline.

**What it does not do.** The kernel tells only when a connection's *last* bytes came. So a client that goes on sending hides the age of its earlier statements. Only a clock reading in each request would mend that.

**Cost.** Not measured. It is one system call for each 100 ms of a connection that reads.

**Test.** `ConnectionTest.requestsThatLayInTheSocketOfABusyNodeAreAged`, which fails with the rule taken out. No test pauses a whole node for it.
