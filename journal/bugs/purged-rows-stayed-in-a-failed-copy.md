# A purged table was `erased` while a failed statement's copy had its rows

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A REPLACE WHERE copied `customers` into another table, and was refused. `customers` was purged, and its token reached `erased`. All 1,000 rows were still in a file under the other table, and in two caches.

**Cause.** Only an ERASE followed the notes that such statements leave. A purge deleted them unread.

**Fix.** A purge leaves those notes, and the wait for `erased` follows them as an ERASE does, and then deletes them. That also covers a table whose time to be brought back ends, and an ERASE whose table is purged first.
Each wait would have started a new scrub of the other table, which takes `gc.grace`, so short waits could never have ended. They now share one, which goes by the purged table's ID.

**Cost.** An empty object stays for each failed copy of a purged table for which nobody waits. So does that of a CREATE TABLE AS whose new table was purged before its source.

**Test.** `UpdatesTest.erasedWaitsForTheFilesOfAFailedCopy`, whose form with a purge failed before.
