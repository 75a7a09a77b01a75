# A parameter's type stuck from a statement's first call

**Found by.** An independent tester (a model), on SQL's answers.

**How it showed.** After `wh BETWEEN $1 AND $2` had run with ("499.4", 1e300), the same node counted 499 for ("499.4", 1000).

**Cause.** The inferred type was cached by statement and use, though the probe holds the other parameters' values.

**Fix.** The key has the type of each parameter that is only compared, and the value of every other. A failed probe is not kept.

**Cost.** More probes where a parameter outside a comparison keeps changing.

**Test.** `ParameterValuesTest.aParametersTypeDoesNotDependOnEarlierCalls`. It fails without the fix.
