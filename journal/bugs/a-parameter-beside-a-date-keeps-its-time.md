# A date in a list did not match an untyped time of that day

**Found by** a developer (a model), in a differential run against PostgreSQL. It is open.

**How it showed.** On the PostgreSQL port, `day IN ($1, tz)` with the untyped value `2027-07-05 01:00:00 CET` missed the rows of that day: 2 rows for PostgreSQL's 25.
The code gave 25 before strings had the types that they meet (`51f1d499` and its follow-ups).

**Cause.** PostgreSQL makes a DATE of the parameter. Here a parameter that is compared with a date keeps its time of day, as the manual has said since before this change.
So `day = $1` differs too, and both differed before with other times. The earlier answer seems to have been right by chance: the value was read as an instant, which is midnight in UTC.

**Fix.** None was tried. PostgreSQL's answer needs an exception to the manual's rule, on which programs may rely. `$1::date` compares days.

**Test.** `PostgresCastsTest.expectedFailureOfAnUntypedTimeThatIsComparedWithADate`.
