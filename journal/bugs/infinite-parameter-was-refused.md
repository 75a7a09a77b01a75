# An infinite parameter was refused as invalid JSON

**Found by** an independent tester (a model), as a lead from reading the clients.

**How it showed.** `query(sql, [math.inf])` failed in Python, although a row may have that value.

**Cause.** Only the parser of rows took `Infinity` and `NaN`.

**Fix.** The parser of requests takes them too.

**Cost.** None.

**Tests.** `test_a_parameter_may_be_infinite_or_no_number`.
