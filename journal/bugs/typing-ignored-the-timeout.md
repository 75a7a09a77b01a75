# Finding a string's type ignored the timeout and a cancel

**Found by** an independent tester (a model), on the change that gave strings the types that they meet. It was in no release.

**How it showed.** While the SQL process was stopped, a statement with a timeout of 2 s returned after 30 s.

**Cause.** The binding had a fixed limit of its own.

**Fix.** It has the statement's deadline, and a cancel ends the wait. An INSERT with a value that needs a type still needs the SQL process.

**Test.** `PostgresUntypedValuesTest.aTimeoutOrACancelEndsTheWaitForTypes`, which stops the process.
