# A literal with PM or a zone's word matched nothing in a row

**Found by** an independent tester (a model), on the fixes to SQL and the clients.

**How it showed.** On the PostgreSQL port, `(id, tz) IN ((1, '2027-07-05 16:00:00 CEST'))` gave no row.

**Cause.** The literal was spelled anew, but stayed text. In a row DuckDB then makes text of the column, so only its own spelling matches.

**Fix.** The planner, which already knew the type that the literal meets, now tells it, and the literal is cast.

That left a literal without such a word as text, until [one mechanism](untyped-values-were-typed-form-by-form.md) replaced it.

**Test.** `PostgresCastsTest.aLiteralsWordMeansWhatItDoesInPostgres`.
