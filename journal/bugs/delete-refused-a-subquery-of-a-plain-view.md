# DELETE and ERASE refused a subquery of a plain view

**Found by** an independent tester (a model), on rights.

**How it showed.** `WHERE id IN (SELECT id FROM a_view)` got `INVALID_SQL`, with the advice to write just that.

**Cause.** A view inside a subquery becomes a CTE of the whole statement, and the plan allowed no CTE there.

**Fix.** Each subquery takes the CTEs that it reads with it. It costs nothing.

**Test.** The conditions on the view `kept` in `DeleteConditionsTest.aDeleteTakesTheRowThatItsSelectGives`.
