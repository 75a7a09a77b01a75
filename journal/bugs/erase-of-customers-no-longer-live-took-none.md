# An ERASE of customers who were no longer live took none

**Found by** an independent tester (a model), on deletes, before the fault was released.

**How it showed.** After a DELETE of a customer, `ERASE FROM customers WHERE id IN (SELECT id FROM requests WHERE id NOT IN (SELECT id FROM customers))` took 0 rows and reached `erased`. Earlier cuts and files kept the customer. `NOT EXISTS`, `EXCEPT` and `LEFT JOIN ... IS NULL` did the same.

**Cause.** [An earlier fix](erase-missed-a-customer-who-was-deleted-first.md) showed deleted rows to an ERASE's subquery, which is sound only if more rows can only add to its result. It listed the forms for which that is false, and missed negation and outer joins. The proof of the stored condition compares live rows alone, so it passed.

**Fix.** `DeletePlan.onlyGrows` lists the allowed forms instead, for every block of the subquery and its views. Any other subquery sees live rows, as a SELECT does.

**Cost.** None in speed or format. The list is cautious: a subquery that negates only a query of another table also sees live rows alone, as it did before the earlier fix.

**Test.** `DeleteConditionsTest.anErasesSubqueryFindsACustomerWhoIsNoLongerLive`.
