# A refusal named the table behind a view or a token

**Found by** an independent tester (a model), on rights.

**How it showed.** A key that was denied a view's definition read the view, and got "This key has no read right on planned_layoffs".

**Cause.** A view was expanded first, and each table then refused in its own name. So were the tables of materialized views, indexes and tokens.

**Fix.** A plain view is judged whole before it is expanded, by the check that SHOW CREATE had. Other refusals use the name that the caller wrote, or none. A wait for `erased`, which a key that only writes may ask for, points to `system.failures` and no longer quotes a failing step's error.

**What is left.** `FORBIDDEN` still tells that a name exists. A native write by a table's ID is refused in the table's name.

**Cost.** None.

**Tests.** `KeysTest.aRefusalNamesOnlyWhatTheCallerNamed` and `aTokenDoesNotGiveItsTablesNameAway`.
