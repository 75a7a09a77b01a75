# `avg`, `least` and `greatest` of intervals were wrong

**Found by** an independent tester (a model), on the PostgreSQL port. 5a5a387d has all of it.

**How it showed.** A million durations of at most 96 ms averaged 130 ms. The least of 30 hours and `interval '48 hours'` was 48 hours. `timestamptz - interval '1 month 1 hour'` was two days off PostgreSQL's.

**Cause.** The translator left these to DuckDB. By its answers, its average adds the division's remainder to the microseconds, `least` compares months, days and time one after another, and an instant loses its months last. Our comparison allowed intervals an error of 10 µs. `min`, `max`, `<` and sorting are right.

**Fix.** `Intervals` divides the sum by the count, and takes the extreme of a list. Instants and their series are moved as timestamps, since the zone is always UTC. Adding the negated interval did not help: DuckDB chooses the order by the sign.

The first two are wrong by any reading, so they are rewritten in DuckDB's dialect too. `IntervalCalls` sends only statements that may have them through the translator. The order of units stays DuckDB's there, and so do the insides of lambdas and `list_avg`.

`list_aggregate` counts as an aggregate, so views with it did not compile. `list_min` does not.

**Cost.** A materialized view in DuckDB's dialect is rebuilt once if its text has `least` or `greatest`, and a minus or another word that may make an interval. A series of instants whose step may have several units is made as a list. A PIVOT now refuses an average of intervals, since it takes only one aggregate.

**Test.** `postgres_intervals.sql`, which compares the averages' text, and `PostgresDialectTest.averagesAndExtremesOfIntervalsAreRightInDuckDbsDialectToo`.
