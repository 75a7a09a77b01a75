# The hidden columns leaked into rows, patterns and PIVOT

**Found by.** An independent tester (a model), on SQL's answers.

**How it showed.** `to_json(r)` and `COLUMNS(regex)` gained `_partition` and `_position` under an ORDER BY of those, and a PIVOT grouped by
them if a subquery named them.

**Cause.** Any mention in a block or its subqueries gave them to all of its tables, and only plain stars left them out.

**Fix.** A table gains them only for a name that can reach it. Whole rows become a struct of the table's own columns, patterns become a
filter of a star, and a subquery's `t.*` leaves them out too. What cannot be rewritten is refused: `#n` beyond the first table, a pivot that
would pass them on, and a pattern that is computed, or matches them and lends groups to its alias.

**Failed attempts and wrong guesses.** I took `COLUMNS(lambda ...)` for a lambda in the tree. DuckDB's parser has already made it a filter
of a star.

**Cost.** Those refusals. A whole row still shows them if the table's alias is also the name of some column or alias.

**Test.** `NamesTest.hiddenColumnsStayHidden` and `hiddenColumnsThatCannotStayHiddenAreRefused`. They fail without the fix.

**Expected to fail**, for what is left: `NamesTest.expectedFailureOfAWholeRowWhoseTablesAliasIsAlsoAColumns`.
