# One node commits to an up-to-date copy of the store

**Found by** an independent tester (a model), on the hand-over from a wrong store.

**How it showed.** One node's gateway led to a copy of an idle cluster's store for a few seconds. Rows acknowledged as `durable` were only in the copy, and 5 and 3 of 25 were gone after a loss of all disks. `CREATE TABLE` and `ADD COLUMN` succeeded and left tables that refused writes.

**Cause.** By reading, a committer checks uploads and the pointer only in its own store, and a current copy passes every check. No second node confirms a commit.

**Still open.** No fix has been tried.

**Test.** None yet.
