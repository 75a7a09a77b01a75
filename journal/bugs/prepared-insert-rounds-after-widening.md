# A prepared INSERT went on rounding to REAL after its column was widened

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** asyncpg stored 123456789.125 as 123456792 in a DOUBLE column, and a lookup missed the stored value.

**Cause.** The driver converts values to the types that it was told once. Only a result's types were checked again.

**Fix.** Bind describes such a statement again if the cluster's state has changed, and gives the error on which drivers prepare again if a
parameter's type differs. INTEGER to BIGINT passes, since no value changes.

**Cost.** One description for each such statement after each change of the state. Inside a block the error fails the block.

**Test.** `PostgresCastsTest.aStatementMustBePreparedAgainOnceItsParametersTypeHasChanged`. It fails without the fix.
