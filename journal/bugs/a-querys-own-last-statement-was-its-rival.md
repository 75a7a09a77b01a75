# A query's own last statement counted as its rival for memory

**Found by** a full run of the tests on an overloaded machine, where `SqlRefusalsTest` failed once.

**How it showed.** `SELECT max(lpad(note, 1000000000, 'x')) FROM readings` ran alone and can never fit. It got the retryable `OVERLOADED` instead of `TOO_LARGE`.

**Cause.** A statement counts as large once the SQL process has worked on it for 50 ms. The query's last statement, which merges what its scans give, took that long to plan in a process that had just started.
So the scan seemed to have run out of memory beside another large query. In eight more tries that planning took 10 to 40 ms.

**Fix.** A statement that waits for its first rows is nobody's rival. Telling the SQL process which statements belong to one query would be exact, but needs an ID on every path that runs one.

**Cost.** A statement that fills memory from constants, and then waits for its first rows, can have another blamed for it meanwhile. One that was slow to plan and has had some rows still counts as large.

**Test.** `EngineProcessTest.aStatementThatWasSlowToPlanIsNoRivalWhileItWaitsForItsFirstRows`. With every statement counted as large from the start, the test in `SqlRefusalsTest` fails without the fix and passes with it.
