# A typed list did not act as its literal

**Found by** an independent tester (a model), on analysts' SQL.

**How it showed.** `NOT IN $1` matched nothing if the list had a type and a null. An empty list lost its type and kept null keys. `FOR x IN $1`, `IN $1 || [7]` and `IN` with a null list were wrong or refused.

**Cause.** A list after IN is unrolled into SQL's `IN (...)`, so that keys are looked up. That missed typed nulls, and took every IN for a test of the whole list.

**Fix.** A list is unrolled there only if it is the whole operand, and has elements but no null. An empty one carries its type.

**Cost.** None.

**Test.** `TypedParametersTest.aTypedValueActsAsItsLiteral`.
