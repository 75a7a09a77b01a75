# `stale_ok` gave a durable row a narrowed value

**Found by** a new independent tester (a model), on the core. The design review had suspected it from reading.

**How it showed.** A query node that was cut from the log nodes still heard of catalog versions. After REAL was widened to DOUBLE, it gave `123456790.0` for a durable `123456789.125`.

**Cause.** A partition that does not answer is read at the catalog's boundary, and that position came without the catalog's schema version.

**Fix.** With [the other cuts under an older schema](135-watermarks-cut-widened-values.md). If the catalog's schema is later than the cut's, the node asks the controller for the definition.
Trips and mirrors also start from a boundary, but every leader answers them with a version that covers its whole log.

**Cost.** Such a read gets `UNAVAILABLE` if the controller cannot be reached either.

**Test.** `CutChooserTest.aPartitionThatIsReadAtTheBoundaryIsReadUnderTheCatalogsSchema`.
