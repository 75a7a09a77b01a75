# The audit log kept a DELETE's values

**Found by** the developers (models), who had listed it as a known issue.

**How it showed.** After `DELETE ... WHERE name = 'Ann'` and an ERASE of those rows, the name stayed in the node's log.

**Cause.** The log had the statement's text and, on purpose, the condition with the values of its parameters and subqueries.

**Fix.** A DELETE is logged as an ERASE is: who, which table, how many rows and which schema version.

**Cost.** The log no longer says which rows went. The table's changes still do.

**What is left.** The table's definition keeps the condition, until a feature level lets a DELETE store positions instead (`ErasureTest.expectedFailureAValueInTheConditionOfADeleteOutlastsAnErase`).

**Test.** `DeleteConditionsTest.theAuditLogHasNoValueOfACondition`.
