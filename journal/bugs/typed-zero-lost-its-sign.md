# A typed zero lost its sign

**Found by** a developer (a model), while testing parameters.

**How it showed.** The parameter `{"type": "DOUBLE", "value": -0.0}` was 0.

**Cause.** JSON's numbers are read as exact ones before their type is known, and an exact zero has no sign.

**Fix.** The node of such a zero keeps the minus in its text, from which a float is read.

**Cost.** None.

**Test.** `TypedParametersTest.aFloatsZeroKeepsItsSign`.
