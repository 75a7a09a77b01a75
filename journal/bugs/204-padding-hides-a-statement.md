# A long comment hid DDL from the audit log

**Found by.** An independent tester (a model), on bad input and guards.

**How it showed.** After 4,000 characters of comment, the log had neither the verb nor the table.

**Cause.** The log keeps the start of the raw text, as `system.queries` does.

**Fix.** A statement that is too long for either first loses its comments and runs of spaces.

**Cost.** None.

**Test.** `SqlRefusalsTest.paddingDoesNotHideAStatementFromTheLogs`, which reads `system.queries` and not the audit log itself. It cannot be
compiled without the fix.
