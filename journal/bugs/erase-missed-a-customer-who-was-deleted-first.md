# ERASE missed a customer who was deleted first

**Found by** a reviewer (a model), by reading.

**How it showed.** On a table with a primary key, ERASE's own error advises `WHERE id IN (SELECT id FROM t WHERE name = ...)`. After a DELETE of that customer it answered 0 rows, and the rows stayed stored.

**Cause.** The subquery was an ordinary SELECT, which sees live rows.

**Fix.** A subquery that picks rows of the ERASE's own table, after IN or =, also sees deleted rows and all versions of deleted keys. The statement's proof still demands the same live rows as the SELECT. If a deleted row's meter now has another customer's live rows, the ERASE is refused, and the error shows how to compare the whole key.

| Option | Verdict |
|---|---|
| Change the advice | There is no other way to erase by a column outside the key |
| Let subqueries see all stored rows | A key whose `has_left` was corrected to false would be erased for good |
| Let every subquery see deleted rows | `NOT IN (SELECT id FROM keep)` would spare those deleted from `keep`, and `max(ts)` would move |

**Cost.** Such a subquery cannot use the lists of dead rows. A subquery with an aggregate, or of another table, still sees only live rows, as the manual now says.

**Tests.** `DeleteConditionsTest.anErasesSubqueryFindsACustomerWhoWasDeletedFirst` and `noDeadRowMakesAnEraseTakeALiveOneThatItsSelectDoesNotGive`.
