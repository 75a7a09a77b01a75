# An untyped whole number is compared as text in a row

**Found by** an independent tester (a model), on the fixes to SQL and the clients. **Not fixed**, and no fix has been tried.

**How it showed.** On the PostgreSQL port, `(id, s) = ($1, $2)` with `09` does not find 9. Cast the parameter.

**Cause.** In a row DuckDB makes text of the column. The planner follows texts that spell fractions or times, but not whole numbers.

**A fix to try.** Follow those too in `TextParameters.kindBesideRows`. That must not refuse statements which compute text from digits.

**Test.** `PostgresCastsTest.expectedFailureOfAnUntypedWholeNumberInARow`.
