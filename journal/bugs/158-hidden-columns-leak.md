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

**A second fix.** A whole row still showed them if the table's alias was the name of any column or item in the statement. `WholeRows` now asks
DuckDB for the columns that are in reach of each such name, and follows its order of meanings.

**Cost.** Those refusals, and two more: a subquery whose item has the outer table's alias as its name while it uses that name, and a FROM
that does not bind on its own where such a name occurs.

**Test.** `NamesTest.hiddenColumnsStayHidden` and `hiddenColumnsThatCannotStayHiddenAreRefused`. They fail without the fix.
