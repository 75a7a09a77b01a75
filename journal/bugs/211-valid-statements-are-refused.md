# Valid statements were refused

**Found by.** An independent tester (a model), on SQL's answers.

**How it showed.** Bare words in a PIVOT's IN, `main.readings.wh`, an INSERT of JSON's null, and a set operation that is ordered by an
expression of one side, such as `min(x)`, all failed where DuckDB answers.

**Cause.** The tree's reader knew only one form of a pivot's entry. Tables lose their schemas when they get generated names. An INSERT took
every NULL from a cast for a failure. A pushed-down aggregate no longer has the expression that ORDER BY names.

**Fix.** The reader takes both forms, and a column loses its schema too. An INSERT's SELECT asks whether the cast of a JSON value succeeds.
The sides of such a set operation keep their form. Two tables under one alias and `k IN $1[2:]` work too.

**A second fix.** `FROM t x(g)` gives a later column `g` the suffix that DuckDB would. `k == ANY($1)` is unrolled as `=` is. A value in a bare
VALUES that can be JSON is tested as in a SELECT.

**Cost.** Those sides aggregate on the coordinator.

**Test.** `NamesTest.aNameThatOthersHaveToo` and `jsonsNullIsInsertedAsNull`. They fail without the fix.

`NamesTest.validStatementsOfRareFormsAreTaken` fails without the second fix.
