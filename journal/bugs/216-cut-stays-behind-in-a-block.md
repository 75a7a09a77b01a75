# `tidewater.cut` did not move after `INSERT ... SELECT` in a block

**Found by.** An independent tester (a model), on the clients and connectors.

**How it showed.** A job that copied new rows and then read `SHOW tidewater.cut` billed readings 0, 1, 2 as 0, 0, 0, 1, 1, 2. Over HTTP such
an INSERT gave no cut at all.

**Cause.** In a block an INSERT is only evaluated, and that result had no cut.

**Fix.** It has one, and the connection notes it. The HTTP answer has `cut` and `behind` if a table was read.

**Cost.** Two more fields in that answer.

**Test.** `PostgresValuesTest.anInsertThatReadsGivesItsCutInABlockAndOverHttp`. It fails without the fix.
