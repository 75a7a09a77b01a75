# The upgrade breaks a view with `COLUMNS` in its WHERE

**Found by** an independent tester (a model), on this round's fixes to SQL.

**How it showed.** Such a view of 0.3.0 cannot be read, and `DROP COLUMN` failed with a message that named no view.

**Cause.** The new refusal of `COLUMNS` also judges stored views.

**Fix.** `ViewStars` has DuckDB name the columns that a star in WHERE means, and the view is compiled with those, so new views may have one too.
0.3.0 did not count them as used, so any that it has dropped since is left out, and one that it has widened has its new type. Its pieces are never read.

**Failed attempts and wrong guesses.** The first fix changed only the message, on the belief that the wrong pieces would go on being served.

**Cost.** Those columns can no longer be dropped or widened while the view exists. A `#n` whose column 0.3.0 has dropped still fails.

**Tests.** `ViewKindTest.aStoredViewWithColumnsMeansThoseThatItsTableStillHas` and `NamesTest.aStarInAMaterializedViewsWhereMeansTheTablesColumns`.
They fail without the fix.
