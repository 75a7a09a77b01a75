# Earlier Java clients got no watermarks

**Found by** an independent tester (a model), on the fix for [another table's watermarks](java-watermarks-of-another-table.md), which caused it. No release had it.

**How it showed.** `Table.watermarks()` of 0.2.0's and 0.3.0's clients failed with "No table has ID 0".

**Cause.** The new ID in the request was a `long`, so it was 0 when left out. The lookup goes by name only for null. We had assumed the meaning of 0 without reading it.

**Fix.** The ID may be null.

**Cost.** None.

**Test.** `SwappedTableTest.anEarlierClientStillAsksByName`.
