# A small write expanded before its size was checked, and ended the node

**Found by.** An independent tester (a model), on limits and guards.

**How it showed.** 5 MB of dictionary-encoded Arrow, or an INSERT that named one parameter of 15 MB 200 times, ran a node out of heap.

**Cause.** Each decoder checked the size at its own intervals: after all columns, after a row, or every 64 rows.

**Fix.** `BatchBuilder.forWrite` is asked before any column's array grows. It refuses beyond the size of a write, and tells the request's memory account. HTTP, INSERT and COPY all build with it. Dictionaries are looked up value by value, and no longer expanded first. The parsers' own copies of a long value are counted too. A JSON call has at most 500,000 tokens and a native list 500,000 items, since each takes far more heap than wire; so does a client's Smile record. From reading, two relatives: a PostgreSQL block padded a tall, sparse batch with nulls before it measured it, and plans were cached by count, though a short statement can have a million columns. Wide plans now count as many.

**Cost.** None measured. [A crafted Arrow schema](arrow-schema-that-shares-its-parts.md) was mended later.

**Test.** `RowFormatTest.aSmallBodyIsRefusedBeforeItHasExpanded`, `RequestLimitsTest`, and in `HeavyRequestsTest` `heavyRequestsAtOnceAreCarriedOutOrRefusedAndLeaveNothingHeld` and `aBlockRefusesATallSparseBatchBeforeItPadsIt`. The weight of plans has no test.
