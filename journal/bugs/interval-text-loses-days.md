# psycopg dropped the days of an interval with months

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** Its pure Python build read "1 month 20 days 10:00:00" as 30 days.

**Cause.** The text was DuckDB's, where PostgreSQL writes `mon`.

**Fix.** A result's intervals say `mon` and `mons`.

**Cost.** None. COPY still writes `month`, which PostgreSQL reads too.

**Test.** `PostgresCastsTest.anIntervalHasPostgresText`. It fails without the fix.
