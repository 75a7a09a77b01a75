# Floors that could not be read were taken for none

**Found by** a developer (a model), by reading, and then shown by a test of `FloorsInForce`. It was not shown on a cluster.

**How it would show.** A read `at` a cut that lacks a floor of 0.3.0 gets removed rows from a view's pieces, and not `CUT_EXPIRED`.

**Cause.** If the catalog could not be read, a table whose definition counted no floor was taken to have none. Releases before 0.4.0 did not count theirs.

**Fix.** The exception is gone, and such a read gets `UNAVAILABLE`.

**Cost.** Little. It takes a node that has never had a version of the table, and there every fresh cut and every scan fails already.

**Test.** `FloorsInForceTest.aTableThatCountsNoFloorIsNotTakenToHaveNoneWhileItsCatalogCannotBeRead`.
