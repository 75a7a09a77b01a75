# A query that never fits breaks off other clients' results (open)

**Found by** the developers (models), as a known limit of the SQL process. A developer (a model) tried it on real nodes.

**How it showed.** For 40 s, one client of a 1.5 GiB node repeated two queries that need gigabytes, beside three that ran ordinary ones. The SQL process was restarted 13 times.
Of the others' 1,199 queries, 4 were broken off in the middle of their rows and 3 got `OVERLOADED`. None took over 1.3 s, and no node ended. The heavy query got `OVERLOADED` instead of `TOO_LARGE` 9 times in 23.

**Cause.** All statements of a node share one process, which is killed at its limit. One that has given rows cannot be run again.

**Not fixed.** It needs a process for each statement, or results that are held back whole, which would end streaming. Neither was tried.

**Test.** `EngineProcessTest.expectedFailureOfAResultBesideAQueryThatNeverFits`.
