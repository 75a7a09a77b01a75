# A literal with PM or a zone's word matched nothing in a row

**Found by** an independent tester (a model), on the fixes to SQL and the clients.

**How it showed.** On the PostgreSQL port, `(id, tz) IN ((1, '2027-07-05 16:00:00 CEST'))` gave no row.

**Cause.** The literal was spelled anew, but stayed text. In a row DuckDB then makes text of the column, so only its own spelling matches.

**Fix.** The planner, which already knew the type that the literal meets, now tells it, and the literal is cast.

**What is left.** A literal without such a word, such as one with a numeric offset, is still compared as text there.

**Tests.** `PostgresCastsTest.aLiteralsWordMeansWhatItDoesInPostgres`, and `expectedFailureOfValuesThatOnlyDuckDbGivesAType` for what is left.
