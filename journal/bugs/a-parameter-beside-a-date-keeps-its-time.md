# A date in a list did not match an untyped time of that day

**Found by** a developer (a model), in a differential run against PostgreSQL.

**How it showed.** On the PostgreSQL port, `day IN ($1, tz)` with the untyped value `2027-07-05 01:00:00 CET` missed the rows of that day: 2 rows for PostgreSQL's 25.
The code gave 25 before strings had the types that they meet (`51f1d499` and its follow-ups).

**Cause.** PostgreSQL makes a DATE of the parameter. Here a parameter that is compared with a date keeps its time of day, as the manual has said since before this change.
So `day = $1` differs too, and both differed before with other times. The earlier answer seems to have been right by chance: the value was read as an instant, which is midnight in UTC.

**At first** no fix was kept. Making a DATE of such a parameter gave PostgreSQL's answer in 122 of the 150 conditions that differ, of 6,200. But 0.3.0's manual promises the time of day,
and its PostgreSQL port keeps it: `day >= $1` with `2027-07-05 10:00:00` gives 12 rows there and here, and 36 in PostgreSQL. A program that relies on it would silently get other rows.
A time without a zone would also need a binding wherever it is compared, which most statements are now spared. `$1::date` compares days.

**Fix.** With [a dialect to choose](../postgres-dialect.md), the parameter is a DATE, and `tidewater.dialect = 'duckdb'` keeps the old meaning. The binding is kept for each connection and statement.

**Test.** `PostgresCastsTest.anUntypedTimeThatIsComparedWithADateIsADate`.
