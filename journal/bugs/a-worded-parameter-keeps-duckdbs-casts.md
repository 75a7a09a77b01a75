# Beside a parameter with a word, a column's text still loses its PM

**Found by** an independent tester (a model), on [the change to casts of columns](casts-of-columns-were-duckdbs.md). It is open, and 0.3.0 has it too.

**How it showed.** `coalesce(t, $1)::timestamp` gave 01:00 for a row's `1:00:00 PM` when the parameter was `2027-01-01 3:00 PM`.

**Cause.** The planner follows such a parameter to its cast, and refuses it if its text is read on the way. So a statement that passes one on keeps its casts to times.

**Fix.** None. Changing the casts anyway refused `trim($1)::timestamptz`, which works today.

**Test.** `PostgresCastsTest.expectedFailureOfAColumnsTextThatIsCastBesideAParameterWithAWord`.
