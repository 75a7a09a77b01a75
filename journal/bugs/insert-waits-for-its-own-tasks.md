# `INSERT ... SELECT` could wait for its own tasks

**Found by** a developer (a model), reading the budgets. It was not seen on real nodes.

**Cause.** The write's memory grew while its source was read, from the pool in which that source's later tasks wait. On a small node, or with large rows, both could not fit.

**Fix.** The source's result is held back, in spare heap or the spill folder, until it is whole or has passed 96 MiB.

**Cost.** A large source goes through the spill folder, and a bad value is reported only after it has been read.

**Test.** `DeliveryTest.theRowsOfAWriteComeOnlyOnceItsStatementHasEnded`, which also shows that an ordinary result does not wait so.
