# Some subqueries of an ERASE missed deleted rows

**Found by** the developer (a model) of [an earlier fix](erase-of-customers-no-longer-live-took-none.md), by reading.

**How it showed.** After a DELETE of Bob, `ERASE ... WHERE id = (SELECT max(id) FROM t WHERE name = 'Bob')` took 0 rows and reached `erased`. So did a subquery with a LIMIT, in `ARRAY(...)` or of another table.

**Cause.** Deleted rows were shown only to a list of forms that can only gain by them.

**Fix.** The list is gone. The subqueries run on live rows, then with each table's deleted rows, and with all. The ERASE goes by the reading whose rows include those of every other, if its live rows are those of the SELECT. Otherwise it is refused, and the error names the ways on.

A deleted customer's live orders are refused, not erased: the same SQL describes a request that was withdrawn. `(condition) IS TRUE` says that only live rows are meant. A subquery that just lists another table always means that, or a queue of requests would be refused for ever after one withdrawal.

**Missed at first.** Any NOT hid deleted rows from all subqueries below it, so `NOT (id = 1 OR id NOT IN (SELECT ...))` still missed Bob. NOTs are now counted. Under an odd number live rows are right, since a deleted one could only spare rows.

**Cost.** More runs of a subquery whose tables have DELETEs, and a scan for each reading that differs. Some statements that worked are now refused as ambiguous.

**Tests.** `DeleteConditionsTest.anySubqueryOfAnEraseFindsACustomerWhoWasDeletedFirst` and `anEraseIsRefusedIfOnlyADeletedRowOfAnotherTableNamesLiveOnes`.
