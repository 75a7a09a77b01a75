# An untyped parameter is typed anew for each use

**Found by** an independent tester (a model), on the fixes to SQL and the clients. **Not fixed**, and no fix has been tried.

**How it showed.** On the PostgreSQL port, `$1::timestamptz IS NULL OR ts > $1` drops the offset at the second use, where PostgreSQL keeps it. Cast each use.

**Cause.** PostgreSQL gives a parameter the type of its first use. The planner decides for each use.

**A fix to try.** Declare the type of the first use, in the order in which PostgreSQL analyzes clauses, which is not that of the text.

**Test.** `PostgresCastsTest.expectedFailureOfAParameterThatAnEarlierUseMadeAnInstant`.
