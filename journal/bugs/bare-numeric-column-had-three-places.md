# A column declared `numeric` rounded to three places

**Found by** an independent tester (a model), which compared the port with PostgreSQL 18.

**How it showed.** 0.0004 was stored as 0.000. Nearby, `timestamp(0)` did not round and `char(3)` did not pad.

**Cause.** The port passed these types on, and a bare DECIMAL is `DECIMAL(18,3)`.

**Fix.** The port refuses all three with advice (`DeclaredColumns`). A wide DECIMAL was the other choice. It would still round, only later, and its text and quotients would have other digits than PostgreSQL's. A scale for each value needs a stored format that Iceberg lacks.

**Cost.** Such DDL must name a scale, or drop the size. Existing tables are unchanged.

**Test.** `PostgresValuesTest.aColumnThatWouldHoldOtherValuesThanInPostgresIsRefused`.
