# A Java client before 0.4.0 could write a value into another column

**Problem.** [A restored backup gives field IDs out again](242-a-restored-backup-reissued-field-ids.md). Those clients send field IDs alone, so a stale write is byte for byte a valid one. A gap of 1,000 to 1,999 IDs made that rare, and no more.

**Fix.** A native write that names no columns is refused, with a message to upgrade. The greeting cannot do it, since it is the same for 0.3.0 and 0.4.0.

A retry of a written batch is refused too. The refusal speaks only of that attempt, and such a client settles one with earlier attempts by a status call, which still works.

**Cost.** Java clients before 0.4.0 can no longer write. HTTP and PostgreSQL writes go by name, and are untouched.

**Test.** `AlteredColumnsTest.aWriteThatNamesNoColumnsIsRefused`.
