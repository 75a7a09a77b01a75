# `RESET transaction_read_only` let a read-only block write

**Found by** an independent tester (a model), on this round's fixes to SQL.

**How it showed.** An INSERT passed after it, or after `SET ... TO DEFAULT`.

**Cause.** The reset went back to the setting's initial `off`.

**Fix.** It is refused in a read-only block.

**Cost, and what is left.** An explicit `READ WRITE` or `off` still lifts the mode, even after a read, which PostgreSQL refuses.

**Tests.** `PostgresBlocksTest.aResetDoesNotLetAReadOnlyBlockWrite`. The tests were not run without the fix.
