# A lookup of 500 pairs of a key and a time timed out

**Found by** an independent tester (a model), on the fixes to SQL. The fix for times sent as text caused it, and no release had it.

**How it showed.** `WHERE (meter, ts) IN (($1, $2), ...)` on a table with a DATE column took 10 s for 50 pairs.

**Cause.** The whole statement was bound several times for each time in the list.

**Fix.** The same field of all rows in the list is read alike, as the neighbours in a plain list are.

**What is left.** By reading, hundreds of such parameters in a chain of ORs, or in a VALUES that is joined, are still looked at one by one.

**Test.** `ParameterValuesTest.aLongListOfRowsIsReadFieldByField`.
