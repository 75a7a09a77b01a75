# A CSV body without a line break ended the node

**Found by.** An independent tester (a model), on limits and guards.

**How it showed.** 120 MiB of `,1,1,...`, gzipped to 120 KB, ran a node out of heap.

**Cause.** `CsvRows` kept every field of the header until the line ended.

**Fix.** The header is judged as soon as it has more names than the table has columns. An unknown name is cut to 200 characters in its error.

**Cost.** None.

**Test.** `RowFormatTest.aCsvHeaderIsRefusedOnceItHasTooManyNames`.
