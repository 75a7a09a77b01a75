# `round` keeps six digits of arithmetic on a REAL

**Found by** an independent tester (a model), on the fixes to the PostgreSQL port's typing.

**How it showed.** `round((kwh * 1.5)::numeric, 2)` of the REAL 54321.25 was stored as 81481.90. PostgreSQL and 0.3.0 give 81481.88.

**Cause.** By reading, the port gives a REAL six digits, as PostgreSQL does, but DuckDB's product is still a REAL where PostgreSQL's is a double.

**Fix.** Only a REAL column that is cast by itself keeps six digits. The same tester found that the cast still kept three places after `WITHIN GROUP` or another cast, so the search for its operand now steps over both.

**Cost.** `max(kwh)::numeric` keeps 15 digits where PostgreSQL keeps six, which can round a tie the other way. A 16-digit DOUBLE still loses its last digit.

**Test.** `PostgresCastsTest.roundingKeepsTheDigitsOfWhatIsComputed`.
