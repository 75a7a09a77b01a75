# `date_trunc` with a zone merged two hours

**Found by** an independent tester (a model), which compared the port with PostgreSQL 18.

**How it showed.** When summer time ended in Berlin, 00:30 UTC was cut to 01:00.

**Cause.** The rule went to local time and back, which loses the offset.

**Fix.** As in PostgreSQL, a unit within a day keeps the offset: what is cut off the local time is taken from the instant.

**Cost.** The zone is applied twice for each row, as before.

**Test.** "Durations and zones" in `postgres_dialect.sql`.
