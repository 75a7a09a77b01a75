# A DELETE with TRY took more rows than it counted

**Found by** an independent tester (a model), on keys.

**How it showed.** `TRY(code::INTEGER = 7 OR wh < 0)` matched one row. The DELETE answered 1 and hid four. A read of later days at the same cut showed the other three again.

**Cause.** The rewrite put a TRY round each operand of AND and OR, also inside the user's own TRY, which is NULL if any part fails. The check asked whether matching rows meet the rewritten form, and not the reverse.

**Fix.** The rewrite stops at a user's TRY. The [proof](delete-changed-its-subquerys-values.md) compares both sets of rows, and refuses any difference. An IN inside such a TRY now lacks its guard, so reads [test it apart](stored-conditions-failed-every-read.md).

**Cost.** That of the proof. A condition that is already stored keeps its extra rows until feature level 6 [converts it](../positions.md).

**Test.** `DeleteConditionsTest.aDeleteTakesTheRowThatItsSelectGives`.
