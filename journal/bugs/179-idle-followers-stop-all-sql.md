# Idle followers stopped all SQL on a node

**Found by.** An independent tester (a model), on limits and guards.

**How it showed.** With 512 clients following a quiet table, every other statement got `OVERLOADED`.

**Cause.** Each wait kept one of the 512 threads for statements.

**Fix.** A SELECT or INSERT over HTTP or the native port that has waited 100 ms for new rows, for a cut or for its write unwinds and frees its thread. It is run again when the wait ends, and `RunningQuery.once` keeps what must not be repeated, above all the write. It stays in `system.queries` and can be cancelled. I first thought of waiting before the statement is parsed, but its errors and rights would then have come late, and nobody could have cancelled it.

**Cost.** A paused statement looks up its names twice. A node takes 10,000 paused statements, and then refuses followers. PostgreSQL statements keep their threads; its connections are limited.

**Test.** `HeavyRequestsTest.moreFollowersThanThreadsHoldUpNobodyAndAllGetTheirRows` and `anInsertThatWaitsWithoutAThreadIsWrittenOnce`.
