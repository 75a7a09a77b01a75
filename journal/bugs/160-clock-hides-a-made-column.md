# A made column named `localtime` gave the clock

**Found by.** An independent tester (a model), on SQL's answers.

**How it showed.** A column that UNPIVOT, `unnest` or COLUMNS had named `localtime` read as the time of day.

**Cause.** The refusal looked only at names that are written as aliases, and not at the words of a plain view.

**Fix.** If a statement has a clock word and anything that makes names, DuckDB is asked. Each block that reads the clock gets a SEMI JOIN
with a column of that name, which is ambiguous just if its FROM has one too.

**Cost.** One more binding for such a statement.

**Test.** `NamesTest.aMadeColumnIsNotReplacedByTheClock`. It fails without the fix.
