# A query that never fits broke off other clients' results

**Found by** the developers (models), as a known limit of the SQL process. A developer (a model) tried it on real nodes.

**How it showed.** For 40 s, one client of a 1.5 GiB node repeated two queries that need gigabytes, beside three that ran ordinary ones. The SQL process was restarted 13 times.
Of the others' 1,199 queries, 4 were broken off in the middle of their rows and 3 got `OVERLOADED`. None took over 1.3 s, and no node ended. The heavy query got `OVERLOADED` instead of `TOO_LARGE` 9 times in 23.

**Cause.** All statements of a node share one process, which is killed at its limit. One that had given rows could not be run again, and nothing remembered the culprit.

**Fix.** A lost result is run again, and goes on if checksums show that it begins with the rows that were given (`GivenRows`). A statement that may have ended the process is a suspect
(`Suspects`): it rests, and waits until no result is under way, and other results are held back while it runs.

That first missed plain sorts and groupings, which begin without DuckDB and handed it their rows as a stream that could be read only once. They now open their read again.

**What was dropped on paper.** A process for each result does not fit a small node, and two DuckDBs would each want all the memory. Holding back every result would end streaming.
Skipping the given rows in any order needs a hash of each, and would give a group twice if its floating sum came out otherwise.

**What was tried and failed.** `RLIMIT_DATA` on the process, 250 MiB above its use, on a real node. Three queries that never fit then failed alone, and the process lived.
But eight ordinary queries at once ended it, since each thread's stack of 64 MiB counts and none could be started. One of the three also left the allocator with 240 MiB more reserved, which that limit counts although it is not in use.

**A second fix.** That limit now follows the use (`MemoryCeiling`), and only while a client's result is under way beside another statement. It is lifted to start a thread. Six kinds of query that never fit broke off a result of `random()` 12 times in 12 without it, and twice in 24 with it.
At first the allocator kept what a refused query had filled, and the next ordinary one was killed, so it is now emptied. Refusing only what could never fit stopped one kind in six. With jemalloc's `retain:false`, tried before that emptying, innocent statements were refused.

**Cost, and what is left.** Every result from DuckDB is checksummed; that was not measured. An innocent heavy statement can be delayed by 5 s after a restart.
Within 24 MiB of the limit, memory is refused to whoever asks next. Memory that was reserved earlier can still carry the process over it, and a result whose rows come otherwise the second time is then broken off.

**Tests.** `EngineProcessTest.aResultGoesOnWhenTheProcessIsLost`, `aQueryThatNeverFitsFailsAloneWhileAResultIsUnderWay` and `aQueryThatHasEndedTheProcessIsKeptAwayFromResultsUnderWay` fail without the fix, as does `StoppedCursorsTest.aSortGoesOnWhenTheSqlProcessIsLost`. `SuspectsTest` and `GivenRowsTest` cover the rules.
`EngineProcessTest.expectedFailureOfAResultWhoseRowsComeOtherwiseTheSecondTime` shows what is left.
