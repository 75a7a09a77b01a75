# An HTTP write dropped the rest of its body, and was acknowledged

**Found by.** An independent tester (a model), on clients and connectors.

**How it showed.** Two Arrow streams end to end, or two gzip members cut off in the header of the second, got 200 with 2 of 5 rows written.

**Cause.** `ArrowRows` stopped at the first end mark and never looked further. The JDK's gzip reader takes a damaged later header for the end.

**Fix.** Arrow streams are read until the body ends, each by its own schema, so joined streams are written whole and anything else after a stream is refused. Gzip is read by Commons Compress, which fails on a cut or foreign tail. An Arrow stream that ends between two messages without an end mark is still taken: the format allows it.

**Cost.** Padding after the last gzip member is now refused. The speed of the other reader was not measured.

**Test.** `RowFormatTest.arrowStreamsMayFollowEachOtherAndNothingElseMay`, and `HeavyRequestsTest.aPackedBodyIsWrittenWholeOrRefused`, which cuts at every byte.
